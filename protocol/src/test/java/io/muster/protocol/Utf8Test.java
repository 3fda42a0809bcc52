package io.muster.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

class Utf8Test {
    @Test
    void aJobThatIsNotUnicodeIsRefusedRatherThanTakenForAnother() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> TaskCalls.digestOf("seed=" + (char) 0xd800))
                .withMessageContaining("surrogate");
    }

    @Test
    void aCharacterMayStartAnywhereButMustBeWhole() {
        for (String before : List.of("x", "é".repeat(4090))) {
            for (int ascii = 0; ascii < 20; ascii++) {
                byte[] text = ("x".repeat(ascii) + before + "x".repeat(ascii) + "🌲").getBytes(UTF_8);
                assertThat(Utf8.isValid(text, 0, text.length)).isTrue();
                assertThat(Utf8.isValid(text, 0, text.length - 1)).isFalse();
                assertThat(Utf8.isValid(text, 0, text.length - 4)).isTrue();
                assertThat(Utf8.isValid(text, text.length - 3, 3)).isFalse();
                text[ascii] = (byte) 0xff;
                assertThat(Utf8.isValid(text, 0, text.length)).isFalse();
            }
        }
    }
}
