package io.muster.protocol;

/** The two ways in which a packed block says where its values belong: a bitmap, and a list of 16-bit places. */
final class Places {
    static final int BATCH = 16;

    private Places() {}

    static void writeBitmap(ByteWriter out, int[] places, int count, int length) {
        int end = out.size() + (length + 7) / 8;
        for (int first = 0, i = 0; first < length; first += Long.SIZE) {
            long word = 0;
            for (; i < count && places[i] < first + Long.SIZE; i++) {
                word |= 1L << places[i];
            }
            out.i64(word);
        }
        out.truncate(end);
    }

    static void writeList(ByteWriter out, int[] places, int count) {
        new Elements(places, 0, count, Short.BYTES).writeTo(out);
    }

    static void checkBitmap(byte[] bytes, int at, int length, int count) {
        int set = 0;
        for (int first = 0; first < length; first += Long.SIZE) {
            set += Long.bitCount(wordOf(bytes, at, length, first));
        }
        if (set != count || (length % 8 != 0 && (bytes[at + length / 8] & 0xFF) >>> (length % 8) != 0)) {
            throw new MalformedException("a block's bitmap must mark " + count + " of its " + length + " elements");
        }
    }

    static void checkList(byte[] bytes, int at, int length, int count) {
        int previous = -1;
        int signs = 0;
        for (int i = 0; i < count; i++) {
            int place = LittleEndian.getShort(bytes, at + 2 * i) & 0xFFFF;
            signs |= place - previous - 1;
            previous = place;
        }
        if (signs < 0 || previous >= length) {
            throw new MalformedException("a block's places must rise and stay below " + length);
        }
    }

    /** It writes places a batch at a time, since a loop that ended with each word would be mispredicted, and so needs spare room. */
    static void fromBitmap(byte[] bytes, int at, int length, int[] places) {
        int count = 0;
        for (int first = 0; first < length; first += Long.SIZE) {
            long word = wordOf(bytes, at, length, first);
            int next = count;
            for (count += Long.bitCount(word); word != 0; next += BATCH) {
                for (int i = 0; i < BATCH; i++, word &= word - 1) {
                    places[next + i] = first + Long.numberOfTrailingZeros(word);
                }
            }
        }
    }

    static void fromList(byte[] bytes, int at, int count, int[] places) {
        for (int i = 0; i < count; i++) {
            places[i] = LittleEndian.getShort(bytes, at + 2 * i) & 0xFFFF;
        }
    }

    /** The bits of 64 elements from {@code first} on, or of as many as are left. */
    private static long wordOf(byte[] bytes, int at, int length, int first) {
        int start = at + (first >>> 3);
        if (length - first >= Long.SIZE) {
            return LittleEndian.getLong(bytes, start);
        }
        long word = 0;
        for (int bit = 0; first + bit < length; bit += Byte.SIZE) {
            word |= (bytes[start + bit / Byte.SIZE] & 0xFFL) << bit;
        }
        return word;
    }
}
