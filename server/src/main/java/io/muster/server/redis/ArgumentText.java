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
import java.util.Set;

/** Encodes a typed argument. Parsed, it can take fifty times its length, so the heap that this may use is limited. */
final class ArgumentText {
    private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 4;
    private static final long SMALL_HEAP_BYTES = 1 << 20;
    private static final Set<String> WAYS_TO_SAY_SUM = Set.of("sum", "\"sum\"", "null");

    /** Relays take turns at large arguments, so that the limit holds for the whole node. */
    private static final Object LARGE = new Object();

    private ArgumentText() {}

    /** A sum's arrays are written as the clients write them, so that small integers count as 64-bit ones. */
    static ArrayForm formFor(String type, String method, List<byte[]> arguments) {
        int place = Operation.placeOfOp(type, method);
        if (place < 0) {
            return ArrayForm.WHOLE;
        }
        String op = place < arguments.size() ? Scalars.text(arguments.get(place)) : null;
        return op == null || WAYS_TO_SAY_SUM.contains(op) ? ArrayForm.PACKED_FOR_SUM : ArrayForm.WHOLE;
    }

    static void write(ByteWriter out, String type, String method, int index, String text, ArrayForm form) {
        long heapBytes = ValueText.heapBytesToParse(text);
        if (heapBytes > MAX_HEAP_BYTES) {
            throw new RedisError(Status.TOO_LARGE + " an argument has too many items for this node's heap: reading it"
                    + " would take " + (heapBytes >> 20) + " MiB, and the limit is " + (MAX_HEAP_BYTES >> 20));
        }
        Runnable encode = () -> Values.write(out, ValueText.parseArgument(type, method, index, text), form);
        if (heapBytes <= SMALL_HEAP_BYTES) {
            encode.run();
        } else {
            synchronized (LARGE) {
                encode.run();
            }
        }
    }
}
