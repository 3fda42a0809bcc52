package io.muster.node.group;

import io.muster.node.relay.Envelopes;
import io.muster.protocol.CallView;
import io.muster.state.GroupState;
import io.muster.state.Replies;
import java.util.Arrays;

/** Feeds calls to a state a few dozen at a time, so that the state can fetch their data together. */
final class CallRuns {
    private static final int RUN = 32;

    /** Fewer calls than this gain nothing from it. */
    private static final int LEAST_PREFETCHED = 3;

    private final Envelopes envelopes = new Envelopes();
    private final CallView[] calls = new CallView[RUN];
    private final int[] origins = new int[RUN];
    private final long[] tags = new long[RUN];

    CallRuns() {
        Arrays.setAll(calls, _ -> new CallView());
    }

    /** Applies the calls, or runs them if they are reads. Returns how many there were. */
    int run(GroupState state, byte[] bytes, int offset, int length, boolean full, Replies replies) {
        envelopes.wrap(bytes, offset, length);
        int total = 0;
        for (int count = parseRun(); count > 0; count = parseRun()) {
            if (count >= LEAST_PREFETCHED) {
                state.prefetch(calls, count);
            }
            for (int i = 0; i < count; i++) {
                if (!calls[i].isRead()) {
                    state.apply(calls[i], origins[i], tags[i], full, replies);
                } else if (!replies.putsOffRead(origins[i], tags[i])) {
                    state.read(calls[i], origins[i], tags[i], replies);
                }
            }
            total += count;
        }
        return total;
    }

    private int parseRun() {
        int count = 0;
        for (; count < RUN && envelopes.next(); count++) {
            envelopes.parseInto(calls[count]);
            origins[count] = envelopes.origin();
            tags[count] = envelopes.tag();
        }
        return count;
    }
}
