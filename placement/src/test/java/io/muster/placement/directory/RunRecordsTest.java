package io.muster.placement.directory;

import static io.muster.placement.directory.SystemTypes.NAMESPACES;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.FakeCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RunRecordsTest {
    private static final long SILENCE = RunRecords.CRASHED_AFTER_MILLIS + 1000;

    private final FakeCluster cluster = new FakeCluster(3, 0, 1);

    @Test
    void silenceIsACrashUntilTheDriverIsHeardAgain() {
        Object night = begin("night");
        cluster.run(RunRecords.CRASHED_AFTER_MILLIS - 1000);
        assertThat(states()).containsExactly("night running");
        cluster.run(2000);
        assertThat(states()).containsExactly("night crashed");
        note("night", night, 1, "running", 2);
        assertThat(states()).containsExactly("night running");
    }

    @Test
    void aLateReportChangesNothingButTheNextDriversDoes() {
        Object night = begin("night");
        note("night", night, 1, "failed", 2);
        note("night", night, 1, "running", 3);
        assertThat(states()).containsExactly("night failed");
        note("night", night, 2, "running", 4);
        note("night", night, 1, "finished", 5);
        assertThat(states()).containsExactly("night running");
        assertThat((byte[]) cluster.call(NAMESPACES, "run-report", "night", night))
                .hasSize(4);
    }

    @Test
    void aDropCancelsOnlyARunThatIsUnderWayAndItsRecordStays() {
        begin("crashed");
        note("finished", begin("finished"), 1, "finished", 1);
        cluster.run(SILENCE);
        Object busy = begin("busy");
        List.of("crashed", "finished", "busy").forEach(name -> cluster.call(NAMESPACES, "drop", name));
        assertThat(note("busy", busy, 1, "failed", 2)).asString().startsWith("FAILED");
        begin("busy");
        assertThat(states()).containsExactly("busy running", "busy cancelled", "finished finished", "crashed crashed");
        assertThat((byte[]) cluster.call(NAMESPACES, "run-report", "busy", busy))
                .hasSize(1);
    }

    @Test
    void aNameReachesNoOtherNamespacesRecord() {
        Object theirs = begin("theirs");
        begin("own");
        assertThat(note("own", theirs, 2, "failed", 2)).asString().startsWith("FAILED");
        assertThat(cluster.call(NAMESPACES, "run-report", "own", theirs)).isNull();
        assertThat(note("theirs", theirs, 1, "<b>", 2)).asString().startsWith("BAD_ARGUMENT");
        assertThat(states()).containsExactly("own running", "theirs running");
    }

    @Test
    void theOldestRecordsMakeWay() {
        Object first = begin("first");
        assertThat(note("first", first, 1, "running", RunRecords.MOST_REPORT_BYTES + 1))
                .asString()
                .startsWith("TOO_LARGE");
        long fitting = RunRecords.MOST_BYTES / RunRecords.MOST_REPORT_BYTES;
        for (int i = 0; i <= fitting; i++) {
            note("run-" + i, begin("run-" + i), 1, "failed", RunRecords.MOST_REPORT_BYTES);
        }
        assertThat(states())
                .hasSizeBetween((int) fitting - 1, (int) fitting)
                .startsWith("run-" + fitting + " failed")
                .doesNotContain("first running", "run-0 failed");
    }

    @Test
    @ExpectedToFail(value = "all runs share one bound, and the oldest goes", withExceptions = AssertionError.class)
    void otherRunsLongErrorsDoNotPushOutARecordOfToday() {
        note("night", begin("night"), 1, "finished", 1);
        for (int i = 0; i <= RunRecords.MOST_BYTES / RunRecords.MOST_REPORT_BYTES; i++) {
            note("run-" + i, begin("run-" + i), 1, "failed", RunRecords.MOST_REPORT_BYTES);
        }
        assertThat(states()).contains("night finished");
    }

    @Test
    void recordsAreSavedWithTheDirectory() {
        Object night = begin("night");
        note("night", night, 3, "failed", 7);
        begin("day");
        cluster.directory().state = cluster.copyOfDirectory();
        note("night", night, 2, "running", 1);
        assertThat(states()).containsExactly("day running", "night failed");
        assertThat((byte[]) cluster.call(NAMESPACES, "run-report", "night", night))
                .hasSize(7);
    }

    private Object begin(String name) {
        Object generation = cluster.call(NAMESPACES, "create", name);
        note(name, generation, 1, "running", 1);
        return generation;
    }

    private Object note(String name, Object generation, long driver, String state, int bytes) {
        return cluster.call(NAMESPACES, "note-run", name, generation, driver, state, new byte[bytes]);
    }

    private List<String> states() {
        return ((List<?>) cluster.call(NAMESPACES, "runs"))
                .stream()
                        .map(row -> ((List<?>) row).get(0) + " " + ((List<?>) row).get(2))
                        .toList();
    }
}
