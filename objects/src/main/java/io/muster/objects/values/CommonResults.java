package io.muster.objects.values;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;

/** Results that many calls share. Like every result, they must never be changed. */
@SuppressWarnings("MutablePublicArray")
public final class CommonResults {
    public static final byte[] NULL = Values.result(null);
    private static final byte[] TRUE = Values.result(true);
    private static final byte[] FALSE = Values.result(false);

    private CommonResults() {}

    public static byte[] of(boolean truth) {
        return truth ? TRUE : FALSE;
    }

    /** A successful result, ready for its value. */
    public static ByteWriter begin(int valueBytes) {
        return new ByteWriter(1 + valueBytes).u8(Status.OK.code());
    }

    /** Appends the value that a successful result holds. */
    public static ByteWriter copyValue(byte[] result, ByteWriter out) {
        return out.raw(result, 1, result.length - 1);
    }

    public static ByteReader valueOf(byte[] result) {
        return new ByteReader(result, 1, result.length - 1);
    }
}
