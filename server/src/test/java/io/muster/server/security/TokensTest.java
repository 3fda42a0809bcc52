package io.muster.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokensTest {
    private static final String LIVE = Tokens.generate();
    private static final String RETIRED = Tokens.generate();

    @TempDir
    Path folder;

    @Test
    void noPartOfACommentIsAToken() throws Exception {
        for (String comment : List.of(
                "# the workers of the night run", "#" + RETIRED, "  # " + RETIRED, "//" + RETIRED, "; " + RETIRED)) {
            Tokens tokens = read("\uFEFF" + comment + "\r\n\r\n" + LIVE + " " + comment + "\r\n");
            assertThat(tokens.first()).isEqualTo(LIVE);
            assertThat(List.of(comment, comment.strip(), RETIRED, LIVE + " " + comment, ""))
                    .noneMatch(tokens.all()::contains);
        }
    }

    @Test
    void aLineThatIsNeitherIsRefusedWithoutBeingQuoted() {
        for (String line : List.of(
                "tokens for the night run",
                "--------------------",
                "====================",
                "[workers-of-the-night-run]",
                "<paste-the-token-here>",
                "${WORKER_TOKEN_FROM_VAULT}",
                "--" + RETIRED,
                RETIRED + " ada",
                "short")) {
            assertThatThrownBy(() -> read(LIVE + "\n" + line + "\n"))
                    .hasMessageContaining("line 2 of worker.tokens")
                    .hasMessageNotContaining(line);
        }
    }

    @Test
    void base64TokensAreAccepted() throws Exception {
        List<String> tokens = List.of("+4Jx/0vQm9Zk3T1s8uYw2A==", "_-Jx-0vQm9Zk3T1s8uYw2A", "a//x/0vQm9Zk3T1s8uYw2A==");
        assertThat(tokens).allMatch(read(String.join("\n", tokens)).all()::contains);
    }

    @Test
    void aFileOfCommentsIsRefused() {
        assertThatThrownBy(() -> read("# nobody may connect for now\n")).hasMessageContaining("must hold tokens");
    }

    private Tokens read(String text) throws IOException, GeneralSecurityException {
        return Tokens.read(Files.writeString(folder.resolve(Tokens.WORKERS_FILE), text));
    }
}
