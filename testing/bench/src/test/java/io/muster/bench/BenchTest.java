package io.muster.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.bench.FakeStore.Fault;
import io.muster.bench.measure.Report;
import io.muster.bench.options.BenchOptions;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class BenchTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            1, round --bytes 64
            1, round --connections 2
            3, round
            2, round --spread 20
            1, tasks
            2, tasks
            1, allreduce --spread 20
            1, round --bytes 256 --values double --objects 3 --beside 2000
            2, round --bytes 64 --values double --beside 2000
            1, mix --objects 50 --rate 5000 --parked 10 --bulk 1
            3, mix --objects 50 --rate 0 --parked 10
            1, allreduce --bytes 64 --beside 2000
            2, allreduce --bytes 64 --values double
            1, hot
            3, hot --rate 3000
            1, spread --objects 1000
            2, spread --objects 1000 --connections 2
            2, spread --objects 1000 --even
            1, mix --objects 50 --rate 5000 --parked 10 --record
            3, mix --objects 50 --rate 0 --parked 10 --record
            1, barrier
            2, barrier
            1, churn
            2, churn
            """)
    void aCorrectStorePasses(int parts, String command) {
        try (FakeStore store = new FakeStore(Fault.NONE, "", 0)) {
            List<Report> reports = runFleet(store, parts, command);

            assertThat(reports).allSatisfy(report -> {
                assertThat(report.problems()).isEmpty();
                assertThat(report.figures()).containsEntry("failed", 0L).containsEntry("violations", 0L);
                assertThat(report.figures()).isEqualTo(reports.getFirst().figures());
                assertThat((Double) report.figures().get("max_ms")).isPositive();
            });
        }
    }

    @Test
    void aSpreadRoundLastsUntilItsLastWorkerIsDue() {
        try (FakeStore store = new FakeStore(Fault.NONE, "", 0)) {
            Report report = runFleet(store, 1, "round --spread 40").getFirst();

            assertThat((Double) report.figures().get("round_p50_ms")).isGreaterThan(20);
            assertThat(report.figures()).containsKeys("release_p50_ms", "log_bytes_per_round");
        }
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            1, hot,                        DOUBLED,     c,        3, adds
            1, hot,                        LOST,        c,        3, twice
            1, hot,                        REPEATED,    c,        3, twice
            1, hot,                        STALE,       c,        0, earlier answers require
            2, hot,                        DOUBLED,     c,        3, were sent
            2, hot,                        REPEATED,    c,        3, do not add up
            1, spread --objects 1000,      DOUBLED,     c,        3, adds
            2, spread --objects 1000,      LOST,        c,        3, were sent
            1, mix --objects 50 --rate 0,  DOUBLED,     m,        3, were sent
            1, mix --objects 50 --rate 0,  LOST,        m,        3, earlier answers require
            1, mix --objects 50 --rate 0,  ALTERED,     m,        3, not the sum
            2, mix --objects 50 --rate 0,  ALTERED,     m,        3, do not add up
            1, mix --objects 50 --rate 0 --workers 1, STALE, m,   0, earlier answers require
            1, mix --objects 50 --rate 0 --workers 1, STALE, c,   0, earlier answers require
            1, hot --parked 3,             EARLY,       parked,   0, before the last one
            1, hot --parked 3,             WRONG_ROUND, parked,   0, released in round 1
            2, hot --record,               REPEATED,    c,        3, handed out twice:
            2, hot --record,               DOUBLED,     c,        3, no counter value is skipped
            2, mix --objects 50 --rate 0 --record, ALTERED, m,    3, a total holds every
            2, hot --parked 3 --record,    EARLY,       parked,   0, until all parties have arrived
            1, hot --bulk 1,               ALTERED,     bulk,     0, not the sum
            1, round,                      DOUBLED,     indices,  3, outside its round
            1, round,                      REPEATED,    indices,  3, twice
            1, round --objects 1,          DOUBLED,     stats,    3, after round 0
            2, round --objects 1,          LOST,        stats,    3, after round 0
            1, round --objects 1 --bytes 64 --values double, ALTERED, stats, 3, after round 0
            1, round --objects 1 --bytes 64 --values double, LOST, stats, 3, after round 0
            1, round --beside 2000,        DOUBLED,     beside,   3, adds
            1, round --objects 1,          STALE,       stats,    0, after round 0
            1, round --objects 2 --workers 60, LOST,    stats1,   0, stats1 is not the sum
            1, round,                      WRONG_ROUND, step,     3, with round 1
            1, tasks --objects 1,          DOUBLED,     stats,    3, after round 0
            1, allreduce,                  DOUBLED,     total,    3, total of round 0
            1, allreduce --values double,  LOST,        total,    3, total of round 0
            1, barrier,                    WRONG_ROUND, step,     3, with round 1
            1, churn,                      DOUBLED,     c,        3, adds
            1, churn,                      LOST,        c,        3, violation
            1, churn,                      DOUBLED,     vanished, 0, vanished client
            """)
    void aPlantedFaultIsFound(int parts, String command, Fault fault, String prefix, int skip, String complaint) {
        try (FakeStore store = new FakeStore(fault, prefix, skip)) {
            Report report = runFleet(store, parts, command).getLast();

            assertThat(store.struck).isTrue();
            assertThat(report.passed()).isFalse();
            assertThat((Long) report.figures().get("violations")).isPositive();
            assertThat(report.problems()).anyMatch(problem -> problem.contains(complaint));
        }
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            1, hot,                        UNKNOWN_APPLIED, c
            1, hot --rate 5000,            UNKNOWN_DROPPED, c
            2, spread --objects 1000,      UNKNOWN_APPLIED, c
            1, mix --objects 50 --rate 0,  UNKNOWN_APPLIED, m
            2, mix --objects 50 --rate 0,  UNKNOWN_DROPPED, m
            2, mix --objects 50 --rate 0 --record, UNKNOWN_APPLIED, m
            2, hot --record,               UNKNOWN_DROPPED, c
            1, round,                      UNKNOWN_APPLIED, stats
            1, churn,                      UNKNOWN_DROPPED, c
            """)
    void anUnknownOutcomeIsAFailedCallAndNoViolation(int parts, String command, Fault fault, String prefix) {
        try (FakeStore store = new FakeStore(fault, prefix, 3)) {
            Report report = runFleet(store, parts, command).getLast();

            assertThat(report.passed()).isFalse();
            assertThat(report.figures()).containsEntry("failed", 1L).containsEntry("violations", 0L);
        }
    }

    @ParameterizedTest
    @CsvSource({"barrier", "round"})
    void aBarrierThatOpensEarlyIsFound(String command) {
        try (FakeStore store = new FakeStore(Fault.EARLY, "step", 0)) {
            Report report = runFleet(store, 1, command).getFirst();

            assertThat((Long) report.figures().get("violations")).isPositive();
        }
    }

    @Test
    void workersCheckpointEveryTwentyRounds() {
        try (FakeStore store = new FakeStore(Fault.NONE, "", 0)) {
            Report report = runFleet(store, 1, "round --seconds 0.5").getFirst();

            assertThat(store.checkpoints.longValue()).isEqualTo((store.roundsOf("step") - 1) / 20 * 6);
            assertThat((Long) report.figures().get("rounds")).isPositive();
        }
    }

    @Test
    void partsThatWereStartedDifferentlyAreRefused() {
        try (FakeStore store = new FakeStore(Fault.NONE, "", 0)) {
            assertThatThrownBy(
                            () -> runAll(store, List.of("hot --run r --part 0/2", "hot --run r --part 1/2 --rate 5")))
                    .hasMessageContaining("but another runs");
        }
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            hot --workers 0,        --workers must be from 1
            round --bytes 12,       multiple of 8
            round --bytes 99999999, --bytes must be from 8 to 16777216
            barrier --rate 5,       --rate applies only to
            hot --part 2/2 --run r, I must be below N
            hot --part 0/2,         needs --run
            hot --part one,         must look like 0/4
            hot --seconds NaN,      --seconds must be above 0
            """)
    void badOptionsAreNamed(String command, String complaint) {
        assertThatThrownBy(() -> options(command)).hasMessageContaining(complaint);
    }

    private static List<Report> runFleet(FakeStore store, int parts, String command) {
        return runAll(
                store,
                IntStream.range(0, parts)
                        .mapToObj(part -> command + " --run test --part " + part + "/" + parts)
                        .toList());
    }

    private static List<Report> runAll(FakeStore store, List<String> commands) {
        return commands.stream()
                .gather(Gatherers.mapConcurrent(commands.size(), command -> run(store, command)))
                .toList();
    }

    private static Report run(FakeStore store, String command) {
        try {
            return Bench.run(store, options(command), new PrintWriter(Writer.nullWriter()));
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private static BenchOptions options(String command) {
        BenchOptions options = new BenchOptions();
        new CommandLine(options)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setOverwrittenOptionsAllowed(true)
                .parseArgs(("--workers 6 --warmup 0 --seconds 0.1 " + command).split(" +"));
        options.validate();
        return options;
    }
}
