package io.muster.objects.vectors;

import io.muster.objects.values.CommonResults;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Layout;
import io.muster.protocol.Packer;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** An accumulator of independent blocks, of which those that have had only zeros take no room. */
public final class PackedAccumulator extends Accumulator {
    /** Begins a saved one or a total, where a value would have its tag. */
    public static final int TAG = 0x7D;

    /** For a block with one term, beside that term's bytes. */
    static final int HEAP_BYTES_PER_BLOCK = MergedBlock.HEAP_BYTES_WHEN_EMPTY + Term.HEAP_BYTES_WHEN_EMPTY;

    private static final int HEAP_BYTES_WHEN_EMPTY = 112;

    /** For a layout, or for what surrounds the elements of a block's usual terms. */
    private static final int MOST_HEAD_BYTES = 48;

    /** More than any block is saved as, so that one number tells a block and a record. */
    private static final int RECORDS_PER_BLOCK = 1 << 16;

    /** A result that may be this long, and longer than the sum's own heap, is measured first so that it is never copied. */
    private static final int LEAST_MEASURED_BYTES = 8 << 20;

    private final @Nullable MergedBlock[] blocks;
    private final Pages pages;
    private long blockBytes;
    private long readWork;

    /** All zeros. */
    PackedAccumulator(Layout layout, Pages pages) {
        super(layout);
        this.pages = pages;
        blocks = new MergedBlock[layout.blockCount()];
    }

    /** With every block folded. It will not change the chunks. */
    static PackedAccumulator of(Layout layout, IntFunction<List<Chunk>> chunksOfBlock) {
        PackedAccumulator sum = new PackedAccumulator(layout, Pages.FRESH);
        for (int index = 0; index < sum.blocks.length; index++) {
            DenseBlock folded = new DenseBlock(layout.type(), layout.lengthOfBlock(index), chunksOfBlock.apply(index));
            sum.put(index, new MergedBlock(layout, index, folded, Long.MAX_VALUE));
        }
        return sum;
    }

    /** The heap of one whose blocks are all there, beside what their terms have in them. */
    static long frameBytes(Layout layout) {
        return emptyBytes(layout) + (long) HEAP_BYTES_PER_BLOCK * layout.blockCount();
    }

    /** Reads a piece that is all of the reader's bytes. Blocks that it lacks are zeros until their pieces are read. */
    public static PackedAccumulator readFirstPiece(ByteReader in) {
        PackedAccumulator restored = new PackedAccumulator(readHead(in), Pages.FRESH);
        restored.readLaterPiece(in);
        return restored;
    }

    /** Reads what a first piece has before the rest, which is like a later piece. */
    public static Layout readHead(ByteReader in) {
        in.skip(1);
        return Layout.read(in, in.u8());
    }

    /** The heap that {@link #readLaterPiece} would add. */
    public static long weighLaterPiece(Layout layout, ByteReader in) {
        long bytes = emptyBytes(layout);
        while (in.hasMore()) {
            bytes += MergedBlock.weigh(in, layout.type(), layout.lengthOfBlock(in.upTo(layout.blockCount() - 1)));
        }
        return bytes;
    }

    @Override
    public void readLaterPiece(ByteReader in) {
        forgetResult();
        try (Workbench bench = Workbench.ofThread()) {
            while (in.hasMore()) {
                int index = in.upTo(blocks.length - 1);
                MergedBlock block = take(index);
                block.restore(in, bench);
                put(index, block);
            }
        }
    }

    @Override
    public int writePiece(ByteWriter out, int from, int full) {
        if (from == 0) {
            layout.writeTo(out.u8(TAG));
        }
        int start = out.size();
        try (Workbench bench = Workbench.ofThread()) {
            int record = from % RECORDS_PER_BLOCK;
            for (int index = from / RECORDS_PER_BLOCK; index < blocks.length; index++, record = 0) {
                for (MergedBlock block = blocks[index]; block != null && record < block.records(); record++) {
                    if (out.size() > start && out.size() >= full) {
                        return index * RECORDS_PER_BLOCK + record;
                    }
                    block.save(out.varint(index), record, bench);
                }
            }
        }
        return 0;
    }

    @Override
    public byte[] encodeResult() {
        long most = 0;
        for (MergedBlock block : blocks) {
            most += block == null ? 1 : block.mostPackedBytes(layout.type().width());
        }
        ByteWriter head = new ByteWriter();
        new Packer(head, layout);
        ByteWriter out = CommonResults.begin(
                head.size() + (int) (most > Math.max(bytes(), LEAST_MEASURED_BYTES) ? measureBlocks() : most));
        Packer packer = new Packer(out, layout);
        try (Workbench bench = Workbench.ofThread()) {
            for (MergedBlock block : blocks) {
                writeRounded(block, packer, bench);
            }
        }
        return out.size() == out.array().length ? out.array() : out.toArray();
    }

    private long measureBlocks() {
        ByteWriter scratch = new ByteWriter();
        Packer packer = new Packer(scratch, layout);
        try (Workbench bench = Workbench.ofThread()) {
            long length = 0;
            for (MergedBlock block : blocks) {
                scratch.truncate(0);
                writeRounded(block, packer, bench);
                length += scratch.size();
            }
            return length;
        }
    }

