package io.muster.server.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.muster.protocol.Limits;
import io.muster.protocol.NdArray;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.Values;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValueTextTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    -7                  | Long
                    0.5                 | Double
                    1,-2,3              | long[]
                    1.0,2.5             | double[]
                    bool:true,false     | boolean[]
                    int32:              | int[]
                    float32:0.1,NaN     | float[]
                    int64:2x2:1,2,3,4   | NdArray
                    float64::0.5        | NdArray
                    [{"$array":"float32","shape":[1,2],"elements":[0.1,"-Infinity"]},"a"] | ListN
                    true                | Boolean
                    root                | String
                    "7"                 | String
                    "7,8"               | String
                    "null"              | String
                    nullable            | String
                    "[x"                | String
                    "base64:AAEC"       | String
                    "int32:5"           | String
                    "--json"            | String
                    [7]                 | long[]
                    [0.5]               | double[]
                    a,b                 | String
                    1,x                 | String
                    5,                  | String
                    1,2,,               | String
                    -0.0                | Double
                    -Infinity           | Double
                    [{"$bytes":"YWI="},"YWI=",{"$double":"NaN"},"NaN",{"$sparse":"5:1=2.0"}] | ListN
                    {"$map":{"$bytes":"a"}} | LinkedHashMap
                    base64:AAEC         | byte[]
                    sparse:9:1=5,7=-2   | SparseLongs
                    sparse:9:1=0.5      | SparseDoubles
                    sparse:9            | SparseLongs
                    {"a":[1,2],"b":"c"} | LinkedHashMap
                    """)
    void aValueIsPrintedAsItIsTyped(String text, String type) {
        Object value = ValueText.parseArgument("map", "merge", 1, text);
        assertThat(value.getClass().getSimpleName()).isEqualTo(type);
        assertThat(ValueText.format(value)).isEqualTo(text);
    }

    @Test
    void jsonThatCouldOverflowTheStackIsRefusedAndTheDeepestValueIsNot() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ValueText.parse("[".repeat(999) + "]".repeat(999)))
                .withMessageContaining("nesting depth");
        int most = Limits.MAX_NESTING + 1;
        assertThat(ValueText.parse("{\"$list\":[".repeat(most) + "]}".repeat(most)))
                .isNotNull();
    }

    @Test
    void whatIsPrintedCanBeComparedWith() {
        List<Object> values = List.of(
                "",
                "\"",
                "float32:1",
                Map.of("depths", List.of(4L, 8L), "none", new long[0]),
                List.of((1L << 53) + 1, 0.5, Double.NaN),
                Map.of("$list", List.of()),
                new long[0],
                new double[0],
                new double[] {Double.NaN},
                new float[] {1, 2});
        for (Object value : values) {
            Object read = ValueText.parseArgument("map", "compare-and-set", 1, ValueText.format(value));
            assertThat(Values.result(read)).isEqualTo(Values.result(value));
        }
    }

    @Test
    void onlyAStoredListOfNumbersIsToldFromAVector() {
        assertThat(ValueText.formatResult("value", "get", List.of(4L, 8L))).isEqualTo("{\"$list\":[4,8]}");
        assertThat(ValueText.formatResult("queue", "receive", List.of(4L, 8L))).isEqualTo("[4,8]");
        assertThat(ValueText.formatResult("allreduce", "allgather", List.of(4L, 8L)))
                .isEqualTo("[4,8]");
    }

    @Test
    void anEmptySparseVectorOfDoublesIsReadBackAsOne() {
        assertThat(ValueText.parse(ValueText.format(new SparseDoubles(5, new int[0], new double[0]))))
                .isInstanceOf(SparseDoubles.class);
    }

    @Test
    void anArraysShortFormIsTextWhereTextCouldBeMeant() {
        assertThat(ValueText.parseArgument("value", "set", 0, "int32:5")).isEqualTo("int32:5");
        assertThat(ValueText.parseArgument("map", "put", 1, "bool:maybe")).isEqualTo("bool:maybe");
    }

    @Test
    void onlyWhatIsParsedIntoObjectsCountsAsHeavy() {
        assertThat(ValueText.heapBytesToParse("[" + "{\"a\":1},".repeat(1_000_000) + "1]"))
                .isGreaterThan(400L << 20);
        assertThat(ValueText.heapBytesToParse("1,".repeat(8_000_000))).isLessThan(64L << 20);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ValueText.parse("1,".repeat(Limits.MAX_VECTOR_LENGTH) + "1"))
                .withMessageContaining("at most");
    }

    @Test
    void jsonKeepsAVectorThatIsNotFinite() {
        double[] vector = {1, Double.POSITIVE_INFINITY};
        assertThat(ValueText.parse(JsonText.line(ValueText.toJson(vector)))).isEqualTo(NdArray.from(vector));
    }

    @ParameterizedTest
    @ValueSource(strings = {"page", "keys"})
    void nullBeginsAListOfKeysAndInQuotesIsAKey(String method) {
        assertThat(ValueText.parseArgument("map", method, 0, "null")).isNull();
        assertThat(ValueText.parseArgument("map", method, 0, "\"null\"")).isEqualTo("null");
        assertThat(ValueText.parseArgument("map", method, 0, "7")).isEqualTo("7");
    }

    @Test
    void jsonGivesWhatTheBareFormsCannot() {
        assertThat(ValueText.parse("\"7\"")).isEqualTo("7");
        assertThat(ValueText.parse("[7]")).isEqualTo(new long[] {7});
        assertThat(ValueText.parse("null")).isNull();
        assertThat(((Map<?, ?>) ValueText.parse("{\"a\": [1, 2.5]}")).get("a")).isEqualTo(new double[] {1, 2.5});
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "9223372036854775808",
                "1,9223372036854775808",
                "12e4567",
                "1e-999",
                "1,1e999",
                "[1e999]",
                "{\"a\":-0.1e-999}",
                "sparse:3:1=1e999",
                "{\"$bytes\":7}",
                "{\"a\":",
                "[1] 2",
                "base64:!",
                "sparse:2:5=1",
                "int32:2147483648",
                "int32:0.5",
                "bool:2",
                "float32:1e39",
                "float32:1f",
                "int64:2x2:1",
                "{\"$array\":\"uint64\",\"shape\":[],\"elements\":[1]}"
            })
    void aBrokenFormIsRefusedInsteadOfBeingTakenForText(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> ValueText.parseArgument("map", "merge", 1, text));
    }
}
