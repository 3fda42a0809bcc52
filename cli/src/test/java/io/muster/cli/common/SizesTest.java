package io.muster.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.server.text.SizeText;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SizesTest {
    @ParameterizedTest
    @CsvSource({"1023,1023,1023 B", "512m,536870912,512.0 MiB", "1.5 GiB,1610612736,1.5 GiB", "2GB,2000000000,1.9 GiB"})
    void sizesAreReadAndWritten(String typed, long bytes, String shown) {
        assertThat(new Sizes().convert(typed)).isEqualTo(bytes);
        assertThat(SizeText.format(bytes)).isEqualTo(shown);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-1G", "1,5G", "lots", "5X"})
    void anythingElseIsRefused(String typed) {
        assertThatThrownBy(() -> new Sizes().convert(typed)).hasMessageContaining("is not a size");
    }
}
