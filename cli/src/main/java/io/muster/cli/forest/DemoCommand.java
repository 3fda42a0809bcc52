package io.muster.cli.forest;

import static io.muster.cli.forest.Training.progress;

import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Polling;
import io.muster.cli.common.Survey;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.cli.local.TemporaryCluster;
import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.forest.Fleet;
import io.muster.forest.Job;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "demo",
        description =
                "Starts three nodes, trains a random forest while it kills a primary and some workers, compares the model with a single process's, and cleans up.")
public final class DemoCommand implements Callable<Integer> {
    private static final int NODES = 3;
    private static final int ONE_WORKER_KILLED_IN = 20;

    @Mixin
    private ForestOptions options = new ForestOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Job job = options.job();
        Fleet.Limits limits = options.limits(job.workers());
        Training.Result result;
        try (TemporaryCluster temporary = new TemporaryCluster()) {
            progress("Starting " + NODES + " nodes");
            result = train(temporary.start(NODES, List.of()), job, limits);
        }
        return result.print(options.json());
    }

    private static Training.Result train(LocalCluster cluster, Job job, Fleet.Limits limits)
            throws InterruptedException {
        try (Muster muster = cluster.client().connect()) {
            Namespace namespace = muster.namespaces().create("demo");
            Training training = new Training(cluster::client, namespace, job, limits);
            int depth = job.recipe().depth();
            AtomicInteger nodesKilled = new AtomicInteger();
            Training.Result result = training.run((level, worker) -> {
                if (level == depth / 2) {
                    killPrimary(cluster, Job.counting(level));
                    nodesKilled.incrementAndGet();
                }
                if (level == depth / 4 || level == depth / 2 || level == depth * 3 / 4) {
                    killWorkers(training.fleet(), worker, Math.min(limits.workers(), limits.concurrency()));
                }
            });
            progress("Dropping the namespace and stopping the nodes");
            muster.namespaces().drop(namespace);
            return result.withNodesKilled(nodesKilled.get());
        }
    }

    private static void killPrimary(LocalCluster cluster, String tasks) {
        Survey survey = new Survey(cluster.addresses(), cluster::client, Survey.USUAL_TIMEOUT);
        Supplier<Optional<String>> address =
                () -> survey.tryTake().map(view -> view.locate(tasks).primary());
        NodeProcess primary = Polling.find(Duration.ofMinutes(1), Duration.ofMillis(50), address)
                .map(cluster::nodeAt)
                .orElseThrow(() -> CommandFailure.noAnswer("the tasks' group has no primary to kill"));
        progress("    killing node %d (pid %d), the primary of the level's tasks, with SIGKILL"
                .formatted(primary.index(), primary.pid()));
        primary.kill();
    }

    /** The first holds a task whose work it has done. The others may be anywhere. */
    private static void killWorkers(Fleet fleet, int first, int workers) {
        int count = Math.ceilDiv(workers, ONE_WORKER_KILLED_IN);
        progress("    killing and restarting " + count + " of the workers");
        fleet.kill(first, count);
    }
}
