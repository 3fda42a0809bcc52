package io.muster.node.replica;

import io.muster.node.flow.Credits;
import io.muster.node.flow.Credits.Fill;
import io.muster.node.flow.Loans;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the large entries that a node's primaries have logged and not yet applied, while small calls are being made. All
 * groups share one log and one thread, so a small call waits for every such entry. Owned by the node thread.
 */
public final class LogWindow {
    private static final int LARGE_BYTES = 128 << 10;

    /** A group that cannot commit holds up the others for no longer. */
    private static final long PATIENCE_MILLIS = 100;

    private final Credits credits;
    private final Loans loans;
    private final int largeBytes;
    private final BooleanSupplier hasSmallCalls;
    private final Executor nodeThread;
    private long now;

    private record Logged(long index, Loans.Loan loan) {}

    public LogWindow(int windowBytes, BooleanSupplier hasSmallCalls, Executor nodeThread) {
        credits = new Credits(windowBytes);
        loans = new Loans(credits, PATIENCE_MILLIS);
        largeBytes = Math.min(windowBytes, LARGE_BYTES);
        this.hasSmallCalls = hasSmallCalls;
        this.nodeThread = nodeThread;
    }

    boolean holdsBack(int bytes) {
        return bytes >= largeBytes && hasSmallCalls.getAsBoolean();
    }

    void beginTurn(long millis) {
        now = millis;
        loans.collectDue(now);
    }

    /** One primary's use of it. Primaries take turns. */
    final class User {
        private final Queue<Logged> logged = new ArrayDeque<>(0);
        private Loans.@Nullable Loan granted;
        private boolean inLine;

        /** Whether an entry of this size may be logged at this index now. If not, a later turn will say so. */
        boolean admits(int bytes, long index) {
            if (granted == null && !inLine && holdsBack(bytes)) {
                inLine = true;
                credits.request(bytes, Fill.ALL, () -> {
                    inLine = false;
                    granted = loans.lend(bytes, now);
                    nodeThread.execute(() -> {}); // Every task is followed by a turn.
                });
            }
            if (granted != null) {
                logged.add(new Logged(index, granted));
                granted = null;
            }
            return !inLine;
        }

        void onApplied(long index) {
            while (!logged.isEmpty() && logged.element().index <= index) {
                logged.remove().loan.repay();
            }
        }
    }
}
