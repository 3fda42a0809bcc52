package io.muster.objects.compat;

import io.muster.objects.vectors.Layer;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.LittleEndian;
import io.muster.protocol.MalformedException;

/**
 * One layer of a floating chunk before version 5: a form, every element in that form, and then in full each element that
 * the form cannot hold.
 */
final class LayerCodec {
    private static final int ZEROS = 0;
    private static final int UPPER_HALVES = 1;
    private static final int FLOATS = 2;
    private static final int DOUBLES = 3;
    private static final int[] WIDTH_BY_FORM = {0, Integer.BYTES, Float.BYTES, Double.BYTES};

    /** The bits that make an element an exception. Floats are used only for a layer that holds nothing else. */
    private static final long[] LOST_BY_FORM = {-1L, 0xFFFFFFFFL, 0, 0};

    /** A place in the chunk, and a double. */
    private static final int EXCEPTION_BYTES = Short.BYTES + Double.BYTES;

    private LayerCodec() {}

    /** Returns whether it wrote every element. */
    static boolean writeFirst(ByteWriter out, double[] layer, boolean holdsFloats) {
        return write(out, layer, holdsFloats ? FLOATS : DOUBLES, false) != ZEROS;
    }

    static void writeLower(ByteWriter out, double[] layer, boolean isDense) {
        write(out, layer, UPPER_HALVES, isDense);
    }

    static double[] read(ByteReader in, int length) {
        int form = in.upTo(DOUBLES);
        ElementRun elements = ElementRun.read(in, WIDTH_BY_FORM[form], length);
        double[] layer = new double[length];
        for (int i = 0; form != ZEROS && i < length; i++) {
            layer[i] = form == UPPER_HALVES
                    ? Double.longBitsToDouble(elements.longAt(i) << Integer.SIZE)
                    : elements.doubleAt(i);
        }
        for (int left = in.upTo(length); left > 0; left--) {
            layer[readPlace(in, length)] = Double.longBitsToDouble(in.i64());
        }
        return layer;
    }

    /** Returns the heap that it takes as a {@link Layer}. */
    static int skip(ByteReader in, int length) {
        int form = in.upTo(DOUBLES);
        in.skip(WIDTH_BY_FORM[form] * length);
        int exceptions = in.upTo(length);
        for (int left = exceptions; left > 0; left--) {
            readPlace(in, length);
            in.skip(Double.BYTES);
        }
        return Layer.bytesOf(1, form == ZEROS ? exceptions : length, form != ZEROS);
    }

    /** Returns the form that it chose: the preferred one, unless another is smaller. */
    private static int write(ByteWriter out, double[] layer, int preferred, boolean isDense) {
        int form = sizeOf(preferred, layer) > sizeOf(DOUBLES, layer) ? DOUBLES : preferred;
        if (!isDense && sizeOf(ZEROS, layer) < sizeOf(form, layer)) {
            form = ZEROS;
        }
        out.u8(form);
        for (double element : layer) {
            switch (form) {
                case UPPER_HALVES -> out.i32((int) (Double.doubleToLongBits(element) >> Integer.SIZE));
                case FLOATS -> out.i32(Float.floatToIntBits((float) element));
                case DOUBLES -> out.i64(Double.doubleToLongBits(element));
                default -> {}
            }
        }
        out.varint(countExceptions(form, layer));
        for (int place = 0; place < layer.length; place++) {
            if (isException(form, layer[place])) {
                out.u8(place).u8(place >> Byte.SIZE).i64(Double.doubleToLongBits(layer[place]));
            }
        }
        return form;
    }

    private static int sizeOf(int form, double[] layer) {
        return WIDTH_BY_FORM[form] * layer.length + EXCEPTION_BYTES * countExceptions(form, layer);
    }

    private static int countExceptions(int form, double[] layer) {
        int count = 0;
        for (int i = 0; LOST_BY_FORM[form] != 0 && i < layer.length; i++) {
            count += isException(form, layer[i]) ? 1 : 0;
        }
        return count;
    }

    private static boolean isException(int form, double element) {
        return (Double.doubleToRawLongBits(element) & LOST_BY_FORM[form]) != 0;
    }

    private static int readPlace(ByteReader in, int length) {
        int place = LittleEndian.getShort(in.array(), in.skip(Short.BYTES));
        if (place < 0 || place >= length) {
            throw new MalformedException("a chunk of " + length + " elements has none at " + place);
        }
        return place;
    }
}
