package io.muster.node.entry;

import static io.muster.node.entry.MemberProbes.LATER;
import static io.muster.node.entry.MemberProbes.RESEND;
import static io.muster.node.entry.MemberProbes.SETTLED;
import static io.muster.node.entry.MemberProbes.answerOrRecall;
import static io.muster.node.entry.MemberProbes.tellSenders;

import io.muster.node.wire.CombinedView;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.PileVerdict;
import io.muster.protocol.ByteReader;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.state.api.GroupState;
import io.muster.state.api.GroupState.Combined;
import io.muster.state.core.Replies;
import io.muster.state.records.CallList;
import io.muster.state.records.CombinedMembers;
import io.muster.state.records.Envelope;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Applies combined calls, and tells the senders and members of one that does not run what to do. */
final class CombinedRuns {
    private static final byte[] RESEND_ALONE = Status.RESEND_ALONE.result("");

    private final Envelopes envelopes = new Envelopes();

    /** Returns how many calls ran. */
    int apply(GroupState state, CombinedView call, boolean full, Replies replies) {
        CallList members = membersOf(call.members());
        if (call.isProbe()) {
            MemberProbes.answer(state, call, members, replies);
            return 0;
        }
        Combined outcome = state.applyCombined(members, call.total(), full, replies);
        if (outcome == Combined.PUT_OFF) {
            tellSenders(
                    call, MemberProbes.putsOff(state, members.getFirst()) ? LATER : PileVerdict.awaitsRoom(), replies);
            return 0;
        }
        if (outcome != Combined.RAN && call.hasSeveralSenders()) {
            recallParts(state, call, members, replies);
            return 0;
        }
        if (outcome != Combined.RAN) {
            answerOrRecall(state, members, outcome == Combined.REFUSED ? RESEND_ALONE : RESEND, replies);
        }
        tellSenders(call, SETTLED, replies);
        return outcome == Combined.RAN ? members.size() : 0;
    }

    /** Applies what a log of version 1 has in place of a combined call. */
    int applyFold(GroupState state, ByteReader run, boolean full, Replies replies) {
        CallList members = membersOf(run);
        return state.applyFold(members, full, replies) ? members.size() : 0;
    }

    /** Lets go of the entries that the last calls were in. */
    void release() {
        envelopes.release();
    }

    /**
     * Each sender still has its own part. Only those that may be at fault come apart, as the group would otherwise log a
     * total from every node. One whose members have all run, as after a failover, need not come at all.
     */
    private static void recallParts(GroupState state, CombinedView call, List<Envelope> members, Replies replies) {
        record Id(long client, long sequence) {}
        Set<Id> seen = new HashSet<>();
        IntSet unanswered = new IntOpenHashSet();
        IntSet atFault = new IntOpenHashSet();
        for (Envelope member : members) {
            int node = Envelopes.nodeOf(member.origin());
            boolean answered = state.answerRetry(member, replies);
            if (!answered) {
                unanswered.add(node);
            }
            if (answered || !seen.add(new Id(member.clientKey(), member.sequence()))) {
                atFault.add(node);
            }
        }
        call.forEachSender((origin, tag) -> {
            int node = Envelopes.nodeOf(origin);
            byte[] recall = atFault.isEmpty() || atFault.contains(node) ? RESEND_ALONE : RESEND;
            replies.send(origin, tag, unanswered.contains(node) ? recall : SETTLED);
        });
    }

    private CallList membersOf(ByteReader run) {
        CallList members = envelopes.listOf(run);
        if (members.isEmpty() || members.size() > CombinedMembers.MAX) {
            throw new MalformedException("a combined call must have 1 to " + CombinedMembers.MAX + " members");
        }
        return members;
    }
}
