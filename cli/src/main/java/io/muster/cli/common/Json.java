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

    /** The value on one line. */
    public static String line(@Nullable Object value) {
        return JsonText.line(value);
    }
}
