package io.muster.protocol;

import java.util.Locale;

/** What an array holds. */
public enum ElementType {
    BOOL(0, 1),
    INT32(1, Integer.BYTES),
    INT64(2, Long.BYTES),
    FLOAT32(3, Float.BYTES),
    FLOAT64(4, Double.BYTES);

    private static final ElementType[] BY_CODE = values();

    final int code;
    private final int width;

    ElementType(int code, int width) {
        this.code = code;
        this.width = width;
    }

    /** The most elements that an array of this type may have. */
    public int maxLength() {
        return width() == Long.BYTES ? Limits.MAX_VECTOR_LENGTH : Limits.MAX_NARROW_ARRAY_LENGTH;
    }

    /** The bytes of one element. An array of {@link #INT64} may be packed narrower. */
    public int width() {
        return width;
    }

    public boolean isFloating() {
        return this == FLOAT32 || this == FLOAT64;
    }

    /** A flat Java array of this type. */
    public Object newArray(int length) {
        return switch (this) {
            case BOOL -> new boolean[length];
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

    static ElementType read(ByteReader in) {
        return BY_CODE[in.upTo(BY_CODE.length - 1)];
    }
}
