package io.muster.cli.forest;

import io.muster.cli.common.ClusterOptions;
import io.muster.cli.common.CommandFailure;
import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.forest.Fleet;
import io.muster.forest.Job;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "forest",
        description = "Trains a random forest on a running cluster, and compares it with a single process's.")
public final class ForestCommand implements Callable<Integer> {
    /** Frees a run's own namespace even if the command is killed. */
    private static final Duration ABANDONED_AFTER = Duration.ofDays(1);

    private static final String WHOLE = "0/1";

    @Mixin
    private ForestOptions options = new ForestOptions();

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--namespace",
            paramLabel = "NS",
            description =
                    "Trains here, creating it if need be, and keeps it: the same command carries on an unfinished run. Default: a new one, dropped at the end.")
    private @Nullable String namespace;

    @Option(
            names = "--part",
            paramLabel = "I/N",
            description =
                    "Runs only share I, from 0, of N equal shares of --workers. Start every part with the same --namespace and other options.")
    private String part = WHOLE;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Job job = options.job();
        Fleet.Limits limits = options.limits(workersOfPart(job.workers()));
        try (Muster muster = cluster.client().connect()) {
            if (namespace != null) {
                return train(findOrCreate(muster, namespace), job, limits);
            }
            Namespace own = muster.namespaces().create("forest-" + UUID.randomUUID(), ABANDONED_AFTER);
            try (Closeable _ = () -> muster.namespaces().drop(own)) {
                return train(own, job, limits);
            }
        }
    }

    private int train(Namespace where, Job job, Fleet.Limits limits) throws InterruptedException {
        return new Training(cluster::client, where, job, limits)
                .run((_, _) -> {})
                .print(options.json());
    }

    private int workersOfPart(int total) {
        Matcher fraction = Pattern.compile("([0-9]{1,6})/([0-9]{1,6})").matcher(part);
        CommandFailure.requireUsage(fraction.matches(), "--part must be I/N, such as 0/4, not " + part);
        int index = Integer.parseInt(fraction.group(1));
        int parts = Integer.parseInt(fraction.group(2));
        if (index >= parts || parts > total) {
            throw CommandFailure.wrongUsage("--part I/N needs I below N, and N at most --workers, not " + part);
        }
        CommandFailure.requireUsage(parts == 1 || namespace != null, "--part needs --namespace, where the parts meet");
        return Math.ceilDiv(total - index, parts);
    }

    private Namespace findOrCreate(Muster muster, String name) {
        if (name.contains("/")) {
            return CommandFailure.readUsage(() -> Namespace.parse(name));
        }
        Namespace created;
        try {
            created = muster.namespaces().create(name);
        } catch (DidNotHappenException refused) {
            return muster.namespaces().find(name).orElseThrow(() -> refused);
        }
        if (!part.equals(WHOLE)) {
            requireNeverDropped(muster, created);
        }
        return created;
    }

    /** A part that comes after its run was dropped would begin that run again, in the way of the next. */
    private static void requireNeverDropped(Muster muster, Namespace created) {
        try {
            muster.read("$namespaces", "all", "resolve", created.name());
        } catch (DidNotHappenException dropped) {
            muster.namespaces().drop(created);
            throw CommandFailure.refused("the namespace " + created.name() + " has been dropped, so this part is late."
                    + " To begin another run under that name, first run `muster namespace create`");
        }
    }
}
