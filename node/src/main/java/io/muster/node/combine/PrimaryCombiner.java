package io.muster.node.combine;

import io.muster.node.wire.Envelopes;
import io.muster.node.wire.FleetShare;
import io.muster.protocol.ByteWriter;
import io.muster.state.core.Replies;
import java.util.function.LongSupplier;

/**
 * Adds up the combined calls of one group at its primary, for as long as its log is busy. Large totals that end a node's
 * round also wait for the fleet's other nodes. Owned by the node thread.
 */
public final class PrimaryCombiner {
    /** Smaller totals cost the log less than their members do, and those are better recorded while other nodes still work. */
    private static final int WORTH_WAITING_BYTES = 16 << 10;

    private final Recombiner prompt;
    private final Recombiner ofFleet;
    private final FleetProgress fleetProgress = new FleetProgress();
    private final Envelopes calls = new Envelopes();
    private final LongSupplier nanoClock;

    public PrimaryCombiner(LongSupplier nanoClock, Replies replies) {
        this.nanoClock = nanoClock;
        prompt = new Recombiner(nanoClock, replies);
        ofFleet = new Recombiner(nanoClock, replies);
    }

    /** Takes a run of combined calls, whose bytes must not change. Returns how many were added to another. */
    public int add(int fromNode, byte[] bytes, int offset, int length) {
        FleetShare share = calls.wrap(bytes, offset, length).next() ? calls.share() : FleetShare.NONE;
        calls.release();
        if (share.equals(FleetShare.NONE) || length < WORTH_WAITING_BYTES) {
            return prompt.add(0, bytes, offset, length);
        }
        long now = nanoClock.getAsLong();
        fleetProgress.count(fromNode, share, now);
        return ofFleet.add(0, bytes, offset, length, !fleetProgress.expectsMoreAfter(fromNode, now));
    }

    public long bytes() {
        return prompt.bytes() + ofFleet.bytes();
    }

    public boolean isEmpty() {
        return prompt.isEmpty() && ofFleet.isEmpty();
    }

    /**
     * Writes the next total that should go into the log, if there is one.
     *
     * @param logIsIdle whether to take one that the last node may still add to
     */
    public boolean takeNext(ByteWriter out, boolean logIsIdle) {
        Recombiner from = prompt.isEmpty() ? ofFleet : prompt;
        boolean due = !prompt.isEmpty()
                || ofFleet.hasFinished()
                || (logIsIdle && !ofFleet.isEmpty() && !fleetProgress.awaitsNodes(nanoClock.getAsLong()));
        if (due) {
            from.takeNext(out);
        }
        return due;
    }

    /** Whether {@link #takeNext} has something even while the log is busy. */
    public boolean hasFinished() {
        return ofFleet.hasFinished();
    }
}
