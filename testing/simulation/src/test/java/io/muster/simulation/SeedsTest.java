package io.muster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.node.status.PathEvent;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.fault.Fault;
import io.muster.simulation.kernel.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeedsTest {
    private static final int PLAIN_SEEDS = 150;
    private static final int AIMED_SEEDS_AT_A_TIME = 24;
    private static final int MOST_SEEDS = 414;

    /** For the paths that fewer than one seed in twenty takes by itself. */
    private static final Map<String, List<Fault>> FAULTS_THAT_LEAD_TO = Map.of(
            "recovered from two lost disks of five", List.of(Fault.TWO_HARMED_DISKS, Fault.EMPTY_DISK),
            "two disks of five rolled back beside a late node", List.of(Fault.TWO_HARMED_DISKS),
            "two disks of five cloned behind a cut", List.of(Fault.TWO_HARMED_DISKS),
            "salvaged after two lost disks", List.of(Fault.TWO_HARMED_DISKS),
            "folder of a cleanly stopped node started twice", List.of(Fault.CLEAN_RESTART_BESIDE_A_DEAD_NODE),
            "drained node came back on a blank disk", List.of(Fault.JOIN, Fault.DRAIN, Fault.RETURN_OF_A_DRAINED_NODE));

    /** Any change reshuffles the runs, so it goes on, aiming at the paths that are left, until all have been taken. */
    @Test
    void theFirstSeedsKeepEveryPromiseAndTakeTheRarePaths() {
        Set<String> untaken = rarePaths();
        runSeeds(1, PLAIN_SEEDS, List.of(), untaken);
        for (int done = PLAIN_SEEDS; done < MOST_SEEDS && !untaken.isEmpty(); done += AIMED_SEEDS_AT_A_TIME) {
            runSeeds(done + 1, AIMED_SEEDS_AT_A_TIME, faultsThatLeadTo(untaken), untaken);
        }
        assertThat(untaken).isEmpty();
    }

    private static void runSeeds(long first, int count, List<Fault> favoured, Set<String> untaken) {
        List<SeededRun.Outcome> outcomes = LongStream.range(first, first + count)
                .parallel()
                .mapToObj(seed -> SeededRun.run(seed, favoured, null))
                .toList();
        for (SeededRun.Outcome outcome : outcomes) {
            assertThat(outcome.violation())
                    .as("seed %d, favouring %s", outcome.seed(), favoured)
                    .isNull();
            untaken.removeAll(outcome.tally().counts().keySet());
        }
    }

    private static List<Fault> faultsThatLeadTo(Set<String> paths) {
        return paths.stream()
                .flatMap(path -> FAULTS_THAT_LEAD_TO.getOrDefault(path, List.of()).stream())
                .toList();
    }

    private static Set<String> rarePaths() {
        Set<String> paths = new TreeSet<>(List.of(
                "combined contributions parked",
                "crowd answered",
                "crowd given numbers",
                "crowd parked",
                "digests compared",
                "twin compared",
                "unequal heaps",
                "backup restored",
                "disk harmed while a group may have under three voters",
                "given more room",
                "lease's user finished with no deadline",
                "died in the middle of a write",
                "started on a blank disk",
                "started on a damaged log",
                "recovered from a lost disk",
                "recovered from two lost disks of five",
                "two disks of five rolled back beside a late node",
                "two disks of five cloned behind a cut",
                "whole disk cloned",
                "count of replicas changed to 3",
                "count of replicas changed to 5",
                "zones checked at 6 voters",
                "founder came too late, and joined",
                "folder moved to another machine",
                "folder started twice",
                "folder that was left behind started",
                "process fenced off by another",
                "salvaged after two lost disks",
                "disk vouched for",
                "copies put back over most folders",
                "most of a group's folders left behind and started",
                "refused folder met a node that had been down",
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
                "tree claimed beside a read",
                "task's worker died for good",
                "task's worker thawed",
                "task attempted again",
                "task run completed",
                "call failed beside one that succeeded",
                "chain broken",
                "crowd released",
                "chains run again",
                "permits counted exactly",
                "queue drained",
                "lease kept for three terms",
                "lease looked for after a close",
                "client dialed the cluster's name",
                "lease's user frozen",
                "semaphore's ASK NO_ANSWER at close",
                "semaphore's RELEASE LEASE_LOST",
                "queue's CONFIRM LEASE_LOST",
                "wait refused at a barrier in doubt",
                "program finished",
                "program diverged",
                "program run twice at once",
                "program went on without an outcome",
                "program's call ended with NO_ROOM",
                "type deployed",
                "backup's snapshot opened",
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
                68, 74, 90, 120, 132, 169, 221, 294, 1408, 14069, 22056, 23510, 35098, 35710, 38060, 39517, 51391,
                52590, 112466, 118845, 120470, 127577, 1004793, 1067464, 2022724, 2026571, 2041932, 80020163, 80053373,
                720000596
            })
    void aSeedThatOnceFailedPassesWithLeasesAndWithout(long seed) {
        assertThat(SeededRun.run(seed, null).violation()).isNull();
        assertThat(SeededRun.runTheOtherWay(seed, null).violation()).isNull();
    }

    @Test
    void aRunThatDoesNotEndFails() {
        World world = new World(1, null);
        world.limitEvents(1000);
        Runnable[] breed = new Runnable[1];
        breed[0] = () -> List.of(1, 2).forEach(delay -> world.after(delay, breed[0]));
        breed[0].run();

        assertThatThrownBy(() -> world.runFor(Long.MAX_VALUE)).hasMessageContaining("does not end");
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
