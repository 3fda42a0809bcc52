package io.muster.server.monitor;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import io.muster.client.Muster;
import io.muster.placement.directory.SystemTypes;
import io.muster.server.text.JsonText;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A Python run, as the command line and the page show it. {@code docs/watching.md} describes the fields.
 *
 * @param started null if the driver's report cannot be read
 */
public record WatchedRun(
        String name,
        String state,
        @Nullable String started,
        @Nullable String ended,
        double seconds,
        long drivers,
        long workers,
        long working,
        long idle,
        long deaths,
        double workerSeconds,
        Progress progress,
        List<Call> calls,
        long errorCount,
        List<Failure> errors) {
    private static final ObjectReader REPORTS =
            JsonText.MAPPER.readerFor(Report.class).without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    /** The phase is null if the run has begun no fit. */
    public record Progress(
            long calls,
            long callsDone,
            @Nullable String phase,
            long trees,
            long treesDone,
            @Nullable Double secondsLeft) {}

    public record Call(
            @JsonSetter(nulls = Nulls.AS_EMPTY) String function,
            @JsonSetter(nulls = Nulls.AS_EMPTY) String worker,
            double seconds) {}

    /** The function is empty if the driver itself has failed. */
    public record Failure(
            @JsonSetter(nulls = Nulls.AS_EMPTY) String function,
            @JsonSetter(nulls = Nulls.AS_EMPTY) String worker,
            @JsonSetter(nulls = Nulls.AS_EMPTY) String at,
            @JsonSetter(nulls = Nulls.AS_EMPTY) String error,
            @JsonSetter(nulls = Nulls.AS_EMPTY) String traceback,
            @JsonSetter(nulls = Nulls.AS_EMPTY) String printed) {}

    /** As a driver writes it. Its times are seconds since 1970. */
    record Report(
            double started,
            double seconds,
            long drivers,
            long workers,
            long working,
            long idle,
            long deaths,
            double workerSeconds,
            @JsonSetter(nulls = Nulls.FAIL) Progress progress,

            @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.SKIP)
            List<Call> calls,

            long errorCount,

            @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.SKIP)
            List<Failure> errors) {}

    /** What the directory knows of a run without looking into its report. */
    public record Listed(String name, long generation, String state, long silentMillis) {
        boolean isRunning() {
            return state.equals("running");
        }
    }

    /** Those under way come first, and then those that ended last. Only a logged call brings the directory's clock up to date. */
    public static CompletableFuture<List<Listed>> list(Muster muster) {
        return muster.callAsync(SystemTypes.NAMESPACES, SystemTypes.NAMESPACES_OBJECT, SystemTypes.RUNS)
                .thenApply(rows -> ((List<?>) Objects.requireNonNull(rows))
                        .stream()
                                .map(row -> listed((List<?>) row))
                                .sorted(Comparator.comparingLong(run -> run.isRunning() ? -1 : run.silentMillis))
                                .toList());
    }

    public static CompletableFuture<WatchedRun> ask(Muster muster, Listed run) {
        return muster.readAsync(
                        SystemTypes.NAMESPACES,
                        SystemTypes.NAMESPACES_OBJECT,
                        SystemTypes.RUN_REPORT,
                        run.name,
                        run.generation)
                .thenApply(report -> of(run, report instanceof byte[] bytes ? bytes : new byte[0]));
    }

    /** One run's bad report must not hide the others. */
    static WatchedRun of(Listed run, byte[] report) {
        try {
            Report read = REPORTS.readValue(report);
            return read == null ? unknown(run) : of(run, read);
        } catch (IOException e) {
            return unknown(run);
        }
    }

    private static WatchedRun of(Listed run, Report report) {
        boolean isRunning = run.isRunning();
        double since = isRunning ? run.silentMillis / 1e3 : 0;
        Progress last = report.progress;
        return new WatchedRun(
                run.name,
                run.state,
                date(report.started),
                isRunning ? null : date(report.started + report.seconds),
                report.seconds + since,
                report.drivers,
                report.workers,
                isRunning ? report.working : 0,
                isRunning ? report.idle : 0,
                report.deaths,
                report.workerSeconds,
                isRunning
                        ? last
                        : new Progress(last.calls, last.callsDone, last.phase, last.trees, last.treesDone, null),
                report.calls.stream()
                        .filter(_ -> isRunning)
                        .map(call -> new Call(call.function, call.worker, call.seconds + since))
                        .toList(),
                report.errorCount,
                report.errors);
    }

    private static WatchedRun unknown(Listed run) {
        Progress none = new Progress(0, 0, null, 0, 0, null);
        return new WatchedRun(run.name, run.state, null, null, 0, 0, 0, 0, 0, 0, 0, none, List.of(), 0, List.of());
    }

    private static Listed listed(List<?> row) {
        return new Listed((String) row.get(0), (Long) row.get(1), (String) row.get(2), (Long) row.get(3));
    }

    private static String date(double seconds) {
        return Instant.ofEpochSecond((long) (seconds * 1000) / 1000).toString();
    }
}
