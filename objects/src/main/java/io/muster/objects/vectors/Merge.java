package io.muster.objects.vectors;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;

/** How two values are merged, element by element. Elements that a sparse vector leaves out are zeros. */
public enum Merge {
    SUM(0),
    MIN(1),
    MAX(2);

    private static final Merge[] BY_CODE = values();

    final int code;

    Merge(int code) {
        this.code = code;
    }

    /** Reads what {@link #writeTo} wrote. */
    public static Merge read(ByteReader in) {
        return BY_CODE[in.upTo(BY_CODE.length - 1)];
    }

    static Merge of(int code) {
        if (code >= BY_CODE.length) {
            throw new MalformedException("no merge has the code " + code);
        }
        return BY_CODE[code];
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.u8(code);
    }
}
