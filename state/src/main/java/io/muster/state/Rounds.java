package io.muster.state;

/** Some of a namespace's rounds: those of its barriers and allreduces, and its finished sets of tasks. */
public record Rounds(long namespace, long count, long totalMillis, long longestMillis) {
    public Rounds plus(Rounds other) {
        return new Rounds(
                namespace,
                count + other.count,
                totalMillis + other.totalMillis,
                Math.max(longestMillis, other.longestMillis));
    }
}
