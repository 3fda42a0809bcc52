package io.muster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OperationTest {
    /** The Python client's tests have the same number. */
    @Test
    void aLabelCoversTheNamesAndAShortKey() {
        assertThat(labelOf("sums", 1)).isEqualTo(labelOf("sums", 2)).isEqualTo(0xC1C5CC58);
        assertThat(labelOf("a".repeat(127), 1)).isNotEqualTo(labelOf("b".repeat(127), 1));
        assertThat(labelOf("a".repeat(128), 1)).isEqualTo(labelOf("b".repeat(128), 1));
    }

    private static int labelOf(String key, long value) {
        ByteWriter out = Operation.begin(new ByteWriter(), "map", "stats", "merge");
        out.u8(Values.TEXT).text(key).u8(Values.LONG).signed(value);
        return Operation.labelOf(new ByteReader(out.toArray()));
    }
}
