package io.muster.node.replica;

import io.muster.node.env.NodeClock;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.SystemCall;
import io.muster.protocol.Operation;
import io.muster.state.api.GroupState;
import io.muster.state.api.StateView;
import io.muster.state.apply.WaitLeases;
import io.muster.state.records.Envelope;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/**
 * A primary's part in {@link WaitLeases}: it logs the lapses, and keeps out of the log the calls that could hand an item or
 * permits to a client that may have gone.
 */
final class LeasedWaits {
    /** No envelope is shorter, even if it shares its operation. */
    private static final int LEAST_CALL_BYTES = 16;

    private final int self;
    private final NodeClock clock;
    private final GroupReplica group;
    private final Proposer proposer;
    private final Envelopes envelopes = new Envelopes();
    private final Envelope call = new Envelope();

    /** The waits up to here came to earlier primaries, and are in doubt until they come to this one. */
    private final long inheritedIndex;

    /** Their links have closed, and the state has yet to hear of it. */
    private final IntSet lostNodes = new IntOpenHashSet(0);

    private boolean hasInherited;
    private boolean mayDoubt;
    private long nextCheckAt;
    private long thawedAt;

    LeasedWaits(int self, NodeClock clock, GroupReplica group, Proposer proposer, long inheritedIndex) {
        this.self = self;
        this.clock = clock;
        this.group = group;
        this.proposer = proposer;
        this.inheritedIndex = inheritedIndex;
    }

    /** Returns whether the check was due. */
    boolean check(GroupState state, long now) {
        if (now < nextCheckAt) {
            return false;
        }
        catchUp();
        lapse(state.view().checkLeases(nextCheckAt == 0));
        nextCheckAt = now + WaitLeases.RENEW_EVERY_MILLIS;
        noticeDoubts();
        return true;
    }

    void onLinkClosed(int node) {
        lostNodes.add(node);
    }

    /** Passes on its doubts if the state can take them. It must come before a copy is looked up, which ends one. */
    void catchUp() {
        long latestThaw = clock.thawedAt();
        if (latestThaw != thawedAt) { // It knows no more of who has died meanwhile than a new primary would.
            thawedAt = latestThaw;
            hasInherited = false;
        }
        if (isBehind() && !isBlind()) {
            StateView view = group.state().view();
            view.doubtWaits(origin -> !hasInherited || lostNodes.contains(Envelopes.nodeOf(origin)));
            hasInherited = true;
            lostNodes.clear();
            noticeDoubts();
        }
    }

    /** The state must not be busy. */
    void noticeDoubts() {
        mayDoubt = group.state().view().mayDoubtWaits();
    }

    /** Whether the call that the run is at must wait until the state can be asked about it. */
    boolean cannotJudge(Envelopes run) {
        return isAlert() && isBlind() && concerns(run);
    }

    /** For a call that it can judge, and which is otherwise logged next. */
    boolean putsOff(Envelopes run) {
        return putsOff(run, 0);
    }

    private boolean putsOff(Envelopes run, int bytesBefore) {
        if (!mayDoubt || isBlind() || !concerns(run)) {
            return false;
        }
        long callsAhead = (proposer.queuedBytes() + bytesBefore) / LEAST_CALL_BYTES;
        List<List<?>> lapses = group.state().view().lapsesBefore(run.parseInto(call), callsAhead);
        call.call().release();
        if (lapses != null) {
            lapse(lapses);
        }
        return lapses == null;
    }

    /** First copies may share an operation, so a run of them is put off whole. They come again one by one. */
    boolean putsOffAny(byte[] bytes, int offset, int length) {
        if (!isAlert()) {
            return false;
        }
        boolean any = false;
        for (envelopes.wrap(bytes, offset, length); !any && envelopes.next(); ) {
            any = cannotJudge(envelopes) || putsOff(envelopes, envelopes.start() - offset);
        }
        envelopes.release();
        return any;
    }

    private boolean isBehind() {
        return !hasInherited || !lostNodes.isEmpty();
    }

    private boolean isAlert() {
        return mayDoubt || isBehind();
    }

    private boolean isBlind() {
        return group.isBusy() || group.appliedIndex() < inheritedIndex;
    }

    private boolean concerns(Envelopes run) {
        boolean concerns =
                !run.isCombined() && WaitLeases.concern(run.parseInto(call).call());
        call.call().release();
        return concerns;
    }

    private void lapse(List<List<?>> lapses) {
        for (List<?> lapsed : lapses) {
            String range = Integer.toString(group.id);
            proposer.addOwn(Envelopes.unawaited(
                    self, new SystemCall(Operation.RANGE_TYPE, range, WaitLeases.LAPSE_METHOD, lapsed, true)));
        }
    }
}
