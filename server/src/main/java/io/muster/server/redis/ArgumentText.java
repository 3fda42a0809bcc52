package io.muster.server.redis;

import io.muster.ext.redis.RedisError;
import io.muster.ext.redis.Scalars;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.ValueWriter.ArrayForm;
import io.muster.protocol.Values;
import io.muster.server.text.ValueText;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes a typed argument. Parsed, it can take fifty times its length, so the heap that this may use is limited. */
final class ArgumentText {
    private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 4;
    private static final long SMALL_HEAP_BYTES = 1 << 20;

    /** Relays take turns at large arguments, so that the limit holds for the whole node. */
    private static final Object LARGE = new Object();

    private ArgumentText() {}

    /** Writes the bytes that a client would, since only those make it the same call. */
    static void writeAll(ByteWriter out, String type, String method, List<byte[]> words) {
        ArrayForm form = Operation.arrayFormFor(
                type, method, place -> place >= words.size() || parse(type, method, place, words, Operation::meansSum));
        for (int place = 0; place < words.size(); place++) {
            parse(type, method, place, words, value -> {
                Values.write(out, value, form);
                return out;
            });
        }
    }

    /** The value must not outlive its use. */
    private static <T> T parse(
            String type, String method, int place, List<byte[]> words, Function<@Nullable Object, T> use) {
        String text = Scalars.text(words.get(place));
        if (text == null) {
            return use.apply(words.get(place));
        }
        long heapBytes = ValueText.heapBytesToParse(text);
        if (heapBytes > MAX_HEAP_BYTES) {
            throw new RedisError(Status.TOO_LARGE + " an argument has too many items for this node's heap: reading it"
                    + " would take " + (heapBytes >> 20) + " MiB, and the limit is " + (MAX_HEAP_BYTES >> 20));
        }
        if (heapBytes <= SMALL_HEAP_BYTES) {
            return use.apply(ValueText.parseArgument(type, method, place, text));
        }
        synchronized (LARGE) {
            return use.apply(ValueText.parseArgument(type, method, place, text));
        }
    }
}
