package io.muster.state.compat;

import io.muster.objects.values.CommonResults;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.core.Hashes;
import io.muster.state.core.Replies;
import io.muster.state.records.CallRecord;

/** Lets a step or a chosen number that took from a queue before release 0.5.0 get its item again, as if it had confirmed it. */
public record OldTakes(Replies replies) implements Replies {
    /** Whether the call is a named confirm, and the record is of a take or a poll of its queue. */
    public static boolean standsFor(CallView call, CallRecord record) {
        return call.kind() != CallHeader.NUMBERED
                && LeaseCalls.isNamedConfirm(call)
                && (isOf("take", call, record) || isOf("poll", call, record));
    }

    private static boolean isOf(String method, CallView call, CallRecord record) {
        ByteWriter old = Operation.begin(
                new ByteWriter(), call.type().toString(), call.name().toString(), method);
        return record.fingerprint == Hashes.ofMany(old.array(), 0, old.size())
                || record.fingerprint == Hashes.of(old.array(), 0, old.size());
    }

    @Override
    public void send(int origin, long tag, byte[] result) {
        Status status = Status.of(result[0]);
        if (status == Status.OK && result[1] != Values.NULL) {
            // No lease has the number 0.
            ByteWriter taken = CommonResults.begin(result.length + 4)
                    .u8(Values.LIST)
                    .varint(2)
                    .u8(Values.LONG)
                    .signed(0);
            replies.send(origin, tag, taken.raw(result, 1, result.length - 1).toArray());
        } else {
            replies.send(origin, tag, status == Status.WAIT_LIMIT ? CommonResults.NULL : result);
        }
    }

    @Override
    public void send(int origin, long tag, long value) {
        send(origin, tag, Values.result(value));
    }
}
