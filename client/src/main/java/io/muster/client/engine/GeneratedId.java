package io.muster.client.engine;

/** The id that one welcome gave, and those of its numbers that are unanswered. It outlives its connection in retries. */
final class GeneratedId extends LinkedItems<Identity.Generated> {
    final long high;
    final long low;

    private long next = 1;

    GeneratedId(long high, long low) {
        this.high = high;
        this.low = low;
    }

    long take(Identity.Generated taker) {
        link(taker);
        return next++;
    }

    long next() {
        return next;
    }

    long floor() {
        Identity.Generated oldest = oldest();
        return oldest == null ? next : oldest.sequence;
    }

    /** How many results the cluster keeps only because an older call is unanswered. */
    long resultsHeldUp() {
        return next - floor() - size();
    }
}
