package io.muster.protocol;

/** The first byte of a packed block: its form, and the width and sign of its values. */
final class BlockHeader {
    static final int EMPTY = 0;
    static final int DENSE = 0x20;
    static final int BITMAP = 0x40;
    static final int PLACES = 0x60;
    static final int SIGNED = 0x10;

    private BlockHeader() {}

    static int form(int header) {
        return header & 0xE0;
    }

    static int width(int header) {
        return header & 0x0F;
    }

    /** A block that is over half full stays dense, which is added many times as fast and is under twice as long. */
    static int formFor(int nonzeros, int length) {
        return nonzeros == 0 ? EMPTY : 2 * nonzeros > length ? DENSE : 16 * nonzeros < length ? PLACES : BITMAP;
    }

    /** The narrowest width, and the sign, of values with these {@link PackedLongs#zigzagBits}. */
    static int widthAndSignFor(long zigzagBits, ElementType type) {
        boolean signed = (zigzagBits & 1) != 0;
        long bits = signed ? zigzagBits : zigzagBits >>> 1;
        int width = bits >>> 8 == 0 ? 1 : bits >>> 16 == 0 ? 2 : bits >>> 32 == 0 ? 4 : 8;
        return type.isFloating() || width >= type.width() ? type.width() : signed ? SIGNED | width : width;
    }

    /** Returns how many values the block gives, which follows the header unless it is all or none. */
    static int readCount(ByteReader in, int header, int length) {
        return form(header) > DENSE ? in.u8() | (in.u8() << 8) : header == EMPTY ? 0 : length;
    }

    static int bytesWithCount(int header) {
        return form(header) > DENSE ? 3 : 1;
    }

    /** The size of the bitmap or the places. */
    static int whereBytes(int header, int count, int length) {
        return form(header) == BITMAP ? (length + 7) / 8 : form(header) == PLACES ? 2 * count : 0;
    }

    /** Refuses a header whose values might not fit the type. */
    static void check(int header, ElementType type) {
        int width = width(header);
        boolean signed = (header & SIGNED) != 0;
        boolean narrowed = width < type.width() && Integer.bitCount(width) == 1 && !type.isFloating();
        boolean fits = narrowed ? !signed || type.min() < 0 : width == type.width() && !signed;
        if (header != EMPTY && !(fits && form(header) >= DENSE && form(header) <= PLACES)) {
            throw new MalformedException("no block of " + type + " begins with the byte " + header);
        }
    }
}
