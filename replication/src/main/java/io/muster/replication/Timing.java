package io.muster.replication;

/**
 * How quickly silence is taken for death. Safety never depends on it.
 *
 * @param electionMillis the silence after which a follower looks for a new primary
 */
public record Timing(long heartbeatMillis, long electionMillis) {
    public static final Timing DEFAULT = new Timing(100, 500);

    /** For a primary that has not kept its follower waiting of late. */
    long shortElectionMillis() {
        return electionMillis * 3 / 5;
    }

    /** Heartbeats never come slower than by default, so that nodes whose timeouts differ get along. */
    public static Timing electingAfter(long millis) {
        return new Timing(Math.min(DEFAULT.heartbeatMillis, millis / 5), millis);
    }
}
