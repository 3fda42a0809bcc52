package io.muster.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchedRunTest {
    private static final String REPORT = """
            {"started": 86400, "seconds": 60, "working": 1, "of_a_later_release": 1, "errors": [null, {}],
             "progress": {"seconds_left": 9}, "calls": [{"function": "grow", "worker": "ada", "seconds": 5}]}""";

    private static WatchedRun read(String state, String report) {
        return WatchedRun.of(new WatchedRun.Listed("night", 1, state, 2000), report.getBytes(UTF_8));
    }

    @Test
    void agesGoOnSinceTheLastReport() {
        WatchedRun run = read("running", REPORT);
        assertThat(run.seconds()).isEqualTo(62);
        assertThat(run.ended()).isNull();
        assertThat(run.calls()).containsExactly(new WatchedRun.Call("grow", "ada", 7));
        assertThat(run.errors()).containsExactly(new WatchedRun.Failure("", "", "", "", "", ""));
    }

    @Test
    void aCrashedRunEndsWithItsLastReportAndHasNothingUnderWay() {
        WatchedRun run = read("crashed", REPORT);
        assertThat(run.ended()).isEqualTo("1970-01-02T00:01:00Z");
        assertThat(run.calls()).isEmpty();
        assertThat(run.working()).isZero();
        assertThat(run.progress().secondsLeft()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "null", "[]", "{}", "{\"progress\": null}", "{\"progress\": {}, \"calls\": 3}", "<"})
    void aBadReportLeavesTheNameAndTheState(String report) {
        assertThat(read("failed", report))
                .extracting(WatchedRun::name, WatchedRun::state, WatchedRun::started)
                .containsExactly("night", "failed", null);
    }
}
