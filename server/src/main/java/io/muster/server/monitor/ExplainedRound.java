package io.muster.server.monitor;

import io.muster.client.Muster;
import io.muster.placement.directory.SystemTypes;
import io.muster.state.api.SlowRound;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * One of a run's slowest rounds, as the command line and the page show it.
 *
 * @param lateSeconds by how much the very last came after half had
 * @param workersSeconds what the uploads and the commit leave
 * @param uploadsSeconds while large calls were arriving at the round's primary or its neighbours
 * @param commitSeconds the outage or the primary's longest wait for its replicas, and the time after the very last came
 * @param outageSeconds the part of that in which the round's group could take no calls
 * @param holdUps why some of the last holders' tasks needed another attempt, as a {@link io.muster.objects.core.HoldUp#word}
 * @param nodes those that were down or slow, which {@code troubles} tells apart
 */
public record ExplainedRound(
        String type,
        String object,
        long round,
        String ended,
        double seconds,
        List<Object> last,
        double lateSeconds,
        double workersSeconds,
        double uploadsSeconds,
        double commitSeconds,
        double outageSeconds,
        Map<String, String> holdUps,
        List<String> nodes,
        Map<String, String> troubles) {

    /** The slowest first. The generation 0 stands for the latest run with this name. */
    public static CompletableFuture<List<ExplainedRound>> ask(Muster muster, String name, long generation) {
        return muster.readAsync(
                        SystemTypes.NAMESPACES,
                        SystemTypes.objectOf(SystemTypes.NAMESPACES),
                        "explain",
                        name,
                        generation)
                .thenApply(bytes -> SlowRound.decode((byte[]) Objects.requireNonNull(bytes)).stream()
                        .map(ExplainedRound::of)
                        .toList());
    }

    private static ExplainedRound of(SlowRound round) {
        return new ExplainedRound(
                round.type(),
                round.object(),
                round.round(),
                Instant.ofEpochMilli(round.endedAt())
                        .truncatedTo(ChronoUnit.SECONDS)
                        .toString(),
                round.millis() / 1e3,
                round.last(),
                round.lateMillis() / 1e3,
                (round.millis() - round.commitMillis() - round.uploadMillis()) / 1e3,
                round.uploadMillis() / 1e3,
                round.commitMillis() / 1e3,
                round.causes().outageMillis() / 1e3,
                round.causes().holdUps(),
                List.copyOf(round.troubles().keySet()),
                round.troubles());
    }
}
