package io.muster.state.records;

import static io.muster.state.records.PositionNumbers.aboveFloors;

import io.muster.protocol.Position;
import io.muster.protocol.PriorSteps;
import io.muster.state.core.Hashes;
import io.muster.state.core.Slots;

/**
 * Finds a positional read among the equal ones that other runs made at its anchor.
 *
 * <p>A read's record is numbered from its caller's last step, so a rerun may skip the reads before that. But a program may
 * make the same calls on other threads in its next run. So a read that follows any step also leaves a link to its record,
 * numbered from the anchor alone. Another read follows that link unless its own caller has begun more steps than all
 * callers had then, which shows that it is a later read.
 */
public final class EqualReads {
    private static final long LINKS = 1;

    private final Client client;
    private final Envelope envelope;
    private final Position position;
    private final PriorSteps steps;
    private final CallRecord found;

    /** The numbers before those of the first records that are counted from the anchor, and from the last step. */
    private final long fromAnchor;

    private final long fromStep;

    private EqualReads(Client client, Envelope envelope, CallRecord found) {
        this.client = client;
        this.envelope = envelope;
        this.found = found;
        position = envelope.call().position();
        steps = position.steps();
        fromAnchor = origin(position, envelope.fingerprint(), 0);
        fromStep = origin(position, envelope.fingerprint(), steps.sum());
    }

    static long numberOf(Position read, long fingerprint) {
        return aboveFloors(origin(read, fingerprint, read.steps().sum()) + read.repeat() - readsBeforeStep(read));
    }

    /** For a positional call that has no record of its own: copies out that of a read whose result it must get. */
    public static boolean find(Client client, Envelope envelope, CallRecord found) {
        if (envelope.call().isChange()) {
            return false;
        }
        EqualReads reads = new EqualReads(client, envelope, found);
        return reads.findFromAnchor(reads.position.repeat()) || reads.findLast();
    }

    /** For a read with prior steps, which has just been recorded. A link's fingerprint says how many they were. */
    public static void link(Client client, Envelope envelope, CallRecord scratch) {
        EqualReads reads = new EqualReads(client, envelope, scratch);
        long number = reads.numberOfLink(reads.position.repeat());
        if (!client.findRecord(number, scratch)) {
            scratch.sequence = number;
            scratch.fingerprint = reads.steps.begun();
            scratch.slot = Slots.ofKey(envelope.objectKey());
            scratch.mark = CallRecord.READ;
            scratch.set(CallRecord.LONG, envelope.sequence());
            client.addRecord(scratch);
        }
    }

    /**
     * For a rerun that makes more of these reads than the run that went on to change the object. The present state would
     * show it that change before it has made it.
     */
    private boolean findLast() {
        long before = readsBeforeStep(position);
        if (position.repeat() - before < 2 || !isChangedLater()) {
            return false;
        }
        long made = before;
        for (long notMade = position.repeat(); notMade - made > 1; ) {
            long middle = (made + notMade) >>> 1;
            if (findEitherWay(middle)) {
                made = middle;
            } else {
                notMade = middle;
            }
        }
        return made > before && findEitherWay(made);
    }

    private boolean findEitherWay(long repeat) {
        return wasMade(aboveFloors(fromStep + repeat - readsBeforeStep(position))) || findFromAnchor(repeat);
    }

    private boolean findFromAnchor(long repeat) {
        if (hasOtherReadsBeforeStep()) {
            return false;
        }
        // A shared caller's step may be another job's, which is no reason to show a worker its own later change.
        int own = steps.isCallerShared() && isChangedLater() ? 0 : steps.own();
        if (client.findRecord(numberOfLink(repeat), found) && own <= found.fingerprint) {
            return wasMade(found.value);
        }
        // Release 0.3.0 counted every read from the anchor, whatever steps it followed.
        return steps.repeat() > 0 && wasMade(aboveFloors(fromAnchor + repeat)) && (own == 0 || found.isOld());
    }

    /** Whether another run is known to have made more or fewer of them, so that counting from the anchor would mislead. */
    private boolean hasOtherReadsBeforeStep() {
        long first = aboveFloors(fromStep + 1);
        return steps.repeat() > 0
                && wasMade(first)
                && !(client.findRecord(numberOfLink(readsBeforeStep(position) + 1), found) && found.value == first);
    }

    private boolean isChangedLater() {
        return wasMade(PositionNumbers.numberOfChange(envelope.call(), position.floor(), position.count() + 1));
    }

    private boolean wasMade(long number) {
        return client.findRecord(number, found) && !found.isVacated();
    }

    private long numberOfLink(long repeat) {
        return aboveFloors(Hashes.chain(fromAnchor, LINKS) + repeat);
    }

    private static long readsBeforeStep(Position read) {
        return read.steps().repeat() == 0 ? 0 : read.repeat() - read.steps().repeat();
    }

    private static long origin(Position read, long fingerprint, long sumOfSteps) {
        long hash = Hashes.chain(Hashes.chain(fingerprint, read.floor()), read.count());
        return Hashes.chain(hash, read.anchor() + sumOfSteps);
    }
}
