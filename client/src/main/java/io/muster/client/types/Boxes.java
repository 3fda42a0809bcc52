package io.muster.client.types;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.NdArray;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The classes that encoding a value forgets, as an Integer's. Only what is declared as an Object needs them. Internal:
 * nodes keep them beside a stored field, in a byte for each of its numbers and arrays.
 */
public final class Boxes {
    private static final int PLAIN = 0;
    private static final int INTEGER = 1;
    private static final int SHORT = 2;
    private static final int BYTE = 3;
    private static final int FLOAT = 4;
    private static final int ND_ARRAY = 5;

    /** Added to the box of a NaN whose bits follow. */
    private static final int WITH_PAYLOAD = 8;

    private Boxes() {}

    /** Empty if the value is read back as it is. */
    public static byte[] of(@Nullable Object value) {
        return of(value, false);
    }

    /** The same, perhaps with the payloads of NaNs, which encoding forgets too. */
    public static byte[] of(@Nullable Object value, boolean keepsPayloads) {
        ByteWriter boxes = new ByteWriter();
        return note(value, keepsPayloads, boxes) ? boxes.toArray() : new byte[0];
    }

    /** The value that was read back, in its boxes again. */
    public static @Nullable Object put(@Nullable Object value, ByteReader boxes) {
        if (value instanceof List<?> items) {
            List<@Nullable Object> boxed = new ArrayList<>();
            items.forEach(item -> boxed.add(put(item, boxes)));
            return boxed;
        } else if (value instanceof Map<?, ?> map) {
            Map<Object, @Nullable Object> boxed = new TreeMap<>();
            inKeyOrder(map).forEach((key, item) -> boxed.put(key, put(item, boxes)));
            return boxed;
        } else if (value == null || !mayHaveBox(value)) {
            return value;
        }
        return switch (boxes.u8()) {
            case INTEGER -> (Object) ((Number) value).intValue();
            case SHORT -> (Object) ((Number) value).shortValue();
            case BYTE -> (Object) ((Number) value).byteValue();
            case FLOAT -> (Object) ((Number) value).floatValue();
            case ND_ARRAY -> NdArray.from(value);
            case PLAIN + WITH_PAYLOAD -> (Object) Double.longBitsToDouble(boxes.i64());
            case FLOAT + WITH_PAYLOAD -> (Object) (float) Double.longBitsToDouble(boxes.i64());
            default -> value;
        };
    }

    /** One number or array as it is read back. */
    static Object plain(Object value) {
        return switch (boxOf(value)) {
            case INTEGER, SHORT, BYTE -> (Object) ((Number) value).longValue();
            case FLOAT -> (Object) ((Number) value).doubleValue();
            case ND_ARRAY -> ((NdArray) value).elements();
            default -> value;
        };
    }

    /** The sign of a NaN that arithmetic makes differs among processors, and replicas must store the same. */
    private static boolean hasPayload(double number) {
        return Double.isNaN(number)
                && (Double.doubleToRawLongBits(number) & Long.MAX_VALUE) != Double.doubleToLongBits(Double.NaN);
    }

    private static boolean note(@Nullable Object value, boolean keepsPayloads, ByteWriter boxes) {
        boolean any = false;
        if (keepsPayloads && value instanceof Number number && hasPayload(number.doubleValue())) {
            boxes.u8(boxOf(value) + WITH_PAYLOAD).i64(Double.doubleToRawLongBits(number.doubleValue()));
            any = true;
        } else if (value != null && mayHaveBox(value)) {
            boxes.u8(boxOf(value));
            any = boxOf(value) != PLAIN;
        } else if (value instanceof List<?> || value instanceof Map<?, ?>) {
            for (Object item : value instanceof Map<?, ?> map ? inKeyOrder(map).values() : (List<?>) value) {
                any |= note(item, keepsPayloads, boxes);
            }
        }
        return any;
    }

    private static Map<?, ?> inKeyOrder(Map<?, ?> map) {
        return map instanceof SortedMap<?, ?> sorted && sorted.comparator() == null ? map : new TreeMap<>(map);
    }

    private static boolean mayHaveBox(Object value) {
        return value instanceof Number || NdArray.isArray(value);
    }

    private static int boxOf(Object value) {
        if (value instanceof Integer) {
            return INTEGER;
        } else if (value instanceof Short) {
            return SHORT;
        } else if (value instanceof Byte) {
            return BYTE;
        } else if (value instanceof Float) {
            return FLOAT;
        }
        boolean flat = value instanceof NdArray array
                && NdArray.isArray(array.elements())
                && NdArray.from(array.elements()).layout().equals(array.layout());
        return flat ? ND_ARRAY : PLAIN;
    }
}
