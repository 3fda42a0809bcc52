package io.muster.node.flow;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Credit whose return is up to a client or a peer. It comes back by itself after a time, so that one that is slow or dead
 * holds up nobody else. One thread owns it.
 */
public final class Loans {
    private final Credits credits;
    private final long millis;
    private final Queue<Loan> open = new ArrayDeque<>();

    public final class Loan {
        private final long dueAt;
        private long bytes;

        private Loan(long bytes, long dueAt) {
            this.bytes = bytes;
            this.dueAt = dueAt;
        }

        /** None once it has been repaid. */
        public long bytes() {
            return bytes;
        }

        public void repay() {
            credits.giveBack(bytes);
            bytes = 0;
        }
    }

    public Loans(Credits credits, long millis) {
        this.credits = credits;
        this.millis = millis;
    }

    /** Of bytes that have been taken. */
    public Loan lend(long bytes, long now) {
        Loan loan = new Loan(bytes, now + millis);
        open.add(loan);
        return loan;
    }

    /** If not, {@link #collectDue} has work to come. */
    public boolean isEmpty() {
        return open.isEmpty();
    }

    public void collectDue(long now) {
        for (Loan first; (first = open.peek()) != null && (first.bytes == 0 || first.dueAt <= now); ) {
            open.remove().repay();
        }
    }
}
