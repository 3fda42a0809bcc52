package io.muster.objects.vectors;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.LittleEndian;
import io.muster.protocol.MalformedException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/**
 * Writes one layer of a {@link FloatingChunk} without loss: a form, every element in that form, and then in full each
 * element that the form cannot hold. A rounding error seldom has more than 21 significant bits, so the layers below the
 * first usually take half of their bytes.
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

    private static final ThreadLocal<LayerCodec> OF_THREAD = ThreadLocal.withInitial(LayerCodec::new);

    private final float[] floats = new float[Chunk.LENGTH];

    // The layer that is being written, as bytes and as longs.
    private final byte[] bytes = new byte[Double.BYTES * Chunk.LENGTH];
    private final long[] bits = new long[Chunk.LENGTH];

    private LayerCodec() {}

    /** Returns whether it wrote every element. */
    static boolean writeFirst(ByteWriter out, double[] layer, boolean holdsFloats) {
        return OF_THREAD.get().write(out, layer, holdsFloats ? FLOATS : DOUBLES, false) != ZEROS;
    }

    static void writeSecond(ByteWriter out, double[] layer, boolean isDense) {
        OF_THREAD.get().write(out, layer, UPPER_HALVES, isDense);
    }

    /** The bytes depend only on the layer's elements, and not on how it holds them. */
    static void writeLower(ByteWriter out, Layer layer, int length) {
        if (sizeOf(ZEROS, length, layer.count()) >= sizeOf(UPPER_HALVES, length, 0)) {
            writeSecond(out, layer.elements(), false);
            return;
        }
        int notZero = 0;
        for (int entry = 0; entry < layer.count(); entry++) {
            notZero += layer.valueAt(entry) != 0 ? 1 : 0;
        }
        int at = out.u8(ZEROS).varint(notZero).reserve(EXCEPTION_BYTES * notZero);
        for (int entry = 0; at < out.size(); entry++) {
            if (layer.valueAt(entry) != 0) {
                at = putException(out.array(), at, layer.placeAt(entry), Double.doubleToLongBits(layer.valueAt(entry)));
            }
        }
    }

    /** Whether the next layer has every element. */
    static boolean isDense(ByteReader in) {
        return in.peek() != ZEROS;
    }

    static Layer readLower(ByteReader in, int length) {
        if (isDense(in)) {
            double[] elements = new double[length];
            read(in, elements, length);
            return Layer.of(elements);
        }
        in.skip(1);
        Layer layer = new Layer(length);
        for (int left = in.upTo(length); left > 0; left--) {
            layer.add(readPlace(in, length), Double.longBitsToDouble(in.i64()));
        }
        return layer;
    }

    /** Returns false only if none of the elements is large, as {@link ElementRun#holdsLarge} has it. */
    static boolean read(ByteReader in, double[] layer, int length) {
        int form = readForm(in);
        ElementRun elements = ElementRun.read(in, WIDTH_BY_FORM[form], length);
        switch (form) {
            case ZEROS -> Arrays.fill(layer, 0, length, 0);
            case UPPER_HALVES -> OF_THREAD.get().readUpperHalves(elements, layer);
            default -> widen(elements, 0, layer, length);
        }
        boolean mayHoldLarge = form == UPPER_HALVES || (form != ZEROS && elements.holdsLarge(0, length));
        for (int left = in.upTo(length); left > 0; left--) {
            int place = readPlace(in, length);
            ElementRun exception = ElementRun.read(in, Double.BYTES, 1);
            layer[place] = exception.doubleAt(0);
            mayHoldLarge |= exception.holdsLarge(0, 1);
        }
        return mayHoldLarge;
    }

    /** Returns the heap that it takes as a {@link Layer}. */
    static int skip(ByteReader in, int length) {
        int form = readForm(in);
        in.skip(WIDTH_BY_FORM[form] * length);
        int exceptions = in.upTo(length);
        for (int left = exceptions; left > 0; left--) {
            readPlace(in, length);
            in.skip(Double.BYTES);
        }
        return Layer.HEAP_BYTES_WHEN_EMPTY
                + (form == ZEROS ? Layer.HEAP_BYTES_PER_ENTRY * exceptions : Double.BYTES * length);
    }

    /** Copies floats or doubles into the start of a layer. */
    static void widen(ElementRun elements, int from, double[] layer, int length) {
        ByteBuffer source = LittleEndian.view(elements.bytes(), elements.offsetOf(from), elements.width() * length);
        if (elements.width() == Double.BYTES) {
            source.asDoubleBuffer().get(layer, 0, length);
            return;
        }
        float[] floats = OF_THREAD.get().floats;
        source.asFloatBuffer().get(floats, 0, length);
        for (int i = 0, end = Math.min(length, Math.min(layer.length, floats.length)); i < end; i++) {
            layer[i] = floats[i];
        }
    }

    /** Returns the form that it chose: the preferred one, unless another is smaller. */
    private int write(ByteWriter out, double[] layer, int preferred, boolean isDense) {
        int length = layer.length;
        writeRounded(layer, Double.BYTES, bytes, 0);
        LittleEndian.view(bytes, 0, Double.BYTES * length).asLongBuffer().get(bits, 0, length);
        int form = preferred;
        int exceptions = form == UPPER_HALVES ? countExceptions(bits, length, LOST_BY_FORM[form]) : 0;
        if (sizeOf(form, length, exceptions) > sizeOf(DOUBLES, length, 0)) {
            form = DOUBLES;
            exceptions = 0;
        }
        int notZero = isDense ? length : countExceptions(bits, length, LOST_BY_FORM[ZEROS]);
        if (sizeOf(ZEROS, length, notZero) < sizeOf(form, length, exceptions)) {
            form = ZEROS;
            exceptions = notZero;
        }
        int at = out.u8(form).reserve(sizeOf(form, length, 0));
        switch (form) {
            case UPPER_HALVES -> writeUpperHalves(bits, length, out.array(), at);
            case FLOATS -> writeRounded(layer, Float.BYTES, out.array(), at);
            case DOUBLES -> System.arraycopy(bytes, 0, out.array(), at, Double.BYTES * length);
            default -> {}
        }
        writeExceptions(out, exceptions, LOST_BY_FORM[form]);
        return form;
    }

    private void writeExceptions(ByteWriter out, int count, long lostBits) {
        int at = out.varint(count).reserve(EXCEPTION_BYTES * count);
        for (int place = 0; at < out.size(); place++) {
            if ((bits[place] & lostBits) != 0) {
                at = putException(out.array(), at, place, bits[place]);
            }
        }
    }

    private static int putException(byte[] bytes, int at, int place, long bits) {
        LittleEndian.putShort(bytes, at, (short) place);
        LittleEndian.putLong(bytes, at + Short.BYTES, bits);
        return at + EXCEPTION_BYTES;
    }

    private static int sizeOf(int form, int length, int exceptions) {
        return WIDTH_BY_FORM[form] * length + EXCEPTION_BYTES * exceptions;
    }

    private static int countExceptions(long[] bits, int length, long lostBits) {
        long count = 0;
        for (int i = 0, end = Math.min(length, bits.length); i < end; i++) {
            long lost = bits[i] & lostBits;
            count += (lost | -lost) >>> 63;
        }
        return (int) count;
    }

    private static void writeUpperHalves(long[] bits, int length, byte[] bytes, int at) {
        Objects.checkFromIndexSize(at, 4 * length, bytes.length);
        for (int i = 0, end = Math.min(length, bits.length); i < end; i++) {
            LittleEndian.putInt(bytes, at + 4 * i, (int) (bits[i] >> Integer.SIZE));
        }
    }

    /** Writes floats or doubles, with one NaN for all, as which of them a sum yields differs between machines. */
    static void writeRounded(double[] layer, int width, byte[] bytes, int at) {
        ByteBuffer target = LittleEndian.view(bytes, at, width * layer.length);
        if (width == Float.BYTES) {
            float[] floats = OF_THREAD.get().floats;
            for (int i = 0, end = Math.min(layer.length, floats.length); i < end; i++) {
                floats[i] = (float) layer[i];
            }
            target.asFloatBuffer().put(floats, 0, layer.length);
        } else {
            target.asDoubleBuffer().put(layer);
        }
        new ElementRun(bytes, at, width, layer.length).unifyNaNs();
    }

    /** By way of bytes, since the compiler does not vectorise a loop that makes doubles of bits. */
    private void readUpperHalves(ElementRun halves, double[] layer) {
        spread(halves.bytes(), halves.at(), bits, halves.count());
        LittleEndian.view(bytes, 0, Double.BYTES * halves.count())
                .asLongBuffer()
                .put(bits, 0, halves.count());
        widen(new ElementRun(bytes, 0, Double.BYTES, halves.count()), 0, layer, halves.count());
    }

    private static void spread(byte[] halves, int at, long[] bits, int length) {
        Objects.checkFromIndexSize(at, 4 * length, halves.length);
        for (int i = 0, end = Math.min(length, bits.length); i < end; i++) {
            bits[i] = (long) LittleEndian.getInt(halves, at + 4 * i) << Integer.SIZE;
        }
    }

    private static int readForm(ByteReader in) {
        return in.upTo(DOUBLES);
    }

    private static int readPlace(ByteReader in, int length) {
        int place = LittleEndian.getShort(in.array(), in.skip(Short.BYTES));
        if (place < 0 || place >= length) {
            throw new MalformedException("a chunk of " + length + " elements has none at " + place);
        }
        return place;
    }
}
