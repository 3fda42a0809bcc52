package io.muster.server.redis;

import io.muster.ext.redis.RedisError;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.server.text.ValueText;

/** Encodes a typed argument. Parsed, it can take fifty times its length, so the heap that this may use is limited. */
final class ArgumentText {
    private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 4;
    private static final long SMALL_HEAP_BYTES = 1 << 20;

    /** Relays take turns at large arguments, so that the limit holds for the whole node. */
    private static final Object LARGE = new Object();

    private ArgumentText() {}

    static void write(ByteWriter out, String type, String method, int index, String text) {
        long heapBytes = ValueText.heapBytesToParse(text);
        if (heapBytes > MAX_HEAP_BYTES) {
            throw new RedisError(Status.TOO_LARGE + " an argument has too many items for this node's heap: reading it"
                    + " would take " + (heapBytes >> 20) + " MiB, and the limit is " + (MAX_HEAP_BYTES >> 20));
        }
        Runnable encode = () -> Values.write(out, ValueText.parseArgument(type, method, index, text));
        if (heapBytes <= SMALL_HEAP_BYTES) {
            encode.run();
        } else {
            synchronized (LARGE) {
                encode.run();
            }
        }
    }
}
