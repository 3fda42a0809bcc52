package io.muster.node.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkPaceTest {
    private static final int MEGABYTE = 1_000_000;

    /** A primary that could log a megabyte in each millisecond does so for ten seconds. */
    @ParameterizedTest
    @CsvSource({"0, 1000", "1, 500", "5, 100", "1000, 40"})
    void bulkSlowsAsMoreSmallCallsComeButNeverStops(int callsPerMilli, int megabytesPerSecond) {
        BulkPace pace = new BulkPace();
        int logged = 0;
        for (long now = 0; now < 11_000; now++) {
            pace.onSmallCalls(callsPerMilli, now);
            if (pace.allowsMore(now)) {
                pace.onLogged(MEGABYTE, now);
                logged += now >= 1000 ? 1 : 0;
            }
        }
        assertThat(Math.round(logged / 10f)).isEqualTo(megabytesPerSecond);
    }
}
