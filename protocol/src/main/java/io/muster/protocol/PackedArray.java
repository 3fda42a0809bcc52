package io.muster.protocol;

import java.lang.reflect.Array;

/**
 * An encoded number or array, checked and read where it lies as independent blocks, whichever tag it has. Reading it
 * takes memory for its bytes and not for its shape. Immutable, and safe on any thread.
 */
public final class PackedArray {
    /** A tag, a type, the number of dimensions, their sizes and a width. */
    private static final int MAX_HEAD_BYTES = 4 + 10 * Limits.MAX_DIMENSIONS;

    private static final int HEADER = 0;
    private static final int COUNT = 1;
    private static final int BODY = 2;
    private static final int FIELDS = 3;

    private final Layout layout;
    private final ByteSource source;
    private final int start;
    private final int end;

    /** The source, unless the value had to be rewritten to have blocks. */
    private final ByteSource blocks;

    /** For each block its header, its count, and where the rest of it lies. */
    private final int[] index;

    private volatile long bound = -1;

    private PackedArray(Layout layout, ByteSource source, int start, int end, ByteSource blocks, int[] index) {
        this.layout = layout;
        this.source = source;
        this.start = start;
        this.end = end;
        this.blocks = blocks;
        this.index = index;
    }

    /** Checks the next value, which must have a {@link Layout}, and steps over it. */
    public static PackedArray read(ByteReader in) {
        PackedArray array = read(new ByteWindow.OnHeap(in.array()), in.position(), in.position() + in.remaining());
        in.skip(array.size());
        return array;
    }

    /** Checks the value that begins at {@code at}, and ends at or before {@code limit}. */
    public static PackedArray read(ByteSource source, int at, int limit) {
        ByteWindow window = new ByteWindow();
        ByteReader head = readerOf(window, source, at, Math.min(limit - at, MAX_HEAD_BYTES));
        int toSource = at - head.position();
        int tag = head.u8();
        Layout layout = Layout.read(head, tag);
        if (tag == Values.LONG) {
            ByteSource number = new ByteWindow.OnHeap(
                    new ByteWriter(Long.BYTES).i64(head.signed()).array());
            int[] index = {BlockHeader.DENSE | Long.BYTES, 1, 0};
            return new PackedArray(layout, source, at, toSource + head.position(), number, index);
        } else if (Layout.isSparse(tag)) {
            return readSparse(layout, source, at, toSource + head.position(), limit);
        }
        int everyHeader = tag == Values.PACKED ? 0 : readHeaderOfWhole(head, layout.type());
        int[] index = new int[FIELDS * layout.blockCount()];
        int next = toSource + head.position();
        for (int i = 0; i < layout.blockCount(); i++) {
            int length = layout.lengthOfBlock(i);
            int header = everyHeader;
            int count = length;
            if (tag == Values.PACKED) {
                ByteReader in = readerOf(window, source, next, Math.min(limit - next, 3));
                header = in.u8();
                BlockHeader.check(header, layout.type());
                count = BlockHeader.readCount(in, header, length);
                next += BlockHeader.bytesWithCount(header);
            }
            index[FIELDS * i + HEADER] = header;
            index[FIELDS * i + COUNT] = count;
            index[FIELDS * i + BODY] = next;
            int size = BlockHeader.whereBytes(header, count, length) + count * BlockHeader.width(header);
            if (size > limit - next) {
                throw new MalformedException("needed " + size + " bytes, but " + (limit - next) + " are left");
            }
            next += size;
        }
        PackedArray array = new PackedArray(layout, source, at, next, source, index);
        for (int i = 0; i < layout.blockCount(); i++) {
            array.checkBlock(i, window);
        }
        return array;
    }

    public Layout layout() {
        return layout;
    }

    /** The bytes of the whole value. */
    public int size() {
        return end - start;
    }

    /** How many elements are not left out. */
    public int given() {
        int given = 0;
        for (int at = COUNT; at < index.length; at += FIELDS) {
            given += index[at];
        }
        return given;
    }

    /** The greatest {@link Block#bound}. */
    public long bound() {
        long most = bound;
        if (most < 0) {
            most = 0;
            Block block = new Block();
            for (int i = 0; i < layout.blockCount(); i++) {
                most = Math.max(most, block(i, block).bound());
            }
            bound = most;
        }
        return most;
    }

    public boolean isEmpty(int block) {
        return index[FIELDS * block + COUNT] == 0;
    }

    /** Points the view at a block, and returns it. */
    public Block block(int i, Block view) {
        int at = FIELDS * i;
        return view.point(
                blocks,
                index[at + BODY],
                layout.type(),
                index[at + HEADER],
                index[at + COUNT],
                layout.lengthOfBlock(i));
    }

    /** Writes the value as it came. */
    public void writeTo(ByteWriter out) {
        int at = out.reserve(size());
        source.copyTo(start, out.array(), at, size());
    }

