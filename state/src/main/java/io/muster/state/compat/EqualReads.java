package io.muster.state.compat;

import static io.muster.state.compat.PositionNumbers.aboveFloors;

import io.muster.protocol.CallView;
import io.muster.protocol.Position;
import io.muster.protocol.PriorSteps;
import io.muster.state.core.Hashes;
import io.muster.state.core.Slots;
import io.muster.state.records.CallRecord;
import io.muster.state.records.Client;
import io.muster.state.records.Envelope;

/**
 * Finds a positional read among the equal ones that other runs made at its anchor.
 *
 * <p>They are counted from the anchor, so a rerun that repeats its reads finds them whatever its steps do. There is one
 * exception. If that count leads the first read after a step to a record from before the step was begun, the run has
 * skipped reads, and they are counted from the step. A read that follows steps leaves a link to its record under each count.
 */
final class EqualReads {
    private static final long LINKS = -1;

    private final Client client;
    private final Envelope envelope;
    private final Position position;
    private final PriorSteps steps;
    private final CallRecord found;

    /** What the numbers are made from that are counted from the anchor, and from the last step. */
    private final long fromAnchor;

    private final long fromStep;

    private final long readsBeforeStep;
    private final boolean hasSkipped;

    private EqualReads(Client client, Envelope envelope, CallRecord found) {
        this.client = client;
        this.envelope = envelope;
        this.found = found;
        position = envelope.call().position();
        steps = position.steps();
        fromAnchor = origin(position, envelope.fingerprint(), 0);
        fromStep = origin(position, envelope.fingerprint(), steps.sum());
        readsBeforeStep = steps.repeat() == 0 ? 0 : position.repeat() - steps.repeat();
        hasSkipped = steps.repeat() > 0 && precedesStep(readsBeforeStep + 1) && !mayBeAnotherJobsStep();
    }

    /** Runs share a number only if both counts agree. */
    static long numberOf(Position read, long fingerprint) {
        PriorSteps steps = read.steps();
        long origin = origin(read, fingerprint, steps.sum());
        return aboveFloors((steps.repeat() == 0 ? origin : Hashes.chain(origin, steps.repeat())) + read.repeat());
    }

    /** For a positional call that has no record of its own: copies out that of a read whose result it must get. */
    static boolean find(Client client, Envelope envelope, CallRecord found) {
        if (envelope.call().isChange()) {
            return false;
        }
        EqualReads reads = new EqualReads(client, envelope, found);
        return reads.find(reads.position.repeat()) || reads.findLast();
    }

    static int linksOf(CallView call) {
        return !call.hasPriorSteps() ? 0 : call.position().steps().repeat() == 0 ? 1 : 2;
    }

    /**
     * For a read with prior steps, which has just been recorded. In place of a fingerprint, the link from the anchor says how
     * many they were, and that from the step whether its run had skipped reads.
     */
    static void link(Client client, Envelope envelope, CallRecord scratch) {
        EqualReads reads = new EqualReads(client, envelope, scratch);
        reads.addLink(numberOfLink(reads.fromAnchor, reads.position.repeat()), reads.steps.begun());
        if (reads.steps.repeat() > 0) {
            reads.addLink(numberOfLink(reads.fromStep, reads.steps.repeat()), reads.hasSkipped ? 1 : 0);
        }
    }

    private void addLink(long number, long note) {
        if (!client.findRecord(number, found)) {
            found.sequence = number;
            found.fingerprint = note;
            found.slot = Slots.ofKey(envelope.objectKey());
            found.mark = PositionalClient.READ;
            found.set(CallRecord.LONG, envelope.sequence());
            client.addRecord(found);
        }
    }

    /**
     * For a rerun that makes more of these reads than the run that went on to change the object. The present state would
     * show it that change before it has made it.
     */
    private boolean findLast() {
        if (position.repeat() - readsBeforeStep < 2 || !isChangedLater()) {
            return false;
        }
        long made = readsBeforeStep;
        for (long notMade = position.repeat(); notMade - made > 1; ) {
            long middle = (made + notMade) >>> 1;
            if (find(middle)) {
                made = middle;
            } else {
                notMade = middle;
            }
        }
        return made > readsBeforeStep && find(made);
    }

    private boolean find(long repeat) {
        if (steps.repeat() > 0
                && findLink(fromStep, repeat - readsBeforeStep)
                && (hasSkipped || found.fingerprint != 0)) {
            return wasMade(found.value);
        }
        return !hasSkipped
                && (wasMade(aboveFloors(fromAnchor + repeat))
                        || (findLink(fromAnchor, repeat) && wasMade(found.value)));
    }

    /** Whether that read was made before one of the caller's steps was begun. Release 0.3.0 left no word of that. */
    private boolean precedesStep(long repeat) {
        long plain = aboveFloors(fromAnchor + repeat);
        boolean isPlain = wasMade(plain);
        if (isPlain && PositionalClient.isOld(found)) {
            return false;
        }
        boolean followsSteps = findLink(fromAnchor, repeat) && (!isPlain || found.value == plain);
        return followsSteps ? found.fingerprint < steps.own() : isPlain;
    }

    /** Such a step is no reason to show a worker its own later change. */
    private boolean mayBeAnotherJobsStep() {
        return steps.isCallerShared() && !findLink(fromStep, 1) && isChangedLater();
    }

    private boolean isChangedLater() {
        return wasMade(PositionNumbers.numberOfChange(envelope.call(), position.floor(), position.count() + 1));
    }

    private boolean wasMade(long number) {
        return client.findRecord(number, found) && !found.isVacated();
    }

    private boolean findLink(long origin, long count) {
        return client.findRecord(numberOfLink(origin, count), found);
    }

    private static long numberOfLink(long origin, long count) {
        return aboveFloors(Hashes.chain(origin, LINKS) + count);
    }

    private static long origin(Position read, long fingerprint, long sumOfSteps) {
        long hash = Hashes.chain(Hashes.chain(fingerprint, read.floor()), read.count());
        return Hashes.chain(hash, read.anchor() + sumOfSteps);
    }
}
