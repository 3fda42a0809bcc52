package io.muster.cli.forest;

import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Json;
import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.forest.Fleet;
import io.muster.forest.Forest;
import io.muster.forest.Job;
import io.muster.forest.Recipe;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** One run of a job on a cluster, with its progress on stderr, compared at the end with a single process's model. */
final class Training {
    private final Supplier<Muster.Builder> clients;
    private final Namespace namespace;
    private final Job job;
    private final Fleet fleet;

    record Result(
            boolean identical,
            double accuracy,
            int workers,
            int nodesKilled,
            int workersKilled,
            int abandoned,
            double seconds) {
        /** Prints the result and returns the exit status. */
        int print(boolean json) {
            String verdict = identical ? "identical to" : "DIFFERENT from";
            System.out.println(
                    json
                            ? Json.line(this)
                            : String.format(
                                    Locale.ROOT,
                                    "The cluster's model is %s the single process's. Accuracy on the held-out rows: %.4f.",
                                    verdict,
                                    accuracy));
            return identical ? 0 : CommandFailure.REFUSED;
        }

        Result withNodesKilled(int count) {
            return new Result(identical, accuracy, workers, count, workersKilled, abandoned, seconds);
        }
    }

    Training(Supplier<Muster.Builder> clients, Namespace namespace, Job job, Fleet.Limits limits) {
        this.clients = clients;
        this.namespace = namespace;
        this.job = job;
        fleet = new Fleet(clients, namespace, job, limits);
    }

    static void progress(String line) {
        System.err.println(line);
    }

    Fleet fleet() {
        return fleet;
    }

    Result run(Fleet.Observer observer) throws InterruptedException {
        Recipe recipe = job.recipe();
        try (Muster muster = clients.get().namespace(namespace).connect()) {
            register(muster);
            progress(
                    "Training %d trees on %s, with %d workers".formatted(recipe.trees(), recipe.data(), job.workers()));
            long start = System.nanoTime();
            fleet.run((level, worker) -> {
                progress("  level %d of %d, at %s s".formatted(level + 1, recipe.depth(), secondsSince(start)));
                observer.inLevel(level, worker);
            });
            double seconds = secondsSince(start);
            Forest forest = job.readForest(muster);
            progress("Trained in " + seconds + " s. Training the same forest in one process, to compare");
            boolean identical = forest.isIdenticalTo(recipe.trainInOneProcess(job.shards()));
            return new Result(
                    identical,
                    forest.accuracy(recipe.data()),
                    job.workers(),
                    0,
                    fleet.reruns(),
                    fleet.abandoned(),
                    seconds);
        }
    }

    private void register(Muster muster) {
        try {
            job.register(muster);
        } catch (IllegalArgumentException e) {
            throw CommandFailure.refused(String.valueOf(e.getMessage()));
        }
    }

    private static double secondsSince(long startNanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) / 1000.0;
    }
}
