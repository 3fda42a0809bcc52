package io.muster.client.engine;

import java.util.LinkedHashSet;
import java.util.Set;

/** The id that one welcome gave, and the numbers handed out under it. It outlives its connection in retries. */
final class GeneratedId {
    final long high;
    final long low;
    private final Set<Long> unanswered = new LinkedHashSet<>(4);
    private long next = 1;

    GeneratedId(long high, long low) {
        this.high = high;
        this.low = low;
    }

    long take() {
        unanswered.add(next);
        return next++;
    }

    /** The client will not ask for this number's result again. */
    void release(long sequence) {
        unanswered.remove(sequence);
    }

    long next() {
        return next;
    }

    long floor() {
        return unanswered.isEmpty() ? next : unanswered.iterator().next();
    }

    /** How many results the cluster keeps only because an older call is unanswered. */
    long resultsHeldUp() {
        return next - floor() - unanswered.size();
    }
}