    private static void writeRounded(@Nullable MergedBlock block, Packer packer, Workbench bench) {
        if (block == null) {
            packer.addEmpty();
        } else {
            block.writeRounded(packer, bench);
        }
    }

    @Override
    public int leastResultBytes() {
        return blocks.length;
    }

    @Override
    public long bytes() {
        return emptyBytes(layout) + blockBytes;
    }

    @Override
    public long readWork() {
        return readWork;
    }

    @Override
    public long leastBytes() {
        return sumOverBlocks(MergedBlock::leastBytes);
    }

    @Override
    public List<Chunk> chunksOf(int block) {
        return blockAt(block).elements().chunks();
    }

    @Override
    public Accumulator snapshot() {
        PackedAccumulator snapshot = new PackedAccumulator(layout, Pages.FRESH);
        for (int index = 0; index < blocks.length; index++) {
            MergedBlock block = blocks[index];
            if (block != null) {
                snapshot.put(index, block.snapshot(layout, index));
            }
        }
        return snapshot;
    }

    /** Whether merging zeros into a block could change it. */
    boolean feelsZeros(int index, @Nullable Merge merge) {
        return blocks[index] != null && (merge != Merge.SUM || layout.type().isFloating());
    }

    /** The most that merging terms into a block adds to {@link #bytes}. */
    long roomFor(int index, List<Term> terms) {
        return (blocks[index] == null ? MergedBlock.HEAP_BYTES_WHEN_EMPTY : 0)
                + blockAt(index).roomFor(terms);
    }

    void merge(int index, List<Term> terms, long bound, Workbench bench) {
        forgetResult();
        MergedBlock block = blockAt(index);
        if (blocks[index] == null) {
            put(index, block);
        }
        long bytesBefore = block.bytes();
        long workBefore = block.readWork();
        block.merge(terms, bound, pages, bench);
        // Relays take turns at a pile, so each object that is written to on the way down must move between their
        // caches.
        if (block.bytes() != bytesBefore || block.readWork() != workBefore) {
            blockBytes += block.bytes() - bytesBefore;
            readWork += block.readWork() - workBefore;
        }
    }

    /** The most that {@link #absorb} adds to {@link #bytes}. */
    long roomToAbsorb(Merge merge, PackedAccumulator other) {
        long room = 0;
        for (int index = 0; index < blocks.length; index++) {
            if (other.blocks[index] != null || feelsZeros(index, merge)) {
                room += MergedBlock.HEAP_BYTES_WHEN_EMPTY + blockAt(index).roomFor(merge, other.blockAt(index));
            }
        }
        return room;
    }

    /** Merges another that has had only this kind of merge, and releases it. */
    void absorb(Merge merge, PackedAccumulator other) {
        forgetResult();
        try (Workbench bench = Workbench.ofThread()) {
            for (int index = 0; index < blocks.length; index++) {
                if (other.blocks[index] != null || feelsZeros(index, merge)) {
                    MergedBlock block = take(index);
                    block.merge(merge, other.blockAt(index), pages, bench);
                    put(index, block);
                }
            }
        }
        other.release();
    }

    /** Writes its exact value, for {@link Total#read}. */
    void writeTotal(ByteWriter out) {
        layout.writeTo(out.u8(TAG));
        try (Workbench bench = Workbench.ofThread()) {
            for (MergedBlock block : blocks) {
                if (block != null) {
                    block.writeTotal(out, bench);
                }
                out.u8(Term.END);
            }
        }
    }

    long mostTotalBytes() {
        return MOST_HEAD_BYTES + blocks.length + sumOverBlocks(block -> MOST_HEAD_BYTES + block.mostTotalBytes());
    }

    /** Gives back its pages, and is all zeros again. It must not have a snapshot. */
    void release() {
        for (int index = 0; index < blocks.length; index++) {
            if (blocks[index] != null) {
                take(index).release(pages);
                blocks[index] = null;
            }
        }
    }

    /** It must only be read. */
    MergedBlock blockAt(int index) {
        MergedBlock block = blocks[index];
        return block == null ? new MergedBlock(layout, index, null, 0) : block;
    }

    /** A block to change, which is counted again when it is {@link #put} back. */
    private MergedBlock take(int index) {
        MergedBlock block = blocks[index];
        blockBytes -= block == null ? 0 : block.bytes();
        readWork -= block == null ? 0 : block.readWork();
        return blockAt(index);
    }

    private void put(int index, MergedBlock block) {
        if (blocks[index] != block) {
            blocks[index] = block;
        }
        blockBytes += block.bytes();
        readWork += block.readWork();
    }

    private long sumOverBlocks(ToLongFunction<MergedBlock> measure) {
        long sum = 0;
        for (MergedBlock block : blocks) {
            sum += block == null ? 0 : measure.applyAsLong(block);
        }
        return sum;
    }

    private static long emptyBytes(Layout layout) {
        return HEAP_BYTES_WHEN_EMPTY + (long) Integer.BYTES * layout.blockCount();
    }
}
