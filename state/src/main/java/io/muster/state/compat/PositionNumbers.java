package io.muster.state.compat;

import io.muster.protocol.CallView;
import io.muster.protocol.Position;
import io.muster.state.core.Hashes;
import io.muster.state.records.CallRecord;
import io.muster.state.records.Envelope;

/**
 * Numbers the records of positional calls by a hash of the position, so that they take no more room than others. Such a
 * number is above every floor. One object's changes have consecutive numbers, so they never collide with each other,
 * and two calls that do collide are told apart by their fingerprints.
 */
final class PositionNumbers {
    /** No object has more changes than this between two checkpoints. */
    private static final long MOST_CHANGES = 1L << 32;

    private PositionNumbers() {}

    static long numberOf(CallView call, long fingerprint) {
        Position position = call.position();
        if (position.isChange()) {
            return numberOfChange(call, position.floor(), position.count());
        }
        return EqualReads.numberOf(position, fingerprint);
    }

    /** For the change with this count to the call's object. */
    static long numberOfChange(CallView call, long floor, long count) {
        long object = Hashes.of(call.bytes(), call.name().offset(), call.name().length());
        return aboveFloors(Hashes.chain(object, floor) + count);
    }

    /**
     * Whether release 0.3.0 skipped this change's count, as it did for the calls of a broken chain that never began. The
     * change may then have been made under a later one.
     */
    static boolean liesInOldGap(PositionalClient client, Envelope envelope, CallRecord scratch) {
        CallView call = envelope.call();
        if (!client.mayHaveUnmarked()
                || !call.isChange()
                || call.floor() != client.floor()
                || call.sequence() > client.stamp
                || client.findRecord(envelope.sequence(), scratch)) {
            return false;
        }
        long number = envelope.sequence();
        return client.countRecords(record ->
                        record.mark == 0 && ((record.sequence - number) & (Position.LIMIT - 1)) < MOST_CHANGES)
                > 0;
    }

    static long aboveFloors(long hash) {
        return Position.LIMIT | (hash & (Position.LIMIT - 1));
    }
}
