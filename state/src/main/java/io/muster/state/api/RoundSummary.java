package io.muster.state.api;

/** Some of a namespace's rounds: those of its barriers and allreduces, and its finished sets of tasks. */
public record RoundSummary(long namespace, long count, long totalMillis, long longestMillis) {
    public RoundSummary plus(RoundSummary other) {
        return new RoundSummary(
                namespace,
                count + other.count,
                totalMillis + other.totalMillis,
                Math.max(longestMillis, other.longestMillis));
    }
}
