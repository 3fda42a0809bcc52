package io.muster.server.redis;

import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Calls that are under way together, each with a caller of its own. Their replies are passed on in order, so only the first
 * that is unanswered fetches a long one.
 */
final class Lanes {
    static final int MAX = 64;

    private final RedisCaller first;
    private final ByteWriter out;
    private final List<RedisCaller> callers = new ArrayList<>();
    private final List<ByteWriter> replies = new ArrayList<>();
    private int passedOn;

    /** What one call needs: it writes its reply and then says that it is done. */
    record Lane(RedisCaller caller, ByteWriter reply, Runnable done) {}

    Lanes(RedisCaller first, ByteWriter out) {
        this.first = first;
        this.out = out;
    }

    /** Answers come in later tasks, so all of a wave's calls are added before any is done. */
    Lane add() {
        int place = replies.size();
        if (callers.size() == place) {
            callers.add(first.sibling());
            callers.getLast().takeLongResultsOnlyWhile(() -> passedOn == place);
        }
        Lane lane = new Lane(callers.get(place), new ByteWriter(), this::passOn);
        replies.add(lane.reply);
        return lane;
    }

    boolean isBusy() {
        return !replies.isEmpty();
    }

    void close() {
        callers.forEach(RedisCaller::close);
        callers.clear();
    }

    private void passOn() {
        for (; passedOn < replies.size() && !replies.get(passedOn).isEmpty(); passedOn++) {
            ByteWriter reply = replies.get(passedOn);
            out.raw(reply.array(), 0, reply.size());
            reply.release();
        }
        if (passedOn == replies.size()) {
            replies.clear();
            passedOn = 0;
        }
    }
}
