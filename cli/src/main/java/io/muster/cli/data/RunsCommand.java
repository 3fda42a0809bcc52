package io.muster.cli.data;

import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.InspectionOptions;
import io.muster.cli.common.Json;
import io.muster.client.Muster;
import io.muster.server.monitor.WatchedRun;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "runs", description = "Lists Python's runs of the last week, or shows one with its calls and errors.")
public final class RunsCommand implements Runnable {
    @Parameters(arity = "0..1", paramLabel = "NAME", description = "Shows all about the runs of this name.")
    private @Nullable String name;

    @Option(names = "--json", description = "Prints one JSON object.")
    private boolean json;

    @Mixin
    private final InspectionOptions options = new InspectionOptions();

    @Override
    public void run() {
        List<WatchedRun> runs = ask();
        if (name != null && runs.isEmpty()) {
            throw CommandFailure.refused("there is no run " + name + ", and none that ended in the last week");
        } else if (json) {
            System.out.println(Json.line(Map.of("runs", runs)));
        } else if (name != null) {
            runs.forEach(RunsCommand::printWhole);
        } else if (runs.isEmpty()) {
            print("There has been no run in the last week.");
        } else {
            print("name", "state", "started", "time", "working", "worker-seconds", "deaths", "errors", "progress");
            runs.forEach(RunsCommand::printRow);
        }
    }

    private List<WatchedRun> ask() {
        try (Muster muster = options.client().build()) {
            List<CompletableFuture<WatchedRun>> asked = WatchedRun.list(muster).join().stream()
                    .filter(run -> name == null || run.name().equals(name))
                    .map(run -> WatchedRun.ask(muster, run))
                    .toList();
            return asked.stream().map(CompletableFuture::join).toList();
        }
    }

    private static void printRow(WatchedRun run) {
        print(
                run.name(),
                run.state(),
                Objects.requireNonNullElse(run.started(), "unknown"),
                time(run.seconds()),
                run.working() + " of " + run.workers(),
                Math.round(run.workerSeconds()),
                run.deaths(),
                run.errorCount(),
                describe(run.progress()));
    }

    private static void printWhole(WatchedRun run) {
        print(run.name() + ": " + run.state());
        if (run.started() == null) {
            print("  Its driver's report cannot be read.");
            return;
        }
        print("  started: " + run.started() + (run.drivers() > 1 ? ", and has had " + run.drivers() + " drivers" : ""));
        print(
                run.ended() == null
                        ? "  running for: " + time(run.seconds())
                        : "  ended: " + run.ended() + ", after " + time(run.seconds()));
        print("  progress: " + describe(run.progress()));
        print("  workers: %s asked for, %s working, %s idle, %s dead; %s worker-seconds"
                .formatted(run.workers(), run.working(), run.idle(), run.deaths(), Math.round(run.workerSeconds())));
        if (!run.calls().isEmpty()) {
            print("  calls under way, the oldest first:");
            run.calls().forEach(call -> print("    " + call.function(), call.worker(), time(call.seconds())));
        }
        int shown = run.errors().size();
        print("  errors: " + run.errorCount() + (run.errorCount() > shown ? ", of which " + shown + " are kept" : ""));
        run.errors().forEach(RunsCommand::printFailure);
    }

    private static void printFailure(WatchedRun.Failure failure) {
        print("  at %s, %s failed%s:"
                .formatted(
                        failure.at(),
                        failure.function().isEmpty() ? "the driver" : failure.function(),
                        failure.worker().isEmpty() ? "" : " on " + failure.worker()));
        failure.traceback().lines().forEach(line -> print("    | " + line));
        if (!failure.printed().isEmpty()) {
            print("    The last lines that it printed:");
            failure.printed().lines().forEach(line -> print("    | " + line));
        }
    }

    private static String describe(WatchedRun.Progress progress) {
        if (progress.phase() == null) {
            return progress.callsDone() + " of " + progress.calls() + " calls";
        }
        Double left = progress.secondsLeft();
        return "%s, %s of %s trees%s"
                .formatted(
                        progress.phase(),
                        progress.treesDone(),
                        progress.trees(),
                        left == null ? "" : ", about " + time(left) + " left");
    }

    private static String time(double seconds) {
        long whole = (long) seconds;
        if (whole < 120) {
            return String.format(Locale.ROOT, "%.1f s", seconds);
        }
        return whole < 3600
                ? whole / 60 + " min " + whole % 60 + " s"
                : whole / 3600 + " h " + whole / 60 % 60 + " min";
    }

    private static void print(Object... cells) {
        System.out.println(InspectionOptions.columns(cells));
    }
}
