package io.muster.protocol;

import java.util.Locale;

/** What an array holds. The order gives each type its code on the wire. */
public enum ElementType {
    BOOL(1, 0, 1),
    INT32(Integer.BYTES, Integer.MIN_VALUE, Integer.MAX_VALUE),
    INT64(Long.BYTES, Long.MIN_VALUE, Long.MAX_VALUE),
    FLOAT32(Float.BYTES, 0, 0),
    FLOAT64(Double.BYTES, 0, 0),
    INT8(1, Byte.MIN_VALUE, Byte.MAX_VALUE),
    UINT8(1, 0, 0xFF),
    INT16(Short.BYTES, Short.MIN_VALUE, Short.MAX_VALUE),
    UINT16(Short.BYTES, 0, 0xFFFF);

    private static final ElementType[] BY_CODE = values();

    private final int width;
    private final long min;
    private final long max;

    ElementType(int width, long min, long max) {
        this.width = width;
        this.min = min;
        this.max = max;
    }

    /** The most elements that an array of this type may have. */
    public int maxLength() {
        return width() == Long.BYTES ? Limits.MAX_VECTOR_LENGTH : Limits.MAX_NARROW_ARRAY_LENGTH;
    }

    /** The bytes of one element. Integers may be packed narrower. */
    public int width() {
        return width;
    }

    /** The least integer of this type. */
    public long min() {
        return min;
    }

    /** The greatest integer of this type. */
    public long max() {
        return max;
    }

    public boolean isFloating() {
        return this == FLOAT32 || this == FLOAT64;
    }

    /** Whether it is an integer of 8 or 16 bits. */
    public boolean isSmallInteger() {
        return !hasSum() && this != BOOL;
    }

    /** Small integers would soon overflow, so clients send them as {@link #INT64} to be added. */
    public boolean hasSum() {
        return width >= Integer.BYTES;
    }

    /** A flat Java array of this type. Unsigned integers have the same bits as their signed elements. */
    public Object newArray(int length) {
        return switch (this) {
            case BOOL -> new boolean[length];
            case INT8, UINT8 -> new byte[length];
            case INT16, UINT16 -> new short[length];
            case INT32 -> new int[length];
            case INT64 -> new long[length];
            case FLOAT32 -> new float[length];
            case FLOAT64 -> new double[length];
        };
    }

    /** As NumPy names it. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    @SuppressWarnings("EnumOrdinal") // The published test vectors hold the order.
    int code() {
        return ordinal();
    }

    static ElementType of(int code) {
        if (code >= BY_CODE.length) {
            throw new MalformedException("no type of element has the code " + code);
        }
        return BY_CODE[code];
    }
}
