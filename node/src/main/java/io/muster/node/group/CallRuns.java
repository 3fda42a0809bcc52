package io.muster.node.group;

import io.muster.node.relay.Envelopes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.MalformedException;
import io.muster.state.Envelope;
import io.muster.state.GroupState;
import io.muster.state.Replies;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds calls to a state a few dozen at a time, so that the state can fetch their data together. */
final class CallRuns {
    private static final Logger LOG = LoggerFactory.getLogger(CallRuns.class);
    private static final int RUN = Folds.MAX_MEMBERS;

    /** Fewer calls than this gain nothing from it. */
    private static final int LEAST_PREFETCHED = 3;

    private final Envelopes envelopes = new Envelopes();
    private final Envelopes members = new Envelopes();
    private final Envelope[] calls = new Envelope[RUN];

    CallRuns() {
        Arrays.setAll(calls, _ -> new Envelope());
    }

    /** Applies the body of a {@link Commands#CALLS} entry, and returns how many calls it had. */
    int apply(GroupState state, ByteReader entry, Replies replies) {
        state.advance(entry.varint(), entry.varint(), replies);
        boolean full = entry.bool();
        return run(state, entry.array(), entry.position(), entry.remaining(), full, replies);
    }

    /** Applies the calls, or runs them if they are reads. Returns how many there were. */
    int run(GroupState state, byte[] bytes, int offset, int length, boolean full, Replies replies) {
        int total = 0;
        int count = 0;
        try {
            for (envelopes.wrap(bytes, offset, length); envelopes.next(); ) {
                if (count == RUN || envelopes.isFold()) {
                    total += runParsed(state, count, full, replies);
                    count = 0;
                }
                if (envelopes.isFold()) {
                    total += applyFold(state, full, replies);
                } else {
                    envelopes.parseInto(calls[count]);
                    count++;
                }
            }
        } catch (MalformedException e) {
            // Stopping would stop every replica, again on each replay. All skip the same calls, and relays resend them.
            LOG.error("A peer passed on a malformed call: {}", e.getMessage());
        }
        return total + runParsed(state, count, full, replies);
    }

    private int runParsed(GroupState state, int count, boolean full, Replies replies) {
        if (count >= LEAST_PREFETCHED) {
            state.prefetch(calls, count);
        }
        for (int i = 0; i < count; i++) {
            Envelope next = calls[i];
            if (!next.call().isRead()) {
                state.apply(next, full, replies);
            } else if (!replies.putsOffRead(next.origin(), next.tag())) {
                state.read(next, replies);
            }
        }
        return count;
    }

    private int applyFold(GroupState state, boolean full, Replies replies) {
        int count = 0;
        for (envelopes.openFold(members); count < RUN && members.next(); count++) {
            members.parseInto(calls[count]);
        }
        if (count == 0 || members.next()) {
            throw new MalformedException("a fold must have 1 to " + RUN + " members");
        }
        state.prefetch(calls, count);
        return state.applyFold(Arrays.asList(calls).subList(0, count), full, replies) ? count : 0;
    }
}
