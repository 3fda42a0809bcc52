package io.muster.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LimitedTokensTest {
    private static final String FIRST = Tokens.generate();
    private static final String SECOND = Tokens.generate();

    @TempDir
    Path folder;

    @Test
    void aFileAsPeopleSaveItGivesItsQuotas() throws Exception {
        Path file = Files.writeString(
                folder.resolve(LimitedTokens.FILE),
                "\uFEFF# Teams\r\n" + FIRST + "\ttenant  vision-  2 GiB # for now\r\n\r\n" + SECOND
                        + " tenant speech. unlimited");

        LimitedTokens tokens = LimitedTokens.read(file, null);

        assertThat(tokens.all()).containsExactly(FIRST, SECOND);
        assertThat(tokens.quotasByPrefix()).isEqualTo(Map.of("vision-", 2L << 30));
    }

    @ParameterizedTest
    @CsvSource({
        "'', must be",
        "tenant speech-, must be",
        "operator, must be",
        "tenant a/b 1GiB, needs a prefix",
        "tenant speech- 8, needs a quota",
        "tenant speech- plenty, needs a quota",
        "tenant vision- 2GiB, a second quota",
        "tenant vision-b- 1GiB, would share namespaces",
        "tenant v 1GiB, would share namespaces"
    })
    void aWrongLineIsNamedWithoutItsToken(String terms, String cause) {
        assertThatThrownBy(() -> LimitedTokens.parse(FIRST + " tenant vision- 1GiB\n" + SECOND + " " + terms + "\n"))
                .hasMessageContainingAll("line 2 of limited.tokens", cause)
                .hasMessageNotContaining(SECOND);
    }

    @Test
    void aLineThatIsStillBeingWrittenIsNotTakenUp() throws Exception {
        Path file = folder.resolve(LimitedTokens.FILE);
        LimitedTokens none = LimitedTokens.read(file, null);
        Files.writeString(file, FIRST + " tenant vision- 2000000");

        assertThat(none.all()).isEmpty();
        assertThatThrownBy(() -> LimitedTokens.read(file, none)).hasMessageContaining("half written");
    }
}
