package io.muster.objects.vectors;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.LittleEndian;
import io.muster.protocol.MalformedException;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A register for a long, a double or a short vector of numbers, so that a merge of many keys makes no object for each.
 * Its sums are exact, in layers as a {@link FloatingChunk}'s are. It adds only numbers that are far from overflow, and
 * leaves the others to an {@link Accumulator}.
 */
public final class ShortValue {
    public static final int MAX_LENGTH = 63;

    // With the length of a vector, or 0 for a number, these make a value's form.
    private static final int FLOATING = 64;
    private static final int NARROW = 128;

    /** More than any sum of doubles has. */
    private static final int MAX_DEPTH = 255;

    private static final Layout[] LAYOUT_BY_FORM = new Layout[2 * NARROW];

    static {
        Arrays.setAll(LAYOUT_BY_FORM, ShortValue::layoutOf);
    }

    private final ByteReader reader = new ByteReader(new byte[0]);
    private final ByteWriter writer = new ByteWriter();
    private long[] integers = new long[2];
    private double[] cells = new double[4];
    private int form;
    private int length;
    private int depth;

    /** Reads a call's value. Returns false, having read some of it, if that is of another kind. */
    public boolean readOperand(ByteReader in) {
        int tag = in.u8();
        if (tag == Values.ARRAY) {
            return readNarrow(in, Layout.read(in, tag));
        }
        boolean isVector = tag == Values.LONGS || tag == Values.DOUBLES;
        long given = isVector ? in.varint() : 0;
        if (isVector ? given < 1 || given > MAX_LENGTH : tag != Values.LONG && tag != Values.DOUBLE) {
            return false;
        }
        shape((int) given | (tag == Values.DOUBLE || tag == Values.DOUBLES ? FLOATING : 0), 1);
        if (tag == Values.LONGS) {
            int width = PackedLongs.readWidth(in);
            int at = in.skip(width * length);
            for (int i = 0; i < length; i++) {
                integers[i] = integerAt(in.array(), at + width * i, width);
            }
        } else {
            readElements(in);
        }
        return true;
    }

    /** One element of a vector of longs that is not packed in blocks. */
    public static long integerAt(byte[] bytes, int at, int width) {
        return switch (width) {
            case 1 -> bytes[at] & 0xFF;
            case 2 -> LittleEndian.getShort(bytes, at);
            case 4 -> LittleEndian.getInt(bytes, at);
            default -> LittleEndian.getLong(bytes, at);
        };
    }

    private boolean readNarrow(ByteReader in, Layout layout) {
        int given = formOf(layout);
        if (given < NARROW) {
            return false;
        }
        shape(given, 1);
        int at = in.skip(Integer.BYTES * length);
        for (int i = 0; i < length; i++) {
            int bits = LittleEndian.getInt(in.array(), at + Integer.BYTES * i);
            if (isFloating()) {
                cells[i] = Float.intBitsToFloat(bits);
            } else {
                integers[i] = bits;
            }
        }
        return true;
    }

    /** Reads what {@link #writeTo} wrote. */
    public void read(ByteReader in) {
        int given = in.u8();
        shape(given, (given & FLOATING) != 0 ? in.upTo(MAX_DEPTH) : 1);
        if (depth == 0) {
            throw new MalformedException("a sum has no layers");
        }
        readElements(in);
    }

    public Layout layout() {
        return LAYOUT_BY_FORM[form];
    }

    public void writeTo(ByteWriter out) {
        out.u8(form);
        if (isFloating()) {
            writeDoubles(out.varint(depth), depth * length);
        } else {
            for (int i = 0; i < length; i++) {
                out.signed(integers[i]);
            }
        }
    }

    /** Takes a stored value: a result, a count, a short vector of longs or a short sum. Returns false if it is none that fits. */
    public boolean load(Object stored, Merge merge) {
        if (stored instanceof byte[] result) {
            return readOperand(reader.wrap(result, 1, result.length - 1));
        } else if (stored instanceof Count count) {
            shape(0, 1);
            integers[0] = count.value;
            return true;
        } else if (stored instanceof long[] longs && longs.length > 0) {
            shape(longs.length, 1);
            System.arraycopy(longs, 0, integers, 0, length);
            return true;
        } else if (stored instanceof ShortSum sum && formOf(sum.layout) >= 0) {
            if (merge != Merge.SUM) {
                return load(sum.toAccumulator().encodeResult(), merge);
            }
            shape(formOf(sum.layout), sum.cells.length / sum.layout.length());
            System.arraycopy(sum.cells, 0, cells, 0, sum.cells.length);
            return !sum.hasExcess;
        }
        return false;
    }

    /** The form in which to store it. That is {@code old}, which it was loaded from, if that can be changed in place. */
    public Object store(@Nullable Object old) {
        if (depth > 1) {
            ShortSum sum = old instanceof ShortSum same && same.cells.length == depth * length
                    ? same
                    : new ShortSum(LAYOUT_BY_FORM[form], new double[depth * length], false);
            System.arraycopy(cells, 0, sum.cells, 0, depth * length);
            return sum;
        }
        if (form == 0) {
            Count count = old instanceof Count same ? same : new Count();
            count.value = integers[0];
            return count;
        }
        if (form < FLOATING) {
            long[] longs = old instanceof long[] same ? same : new long[length];
            System.arraycopy(integers, 0, longs, 0, length);
            return longs;
        }
        writeOperand(writer.u8(Status.OK.code()));
        return writer.take();
    }

