package io.muster.ext.redis;

import io.muster.objects.core.LiveObject;
import io.muster.objects.map.LiveMap;
import io.muster.objects.simple.LiveValue;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Key;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.Layout;
import io.muster.protocol.Values;
import org.jspecify.annotations.Nullable;

/** The most that stored values take in a reply. It copies no long value, and is the same on every replica. */
final class ReplySizes {
    /** What the protocol puts round a string. */
    static final long FRAMING_BYTES = 16;

    /** A counter, or nothing. */
    private static final long SHORT_BYTES = 20 + FRAMING_BYTES;

    private ReplySizes() {}

    static long ofString(@Nullable LiveObject object) {
        return object instanceof LiveValue value ? of(value.stored()) : SHORT_BYTES;
    }

    static long ofField(@Nullable LiveObject object, byte[] field) {
        Object stored = object instanceof LiveMap map ? map.stored(new Key(field, 0, field.length)) : null;
        return stored == null ? SHORT_BYTES : of(stored);
    }

    /** Of a hash's fields, its values or both. It stops counting once it has passed {@code most}. */
    static long ofHash(@Nullable LiveObject object, boolean fields, boolean values, long most) {
        long[] bytes = {FRAMING_BYTES};
        if (object instanceof LiveMap map) {
            map.forEachStored((field, stored) -> {
                bytes[0] += (fields ? field.length() + FRAMING_BYTES : 0) + (values ? of(stored) : 0);
                return bytes[0] <= most;
            });
        }
        return bytes[0];
    }

    /** What is no string or number is never shown. */
    private static long of(Object stored) {
        Layout layout = StoredValues.layoutOf(stored);
        if (layout == null) {
            int tag = StoredValues.tagOf(stored);
            return FRAMING_BYTES + (tag == Values.TEXT || tag == Values.BYTES ? StoredValues.resultLength(stored) : 0);
        }
        return FRAMING_BYTES
                + (layout.isScalar()
                        ? Scalars.lengthOf(Values.read(CommonResults.valueOf(StoredValues.result(stored))))
                        : 0);
    }
}
