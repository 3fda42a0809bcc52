package io.muster.server.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CallTextTest {
    @Test
    void aWordInJsonMayHoldSpaces() {
        assertThat(CallText.parse(" map \"my map\" set\t\"a \\\" b\"  {\"c d\": [\"]\", 1]} 7 "))
                .isEqualTo(new CallText(
                        "map", "my map", "set", List.of("a \" b", Map.of("c d", List.of("]", 1L)), 7L)));
        assertThat(CallText.parse("map m set \"a b\"").arguments()).containsExactly("a b");
    }

    @Test
    void aNameOrKeyThatOnlyBeginsLikeJsonIsText() {
        assertThat(CallText.parse("map {tag}m set [0,5) null"))
                .returns("{tag}m", CallText::name)
                .extracting(CallText::arguments)
                .hasToString("[[0,5), null]");
    }

    @Test
    void anOpenQuoteAndOtherOutputAreRefused() {
        assertThatIllegalArgumentException().isThrownBy(() -> CallText.parse("map m set \"a b"));
        assertThatIllegalArgumentException().isThrownBy(() -> CallText.parse("hello world"));
    }
}
