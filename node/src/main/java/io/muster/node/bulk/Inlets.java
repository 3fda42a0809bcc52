package io.muster.node.bulk;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;

/** One relay's inlets. It keeps their time, and has their frames take turns, so that small calls pass between them. */
public final class Inlets {
    private static final long REVIEW_MILLIS = 40;

    /** A longer gap between reviews is the node's own pause, for which no sender is blamed. */
    private static final long LONGEST_GAP_MILLIS = 100;

    private static final int BYTES_PER_TURN = 256 << 10;

    final HomeWindow window;
    final Executor thread;
    final Runnable countHeldBack;
    /** The relay's own, so that the next is still in its core's cache. */
    final FrameArrays arrays = new FrameArrays();

    final Set<Inlet> busy = new LinkedHashSet<>();

    private final Queue<Ready> ready = new ArrayDeque<>();
    private long bytesInTurn;
    private long reviewedAt;
    private boolean hasLine;

    private record Ready(Inlet inlet, WholeFrame frame) {}

    public Inlets(HomeWindow window, Executor thread, Runnable countHeldBack) {
        this.window = window;
        this.thread = thread;
        this.countHeldBack = countHeldBack;
    }

    public boolean isIdle() {
        return busy.isEmpty() && ready.isEmpty();
    }

    public boolean needsTurnAtOnce() {
        return !ready.isEmpty();
    }

    /** Whether any sender was in line a moment ago. */
    public boolean hasLine() {
        return hasLine;
    }

    public List<BulkSender> sendersInLine() {
        return busy.stream().filter(Inlet::isInLine).map(inlet -> inlet.sender).toList();
    }

    public void endTurn(long now) {
        while (bytesInTurn < BYTES_PER_TURN && !ready.isEmpty()) {
            Ready next = ready.remove();
            handOn(next.inlet, next.frame);
        }
        bytesInTurn = 0;
        if (!busy.isEmpty() && now - reviewedAt >= REVIEW_MILLIS) {
            review(now - reviewedAt > LONGEST_GAP_MILLIS ? REVIEW_MILLIS : now - reviewedAt);
            window.link.review(now);
            reviewedAt = now;
        }
    }

    void onReady(Inlet inlet, WholeFrame frame) {
        if (bytesInTurn < BYTES_PER_TURN && ready.isEmpty()) {
            handOn(inlet, frame);
        } else {
            ready.add(new Ready(inlet, frame));
        }
    }

    private void handOn(Inlet inlet, WholeFrame frame) {
        bytesInTurn += frame.length;
        inlet.handOn(frame);
    }

    private void review(long millis) {
        hasLine = false;
        for (Inlet inlet : List.copyOf(busy)) {
            inlet.review(millis);
            hasLine |= inlet.isInLine();
            if (inlet.isIdle()) {
                busy.remove(inlet);
            }
        }
    }
}
