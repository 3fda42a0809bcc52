package io.muster.node.replica;

import io.muster.node.entry.MemberProbes;
import io.muster.node.wire.CombinedView;
import io.muster.node.wire.Envelopes;
import io.muster.state.api.GroupState;
import io.muster.state.core.Replies;
import io.muster.state.records.Envelope;
import java.util.List;

/**
 * Answers copies of calls from their records, at a primary. If a copy had to go through the log again, one that takes longer
 * there than its sender waits would never be answered.
 */
final class RetryLookup {
    private final Envelopes members = new Envelopes();
    private final Envelope call = new Envelope();
    private final Replies replies;

    RetryLookup(Replies replies) {
        this.replies = replies;
    }

    /** Whether it has answered the envelope that the run is at. */
    boolean answers(GroupState state, Envelopes run) {
        boolean answered = run.isCombined()
                ? answersProbe(state, CombinedView.read(run.body()))
                : state.answerRetry(run.parseInto(call), replies);
        members.release();
        call.call().release();
        return answered;
    }

    private boolean answersProbe(GroupState state, CombinedView probe) {
        List<Envelope> asking = members.listOf(probe.members());
        return !asking.isEmpty() && MemberProbes.tryAnswer(state, probe, asking, replies);
    }
}
