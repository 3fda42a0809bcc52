package io.muster.node.entry;

import io.muster.node.wire.CombinedView;
import io.muster.node.wire.PileVerdict;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.api.GroupState;
import io.muster.state.core.Replies;
import io.muster.state.records.Envelope;
import java.util.List;

/**
 * Answers combined calls that have no total, and only ask for their members' records. One comes from a member itself, or
 * from a home that has the total and sends it only if no member has run.
 */
public final class MemberProbes {
    static final byte[] SETTLED = Values.result(null);
    static final byte[] LATER = Status.LATER.result("the combined call has been put off");
    static final byte[] RESEND = Status.RESEND.result("");

    private MemberProbes() {}

    /** From a state that may be behind its log. Returns false if the probe has to be logged. */
    public static boolean tryAnswer(GroupState state, CombinedView probe, List<Envelope> members, Replies replies) {
        boolean ofPile = isOfPile(probe);
        if (ofPile && putsOff(state, members.getFirst())) {
            tellSenders(probe, LATER, replies);
            return true;
        }
        boolean answered = members.stream().allMatch(member -> state.answerRetry(member, replies));
        if (answered && ofPile) {
            tellSenders(probe, SETTLED, replies);
        }
        return answered;
    }

    static void answer(GroupState state, CombinedView probe, List<Envelope> members, Replies replies) {
        boolean ofPile = isOfPile(probe);
        if (ofPile && putsOff(state, members.getFirst())) {
            tellSenders(probe, LATER, replies);
        } else if (ofPile && members.stream().noneMatch(member -> state.answerRetry(member, Replies.NONE))) {
            tellSenders(probe, RESEND, replies);
        } else {
            answerOrRecall(state, members, RESEND, replies);
            if (ofPile) {
                tellSenders(probe, SETTLED, replies);
            }
        }
    }

    static void answerOrRecall(GroupState state, List<Envelope> members, byte[] recall, Replies replies) {
        for (Envelope member : members) {
            if (!state.answerRetry(member, replies)) {
                replies.send(member.origin(), member.tag(), recall);
            }
        }
    }

    static void tellSenders(CombinedView call, byte[] result, Replies replies) {
        call.forEachSender((origin, tag) -> replies.send(origin, tag, result));
    }

    private static boolean isOfPile(CombinedView probe) {
        boolean[] found = {false};
        probe.forEachSender((origin, _) -> found[0] |= PileVerdict.isAddress(origin));
        return found[0];
    }

    /** A group that is paused, or has split, answers every member without looking for its record. */
    static boolean putsOff(GroupState state, Envelope member) {
        var answer = new Replies() {
            boolean isPutOff;

            @Override
            public void send(int origin, long tag, byte[] result) {
                isPutOff = Status.of(result[0]).outcome() == Status.Outcome.SEND_AGAIN;
            }

            @Override
            public void send(int origin, long tag, long value) {}
        };
        return state.answerRetry(member, answer) && answer.isPutOff;
    }
}
