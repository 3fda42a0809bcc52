package io.muster.server.redis;

import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Calls that are under way together, each with a caller of its own. Their replies are passed on in order. */
final class Lanes {
    static final int MAX = 64;

    private final RedisCaller first;
    private final ByteWriter out;
    private final List<RedisCaller> callers = new ArrayList<>();
    private final List<ByteWriter> replies = new ArrayList<>();
    private int unanswered;

    /** What one call needs: it writes its reply and then says that it is done. */
    record Lane(RedisCaller caller, ByteWriter reply, Runnable done) {}

    Lanes(RedisCaller first, ByteWriter out) {
        this.first = first;
        this.out = out;
    }

    /** Answers come in later tasks, so all of a wave's calls are added before any is done. */
    Lane add() {
        if (callers.size() == replies.size()) {
            callers.add(first.sibling());
        }
        Lane lane = new Lane(callers.get(replies.size()), new ByteWriter(), this::onDone);
        replies.add(lane.reply);
        unanswered++;
        return lane;
    }

    boolean isBusy() {
        return unanswered > 0;
    }

    long heldBytes() {
        return replies.stream().mapToLong(ByteWriter::size).sum();
    }

    void close() {
        callers.forEach(RedisCaller::close);
        callers.clear();
    }

    private void onDone() {
        if (--unanswered == 0) {
            replies.forEach(reply -> out.raw(reply.array(), 0, reply.size()));
            replies.clear();
        }
    }
}
