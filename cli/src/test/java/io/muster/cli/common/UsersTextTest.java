package io.muster.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class UsersTextTest {
    /** An escape, the one-character form of its usual sequel, an override and an isolate of direction, and a delete. */
    private static final String STEERING = "a\u001bb\u009bc\u202ed\u2067e\u007f";

    @Test
    void aColumnShowsNothingThatSteersATerminal() {
        assertThat(InspectionOptions.columns(STEERING, "größe\tשלום")).isEqualTo("a?b?c?d?e?\tgröße?שלום");
    }

    @Test
    void jsonEscapesItAndMeansTheSame() throws Exception {
        List<String> names = List.of(STEERING, "\\" + STEERING, "größe");
        String line = Json.line(names);
        assertThat(line).matches("[ -~öß]*").contains("größe");
        assertThat(Json.MAPPER.readValue(line, List.class)).isEqualTo(names);
    }
}
