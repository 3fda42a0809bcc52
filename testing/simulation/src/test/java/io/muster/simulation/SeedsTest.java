package io.muster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.status.PathEvent;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.fault.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeedsTest {
    private static final int SEEDS_AT_A_TIME = 150;
    private static final int MOST_SEEDS = 900;

    /** Any change reshuffles the runs, so it goes on until the rarest paths have been taken too. */
    @Test
    void theFirstSeedsKeepEveryPromiseAndTakeTheRarePaths() {
        Set<String> untaken = rarePaths();
        for (int first = 1; first <= MOST_SEEDS && !untaken.isEmpty(); first += SEEDS_AT_A_TIME) {
            Campaign campaign =
                    Campaign.run(first, SEEDS_AT_A_TIME, Runtime.getRuntime().availableProcessors(), _ -> {});

            assertThat(campaign.violations()).isEmpty();
            untaken.removeAll(campaign.tally().counts().keySet());
        }
        assertThat(untaken).isEmpty();
    }

    private static Set<String> rarePaths() {
        Set<String> paths = new TreeSet<>(List.of(
                "combined contributions parked",
                "digests compared",
                "restarted with larger heaps",
                "died in the middle of a write",
                "started on a blank disk",
                "started on a damaged log",
                "recovered from a lost disk",
                "founder came too late, and joined",
                "folder moved to another machine",
                "folder started twice",
                "folder that was left behind started",
                "process fenced off by another",
                "salvaged after two lost disks",
                "disk vouched for",
                "addresses swapped",
                "addresses changed",
                "drained node came back on an old disk",
                "drained node came back on a blank disk",
                "folder of a cleanly stopped node started twice",
                "created again under the same name",
                "node left the cluster",
                "answer SUPERSEDED (unknown)",
                "worker run twice at once",
                "worker thawed after its namespace had gone",
                "optional call made",
                "worker resumed on the same client",
                "answer NO_NAMESPACE (unknown)",
                "round made by allreduce",
                "task's worker died for good",
                "task's worker thawed",
                "task attempted again",
                "task run completed",
                "call failed beside one that succeeded",
                "chain broken",
                "crowd released",
                "chains run again",
                "type deployed",
                "backup's image opened",
                "training run completed"));
        Stream.of(Fault.values()).map(Fault::description).forEach(paths::add);
        Stream.of(Moment.values()).map(Moment::description).forEach(paths::add);
        Stream.of(PathEvent.values())
                .filter(event -> event != PathEvent.SHARED_RESULTS_MISSED) // Too rare; it has a story.
                .map(PathEvent::label)
                .forEach(paths::add);
        return paths;
    }

    /** A seed tells another story once the code changes, so the lasting guards are the stories in {@code scenario}. */
    @ParameterizedTest
    @ValueSource(
            longs = {
                68, 74, 90, 120, 132, 169, 221, 294, 1408, 14069, 22056, 23510, 35098, 35710, 38060, 39517, 112466,
                118845, 120470, 127577, 1004793, 1067464, 2022724, 2026571, 2041932
            })
    void aSeedThatOnceFailedPasses(long seed) {
        assertThat(SeededRun.run(seed, null).violation()).isNull();
    }

    @Test
    void aSeedRunsTheSameOnAnyNumberOfThreadsAndWithATrace() {
        long alone = Campaign.run(1, 6, 1, _ -> {}).traceHash();
        assertThat(Campaign.run(1, 6, 3, _ -> {}).traceHash()).isEqualTo(alone);
        assertThat(Campaign.run(2, 6, 3, _ -> {}).traceHash()).isNotEqualTo(alone);

        List<String> trace = new ArrayList<>();
        assertThat(SeededRun.run(1, trace::add).traceHash())
                .isEqualTo(SeededRun.run(1, null).traceHash());
        assertThat(trace).isNotEmpty();
    }
}
