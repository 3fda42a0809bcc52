package io.muster.cli.common;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.muster.server.text.JsonText;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The JSON that commands print and read. */
public final class Json {
    public static final ObjectMapper MAPPER = JsonText.MAPPER;

    private Json() {}

    public static <T> T read(Path file, Class<T> type) throws IOException {
        return MAPPER.readValue(file.toFile(), type);
    }

    /** The value on one line. JSON itself escapes only some of the characters that can steer a terminal. */
    public static String line(@Nullable Object value) {
        return InspectionOptions.STEERS_TERMINAL
                .matcher(JsonText.line(value))
                .replaceAll(found -> "\\\\u%04X".formatted((int) found.group().charAt(0)));
    }
}
