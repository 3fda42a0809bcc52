package io.muster.node.relay;

/** Whether a node's clients have lately called in more than one namespace. Any thread may use it. */
final class Company {
    /** A run's workers may all compute for seconds between their calls. */
    private static final long MEMORY_MILLIS = 5_000;

    /** So that relays seldom write what the others read. */
    private static final long STEP_MILLIS = 100;

    private static final long NONE = -1;

    private volatile long namespace = NONE;
    private volatile long lastsUntil;

    void onCall(long itsNamespace, long now) {
        long last = namespace;
        if (itsNamespace != last && now + MEMORY_MILLIS - lastsUntil >= STEP_MILLIS) {
            lastsUntil = last == NONE ? 0 : now + MEMORY_MILLIS;
            namespace = itsNamespace;
        }
    }

    boolean isThere(long now) {
        return now < lastsUntil;
    }
}
