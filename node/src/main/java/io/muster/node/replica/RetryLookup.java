package io.muster.node.replica;

import io.muster.node.wire.CombinedView;
import io.muster.node.wire.Envelopes;
import io.muster.protocol.Values;
import io.muster.state.api.GroupState;
import io.muster.state.core.Replies;
import io.muster.state.records.Envelope;

/**
 * Answers copies of calls from their records, at a primary. If a copy had to go through the log again, one that takes longer
 * there than its sender waits would never be answered.
 */
final class RetryLookup {
    private static final byte[] SETTLED = Values.result(null);

    private final Envelopes totals = new Envelopes();
    private final Envelopes members = new Envelopes();
    private final Envelope call = new Envelope();
    private final Replies replies;

    RetryLookup(Replies replies) {
        this.replies = replies;
    }

    /** Whether it has answered the envelope that the run is at. */
    boolean answers(GroupState state, Envelopes run) {
        boolean answered = run.isCombined()
                ? answersTotal(state, CombinedView.read(run.body()))
                : state.answerRetry(run.parseInto(call), replies);
        members.release();
        call.call().release();
        return answered;
    }

    /** Whether it has answered every total in the run. */
    boolean answersTotals(GroupState state, byte[] bytes, int offset, int length) {
        boolean answered = true;
        for (totals.wrap(bytes, offset, length); answered && totals.next(); ) {
            answered = answers(state, totals);
        }
        totals.release();
        return answered;
    }

    private boolean answersTotal(GroupState state, CombinedView total) {
        for (members.wrap(total.members()); members.next(); ) {
            boolean mayHaveRun = members.parseInto(call).call().isRetry() || total.isProbe();
            if (!mayHaveRun || !state.answerRetry(call, replies)) {
                return false;
            }
        }
        if (!total.isProbe()) {
            total.forEachSender((origin, tag) -> replies.send(origin, tag, SETTLED));
        }
        return true;
    }
}
