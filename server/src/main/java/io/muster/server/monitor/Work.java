package io.muster.server.monitor;

import io.muster.client.Muster;
import io.muster.client.NamespaceLimits;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GroupPlacement;
import io.muster.protocol.Versions;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster's runs are doing, as far as its groups answer.
 *
 * @param runs null if the directory did not answer
 * @param watched Python's runs, or null likewise
 * @param whole whether every group said who waits
 */
record Work(
        @Nullable Cut<Run> runs,
        @Nullable Cut<WatchedRun> watched,
        Cut<Waiting.Barrier> barriers,
        Cut<Waiting.Tasks> tasks,
        Cut<Waiting.Other> others,
        long unlisted,
        boolean whole) {
    private static final int MOST_WATCHED = 20;

    /** The first rows of a list, and how many more it has. */
    record Cut<T>(List<T> rows, int more) {
        private static final int ROWS = 100;

        static <T> Cut<T> of(List<T> all) {
            int shown = Math.min(ROWS, all.size());
            return new Cut<>(all.subList(0, shown), all.size() - shown);
        }
    }

    private static Cut<Run> explained(Cut<Run> runs, Muster muster) {
        List<CompletableFuture<Run>> asked = runs.rows.stream()
                .map(run -> run.name() == null
                        ? CompletableFuture.completedFuture(run)
                        : ExplainedRound.ask(muster, run.name(), 0)
                                .thenApply(run::with)
                                .exceptionally(_ -> run))
                .toList();
        return new Cut<>(asked.stream().map(CompletableFuture::join).toList(), runs.more);
    }

    private static CompletableFuture<Cut<WatchedRun>> watched(Muster muster, ClusterMap map, String search) {
        if (map.clusterVersion() == Versions.VERSION_6) {
            return CompletableFuture.completedFuture(Cut.of(List.of()));
        }
        return WatchedRun.list(muster).thenCompose(all -> {
            List<WatchedRun.Listed> found = all.stream()
                    .filter(run -> Run.isFoundBy(search, run.name()))
                    .toList();
            List<CompletableFuture<WatchedRun>> asked = found.stream()
                    .limit(MOST_WATCHED)
                    .map(run -> WatchedRun.ask(muster, run))
                    .toList();
            return CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
                    .thenApply(_ -> new Cut<>(
                            asked.stream().map(CompletableFuture::join).toList(), found.size() - asked.size()));
        });
    }

    /** Asks all groups at once, and fills in the namespaces' names by generation. Runs are those whose names hold the search. */
    static Work ask(Muster muster, ClusterMap map, Names names, String search) {
        Ranges ranges = new Ranges(muster);
        List<GroupPlacement> groups = map.groups().stream()
                .filter(group -> group.id() != Slots.DIRECTORY)
                .toList();
        CompletableFuture<Ranges.Partial> waits = ranges.readWhatAnswers(groups, "waiting");
        CompletableFuture<Ranges.Partial> usage = ranges.readWhatAnswers(groups, "usage");
        CompletableFuture<Ranges.Partial> rounds = ranges.readWhatAnswers(groups, "rounds");
        CompletableFuture<Cut<WatchedRun>> watched = watched(muster, map, search);
        List<NamespaceLimits> limits = muster.namespaces()
                .limitsAsync()
                .<@Nullable List<NamespaceLimits>>handle((found, _) -> found)
                .join();
        if (limits != null) {
            limits.forEach(each -> names.add(each.namespace()));
        }
        CompletableFuture.allOf(waits, usage, rounds).join();
        long now = muster.clusterTimeMillis().orElse(0);
        Waiting waiting = Waiting.of(waits.join().answers(), names::of, now);
        List<Run> runs = limits == null
                ? null
                : Run.all(limits, usage.join(), rounds.join(), waiting.busyNamespaces(), now).stream()
                        .filter(run -> run.isShownFor(search))
                        .toList();
        return new Work(
                runs == null ? null : explained(Cut.of(runs), muster),
                watched.<@Nullable Cut<WatchedRun>>handle((found, _) -> found).join(),
                Cut.of(waiting.barriers()),
                Cut.of(waiting.tasks()),
                Cut.of(waiting.others()),
                waiting.unlisted(),
                waits.join().isWhole());
    }
}
