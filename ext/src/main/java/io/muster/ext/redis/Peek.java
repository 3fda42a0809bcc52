package io.muster.ext.redis;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Values;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link RedisScript} that only reads, when it is called by this method and outside the log.
 *
 * @param version is the same in two peeks only if the script's keys did not change in between
 */
public record Peek(long version, byte[] reply) {
    public static final String METHOD = "peek";

    /** Many are sent at once, and twice. A longer one is given as null. */
    private static final int MOST_BYTES = 4 << 10;

    public static byte[] result(long version, byte[] scriptsResult) {
        if (scriptsResult.length > MOST_BYTES) {
            return Values.result(null);
        }
        Object parts = Values.in(scriptsResult);
        return Values.result(List.of(version, ((List<?>) Objects.requireNonNull(parts)).get(1)));
    }

    public static @Nullable Peek read(ByteReader value) {
        return Values.read(value) instanceof List<?> parts
                ? new Peek((Long) parts.get(0), (byte[]) parts.get(1))
                : null;
    }
}