    private void writeOperand(ByteWriter out) {
        LAYOUT_BY_FORM[form].writeTo(out);
        if (form >= NARROW) {
            for (int i = 0; i < length; i++) {
                out.i32(isFloating() ? Float.floatToIntBits((float) cells[i]) : (int) integers[i]);
            }
        } else if (isFloating()) {
            writeDoubles(out, length);
        } else if (form == 0) {
            out.signed(integers[0]);
        } else {
            PackedLongs.writeElements(out, Arrays.copyOf(integers, length));
        }
    }

    /** The largest integer that it can hold. */
    public long most() {
        return form >= NARROW && !isFloating() ? Integer.MAX_VALUE : Long.MAX_VALUE;
    }

    public int length() {
        return length;
    }

    /** The heap that its numbers take, if they are floating. Adding them to a sum adds no more. */
    public int layerBytes() {
        return isFloating() ? Double.BYTES * depth * length : 0;
    }

    public boolean isLike(ShortValue other) {
        return form == other.form;
    }

    /** Whether it can take part in such a merge. */
    public boolean suits(Merge merge) {
        boolean ordinary = true;
        for (int i = 0; merge == Merge.SUM && isFloating() && i < length; i++) {
            ordinary &= FloatingChunk.isOrdinary(cells[i]);
        }
        return ordinary;
    }

    /** The largest absolute value of its integers, or {@link Long#MAX_VALUE} if that is less. */
    public long magnitude() {
        long most = 0;
        for (int i = 0; !isFloating() && i < length; i++) {
            most = Math.max(most, Math.abs(Math.max(integers[i], -Long.MAX_VALUE)));
        }
        return most;
    }

    /** Merges a value that it {@link #isLike}. The caller has ruled out overflow. */
    public void merge(Merge merge, ShortValue other) {
        for (int i = 0; i < length; i++) {
            if (!isFloating()) {
                long held = integers[i];
                long given = other.integers[i];
                integers[i] = merge == Merge.SUM
                        ? held + given
                        : merge == Merge.MIN ? Math.min(held, given) : Math.max(held, given);
            } else if (merge == Merge.SUM) {
                for (int layer = 0; layer < other.depth; layer++) {
                    add(layer * length + i, other.cells[layer * length + i]);
                }
            } else {
                cells[i] = merge == Merge.MIN ? Math.min(cells[i], other.cells[i]) : Math.max(cells[i], other.cells[i]);
            }
        }
    }

    /** Adds to a cell, and carries the errors down. Every sum has a second layer. */
    private void add(int cell, double added) {
        for (; cell < 2 * length || added != 0; cell += length) {
            while (cell >= depth * length) {
                shape(form, depth + 1);
                Arrays.fill(cells, (depth - 1) * length, depth * length, 0);
            }
            double held = cells[cell];
            cells[cell] = held + added;
            added = Layer.errorOfSum(held, added);
        }
    }

    private boolean isFloating() {
        return (form & FLOATING) != 0;
    }

    private void shape(int newForm, int newDepth) {
        form = newForm;
        length = Math.max(1, newForm & MAX_LENGTH);
        depth = newDepth;
        if (isFloating() && cells.length < depth * length) {
            cells = Arrays.copyOf(cells, 2 * depth * length);
        } else if (!isFloating() && integers.length < length) {
            integers = new long[length];
        }
    }

    private void readElements(ByteReader in) {
        for (int i = 0; i < depth * length; i++) {
            if (isFloating()) {
                cells[i] = Double.longBitsToDouble(in.i64());
            } else {
                integers[i] = in.signed();
            }
        }
    }

    private void writeDoubles(ByteWriter out, int count) {
        for (int i = 0; i < count; i++) {
            out.i64(Double.doubleToLongBits(cells[i]));
        }
    }

    /** Or -1 if it has none. */
    private static int formOf(Layout layout) {
        int form = (layout.type().isFloating() ? FLOATING : 0)
                | (layout.type().width() < Long.BYTES ? NARROW : 0)
                | (layout.isScalar() ? 0 : layout.length() & MAX_LENGTH);
        return LAYOUT_BY_FORM[form].equals(layout) && layout.length() > 0 ? form : -1;
    }

    private static Layout layoutOf(int form) {
        boolean floating = (form & FLOATING) != 0;
        if (form >= NARROW) {
            return Layout.of(floating ? ElementType.FLOAT32 : ElementType.INT32, form & MAX_LENGTH);
        }
        return (form & MAX_LENGTH) > 0
                ? Layout.of(floating ? ElementType.FLOAT64 : ElementType.INT64, form & MAX_LENGTH)
                : Layout.read(new ByteReader(new byte[0]), floating ? Values.DOUBLE : Values.LONG);
    }
}
