package io.muster.server.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.muster.protocol.Limits;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** The JSON of commands and of the status page. A record's {@code callsPerS} is written as {@code calls_per_s}. */
public final class JsonText {
    /** A tag doubles a value's depth. The parser's own limit of 1,000 is enough to overflow a node's stack. */
    private static final StreamReadConstraints DEPTH = StreamReadConstraints.builder()
            .maxNestingDepth(3 * Limits.MAX_NESTING)
            .build();

    public static final ObjectMapper MAPPER = JsonMapper.builder(
                    JsonFactory.builder().streamReadConstraints(DEPTH).build())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.USE_LONG_FOR_INTS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private JsonText() {}

    /** The value on one line. */
    public static String line(@Nullable Object value) {
        try {
            return MAPPER.writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
