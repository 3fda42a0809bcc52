package io.muster.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DurationsTest {
    @ParameterizedTest
    @CsvSource({"250ms,PT0.25S", "5s,PT5S", "1.5,PT1.5S", "10m,PT10M", "2d,PT48H"})
    void durationsHaveUnits(String text, Duration expected) {
        assertThat(Durations.parse(text)).isEqualTo(expected);
    }
}
