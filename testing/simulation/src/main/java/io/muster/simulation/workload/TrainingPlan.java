package io.muster.simulation.workload;

import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Shape;
import io.muster.simulation.model.Vector;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * What every run of every {@link TrainingWorker} agrees on: its calls, and their right answers.
 *
 * @param prefix of the objects' names, so that several jobs can share a namespace
 * @param mergesTwice whether each histogram also goes to a second map, side by side if the calls are chained
 * @param claimsAhead whether a chain makes the next round's claim beside its read; every run must then chain
 * @param checkpointEvery in rounds, or 0 for never
 * @param chainedShare the chance that a run makes the calls after a claim as a chain
 * @param optionalShare the chance that a run makes a call that other runs may skip
 */
public record TrainingPlan(
        String prefix,
        int workers,
        int histogramLength,
        boolean mergesTwice,
        boolean claimsAhead,
        Meeting meeting,
        int checkpointEvery,
        double chainedShare,
        double optionalShare) {
    /** How the workers wait for one another. */
    public enum Meeting {
        ANONYMOUS_BARRIER,
        NUMBERED_BARRIER,
        BOTH_BARRIERS_IN_TURN,
        ALLREDUCE
    }

    ModelRequest claim() {
        return Shape.increment(prefix + "trees");
    }

    boolean checkpointsBefore(int round) {
        return checkpointEvery > 0 && round % checkpointEvery == 0;
    }

    /** A checkpoint holds no tree, so the round after it makes its own claim. */
    boolean isClaimedAhead(int round) {
        return claimsAhead && !checkpointsBefore(round);
    }

    ModelRequest countClaims() {
        return Shape.count(prefix + "trees");
    }

    List<ModelRequest> merges(int round, long tree) {
        ModelRequest merge = Shape.merge(stats(round), "round-" + round, histogram(tree));
        return mergesTwice
                ? List.of(Shape.merge(prefix + "copies-" + round % 3, "round-" + round, histogram(tree)), merge)
                : List.of(merge);
    }

    ModelRequest arrival(int round, int worker) {
        return meeting == Meeting.NUMBERED_BARRIER || (meeting == Meeting.BOTH_BARRIERS_IN_TURN && round % 2 == 1)
                ? Shape.arrive(prefix + "numbered", workers, worker, barriersRound(round))
                : Shape.arrive(prefix + "anonymous", workers);
    }

    int barriersRound(int round) {
        return meeting == Meeting.BOTH_BARRIERS_IN_TURN ? round / 2 : round;
    }

    ModelRequest read(int round) {
        return Shape.total(stats(round), "round-" + round);
    }

    ModelRequest reduce(int round, int worker, long tree) {
        return ModelRequest.of("allreduce", prefix + "sum", "reduce", workers, worker, round, "sum", histogram(tree));
    }

    /** No worker can claim for the next round before all have claimed for this one. */
    Vector total(int round) {
        return LongStream.rangeClosed(1, workers)
                .mapToObj(place -> histogram((long) round * workers + place))
                .reduce((left, right) -> left.combine(right, Long::sum))
                .orElseThrow();
    }

    private String stats(int round) {
        return prefix + "stats-" + round % 5;
    }

    private Vector histogram(long tree) {
        return Vector.of(
                new SplittableRandom(tree).longs(histogramLength, 0, 1000).toArray());
    }
}