    /** The same value in bytes of its own. */
    public PackedArray copy() {
        byte[] bytes = new byte[size()];
        source.copyTo(start, bytes, 0, size());
        ByteSource own = new ByteWindow.OnHeap(bytes);
        if (!blocks.equals(source)) {
            return new PackedArray(layout, own, 0, size(), blocks, index);
        }
        int[] moved = index.clone();
        for (int at = BODY; at < moved.length; at += FIELDS) {
            moved[at] -= start;
        }
        return new PackedArray(layout, own, 0, size(), own, moved);
    }

    /** Writes the form that all encodings of these elements share, with one NaN. A sparse vector becomes an array. */
    public void writeCanonical(ByteWriter out) {
        Packer packer = new Packer(out, layout);
        Block block = new Block();
        for (int i = 0; i < layout.blockCount(); i++) {
            block(i, block);
            Object values = layout.type().isFloating() ? withOneNaN(block.doubles(), block.count()) : block.longs();
            if (block.isDense()) {
                packer.add(values, 0);
            } else {
                packer.addSparse(block.places(), values, 0, block.count());
            }
        }
    }

    /** A Long, a Double, a flat array or an {@link NdArray}. This takes the memory of every element. */
    public Object unpack() {
        Object elements = layout.type().newArray(layout.length());
        Block block = new Block();
        for (int i = 0; i < layout.blockCount(); i++) {
            block(i, block).unpackOverZeros(elements, i * layout.blockLength());
        }
        return layout.isScalar() ? Array.get(elements, 0) : NdArray.valueOf(layout, elements);
    }

    private void checkBlock(int i, ByteWindow window) {
        int header = index[FIELDS * i + HEADER];
        int count = index[FIELDS * i + COUNT];
        int body = index[FIELDS * i + BODY];
        int length = layout.lengthOfBlock(i);
        int whereBytes = BlockHeader.whereBytes(header, count, length);
        if (whereBytes > 0) {
            int at = window.show(source, body, whereBytes);
            if (BlockHeader.form(header) == BlockHeader.BITMAP) {
                Places.checkBitmap(window.bytes, at, length, count);
            } else {
                Places.checkList(window.bytes, at, length, count);
            }
        }
        if (layout.type() == ElementType.BOOL) {
            int at = window.show(source, body + whereBytes, count);
            checkTruths(window.bytes, at, count);
        }
    }

    private static void checkTruths(byte[] bytes, int at, int count) {
        int bits = 0;
        for (int i = 0; i < count; i++) {
            bits |= bytes[at + i];
        }
        if ((bits & ~1) != 0) {
            throw new MalformedException("each byte of an array of bool must be 0 or 1");
        }
    }

    private static ByteReader readerOf(ByteWindow window, ByteSource source, int from, int length) {
        int at = window.show(source, from, length);
        return new ByteReader(window.bytes, at, length);
    }

    /** An array that is not packed is a row of dense blocks that all have this header, and leave it out. */
    private static int readHeaderOfWhole(ByteReader in, ElementType type) {
        int width = type == ElementType.INT64 ? PackedLongs.readWidth(in) : type.width();
        return BlockHeader.DENSE | width | (width > 1 && width < type.width() ? BlockHeader.SIGNED : 0);
    }

    private static PackedArray readSparse(Layout layout, ByteSource source, int start, int body, int limit) {
        ByteWindow window = new ByteWindow();
        int end = endOfVector(
                window, source, endOfVector(window, source, body, limit, ElementType.INT64), limit, layout.type());
        ByteReader in = readerOf(window, source, body, end - body);
        long[] wide = PackedLongs.read(in);
        Object values = layout.type().isFloating() ? Values.readDoubles(in) : PackedLongs.read(in);
        int valueCount = Array.getLength(values);
        if (wide.length != valueCount) {
            throw new MalformedException(
                    "a sparse vector has " + wide.length + " indices and " + valueCount + " values");
        }
        int[] indices = new int[wide.length];
        for (int i = 0; i < wide.length; i++) {
            if (wide[i] <= (i == 0 ? -1 : wide[i - 1]) || wide[i] >= layout.length()) {
                throw new MalformedException("a sparse vector's indices must rise and stay below " + layout.length());
            }
            indices[i] = (int) wide[i];
        }
        ByteWriter out = new ByteWriter();
        new Packer(out, layout).addAllSparse(indices, values);
        PackedArray packed = read(new ByteReader(out.toArray()));
        return new PackedArray(layout, source, start, end, packed.blocks, packed.index);
    }

    /** Steps over a count and so many elements. */
    private static int endOfVector(ByteWindow window, ByteSource source, int at, int limit, ElementType type) {
        ByteReader in = readerOf(window, source, at, Math.min(limit - at, MAX_HEAD_BYTES));
        int toSource = at - in.position();
        int size = in.upTo(Limits.MAX_VECTOR_LENGTH) * BlockHeader.width(readHeaderOfWhole(in, type));
        return (int) Math.min(limit, (long) toSource + in.position() + size);
    }

    private static double[] withOneNaN(double[] values, int count) {
        for (int i = 0; i < count; i++) {
            if (Double.isNaN(values[i])) {
                values[i] = Double.NaN;
            }
        }
        return values;
    }
}
