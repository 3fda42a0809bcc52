package io.muster.client.engine.calls;

/** The id that one welcome gave, and those of its numbers that are unanswered. It outlives its connection in retries. */
public final class GeneratedId extends LinkedItems<Identity.Generated> {
    public final long high;
    public final long low;

    private long next = 1;

    public GeneratedId(long high, long low) {
        this.high = high;
        this.low = low;
    }

    public long take(Identity.Generated taker) {
        link(taker);
        return next++;
    }

    public long next() {
        return next;
    }

    public long floor() {
        Identity.Generated oldest = oldest();
        return oldest == null ? next : oldest.sequence;
    }

    /** How many results the cluster keeps only because an older call is unanswered. */
    public long resultsHeldUp() {
        return next - floor() - size();
    }
}
