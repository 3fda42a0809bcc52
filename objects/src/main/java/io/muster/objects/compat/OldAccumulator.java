package io.muster.objects.compat;

import io.muster.objects.values.CommonResults;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.Chunk;
import io.muster.objects.vectors.FloatingChunk;
import io.muster.objects.vectors.IntegerChunk;
import io.muster.objects.vectors.Layer;
import io.muster.objects.vectors.Merge;
import io.muster.objects.vectors.PackedAccumulator;
import io.muster.objects.vectors.Pages;
import io.muster.objects.vectors.ShortSum;
import io.muster.objects.vectors.StoredValues;
import io.muster.objects.vectors.Workbench;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What entries before version 5 merge into. It holds every element, and neither its result nor its snapshot is packed. */
public final class OldAccumulator extends Accumulator {
    private static final int HEAP_BYTES_WHEN_EMPTY = 192;
    private static final int HEAP_BYTES_PER_LAYER = 24;
    private static final int WEIGHED_BYTES_PER_CHUNK = 80;

    private final Chunk[] chunks;

    /** The chunks that a snapshot has too, and that must be copied before they are changed. */
    private final BitSet shared = new BitSet(0);

    /** For integers, at least the absolute value of every element. */
    private long magnitude = Long.MAX_VALUE;

    private long chunkBytes;

    /** Fewer than all while it is being restored. It then has no value, and saves only the chunks that it has. */
    private int chunksRead;

    private OldAccumulator(Layout layout, IntFunction<Chunk> contents) {
        super(layout);
        chunks = new Chunk[Chunk.countOf(layout.length())];
        for (; chunksRead < chunks.length; chunksRead++) {
            chunks[chunksRead] = contents.apply(chunksRead);
            chunkBytes += bytesOf(chunksRead);
        }
    }

    private static OldAccumulator zeros(Layout layout) {
        return new OldAccumulator(
                layout, index -> Chunk.zeros(layout.type(), Chunk.lengthOf(layout.length(), index), Pages.FRESH));
    }

    static OldAccumulator of(OldTerm first) {
        OldAccumulator sum = zeros(first.layout);
        sum.merge(null, first, first.magnitude());
        sum.magnitude = first.magnitude();
        return sum;
    }

    /** A stored value itself if it is an accumulator, and otherwise a copy. */
    static OldAccumulator open(Object stored) {
        if (stored instanceof Accumulator) {
            return (OldAccumulator) stored;
        }
        return stored instanceof ShortSum sum
                ? new OldAccumulator(sum.layout(), index -> sum.toChunk())
                : of(OldOperand.read(CommonResults.valueOf(StoredValues.result(stored))));
    }

    public static boolean begins(ByteReader piece) {
        return piece.peek() == EncodedAccumulator.TAG;
    }

    /** Reads a piece that is all of the reader's bytes. Chunks that it lacks are zeros until their pieces are read. */
    public static Accumulator readFirstPiece(ByteReader in) {
        OldAccumulator restored = zeros(PackedAccumulator.readHead(in));
        restored.chunksRead = 0;
        restored.readChunks(0, in);
        return restored;
    }

    /** Release 0.3.0 saved a half-restored sum as a result, if the pieces so far were plain. */
    public static Accumulator withPiece(Object stored, ByteReader piece) {
        Accumulator sum = open(stored);
        sum.readLaterPiece(piece);
        return sum;
    }

    /** The heap that a first piece takes beside its further layers. */
    public static long weighFirstLayer(Layout layout) {
        return (long) Long.BYTES * layout.length() + (long) WEIGHED_BYTES_PER_CHUNK * Chunk.countOf(layout.length());
    }

    public static long weighFurtherLayers(Layout layout, int firstChunk, ByteReader piece) {
        long bytes = 0;
        for (int index = firstChunk;
                layout.type().isFloating() && piece.hasMore() && index < Chunk.countOf(layout.length());
                index++) {
            bytes += piece.peek() > 1 ? layerBytes(layout, index) : 0;
            bytes += EncodedAccumulator.skipChunk(piece, layout, index, 2);
        }
        return bytes;
    }

    /** A snapshot did not say whether an array of 64-bit elements had been merged into. */
    public static long heapBytesIfMerged(Object stored) {
        Layout layout = stored instanceof byte[] && Layout.isDenseArray(StoredValues.tagOf(stored))
                ? StoredValues.layoutOf(stored)
                : null;
        boolean isWide = layout != null && layout.length() > 0 && layout.type().width() == Long.BYTES;
        return StoredValues.heapBytes(isWide ? StoredValues.of(open(stored)) : stored);
    }

    @Override
    public long bytes() {
        return HEAP_BYTES_WHEN_EMPTY + chunkBytes;
    }

    @Override
    public long leastBytes() {
        return (long) Long.BYTES * layout.length();
    }

    @Override
    public int leastResultBytes() {
        return layout.length();
    }

    @Override
    public byte[] encodeResult() {
        if (layout.isScalar() && chunks[0] instanceof IntegerChunk only) {
            return Values.result(only.values()[0]);
        }
        ByteWriter header = layout.writeTo(new ByteWriter().u8(Status.OK.code()));
        int width = layout.type().width();
        if (layout.type() == ElementType.INT64) {
            width = PackedLongs.widthFor(integers()
                    .mapToLong(chunk -> PackedLongs.zigzagBits(chunk.values()))
                    .reduce(0, (a, b) -> a | b));
            header.u8(width);
        }
        ByteWriter out = new ByteWriter(header.size() + width * layout.length()).raw(header.array(), 0, header.size());
        for (int index = 0; index < chunks.length; index++) {
            if (chunks[index] instanceof FloatingChunk sum) {
                writeFloats(sum.rounded(Workbench.ofThread()), Chunk.lengthOf(layout.length(), index), width, out);
            } else {
                PackedLongs.pack(out, ((IntegerChunk) chunks[index]).values(), width);
            }
        }
        return out.array();
    }

    /** Another replica may hold a sum of 64-bit elements as a result, if rounding leaves it whole. */
    @Override
    public boolean isSavedAsResult() {
        return layout.type().width() == Long.BYTES
                && chunksRead == chunks.length
                && Arrays.stream(chunks).allMatch(chunk -> !(chunk instanceof FloatingChunk sum) || sum.isPlain());
    }

    @Override
    public List<Chunk> chunksOf(int block) {
        int first = block * (layout.blockLength() / Chunk.LENGTH);
        return Arrays.asList(chunks).subList(first, first + Chunk.countOf(layout.lengthOfBlock(block)));
    }

    @Override
    public Accumulator snapshot() {
        shared.set(0, chunks.length);
        OldAccumulator snapshot = new OldAccumulator(layout, index -> chunks[index]);
        snapshot.chunksRead = chunksRead;
        return snapshot;
    }

    @Override
    public int writePiece(ByteWriter out, int first, int full) {
        if (first == 0) {
            layout.writeTo(out.u8(EncodedAccumulator.TAG));
        } else {
            out.varint(first);
        }
        for (int index = first; index < chunksRead; index++) {
            if (index > first && out.size() >= full) {
                return index;
            }
            EncodedAccumulator.writeChunk(out, chunks[index], layout.type());
        }
        return 0;
    }

    @Override
    public void readLaterPiece(ByteReader in) {
        readChunks(in.natural(), in);
    }

    /** Merges a term of the same layout, whose magnitude is no more than given. */
    void merge(@Nullable Merge merge, OldTerm term, long added) {
        magnitude += Math.min(added, Long.MAX_VALUE - magnitude);
        boolean ignoresZeros =
                merge == null || (merge == Merge.SUM && !layout.type().isFloating());
        for (int index = 0; index < chunks.length; index++) {
            if (term.reaches(index) || (merge != null && !ignoresZeros && !chunks[index].isSettled(merge))) {
                change(index, (chunk, at) -> term.mergeInto(chunk, at, merge));
            }
        }
    }

    /** Adds to a floating sum of one layer, and rounds. */
    void addRounding(OldOperand operand) {
        for (int i = 0; i < operand.count(); i++) {
            int place = operand.indexAt(i) % Chunk.LENGTH;
            double added = operand.values().doubleAt(i);
            change(
                    operand.chunkOf(i),
                    (chunk, at) -> ((FloatingChunk) chunk).set(place, ((FloatingChunk) chunk).at(0, place) + added));
        }
    }

    /** The first element at which adding the operand would overflow, or -1. */
    int firstOverflow(OldOperand operand) {
        boolean fits = operand.isSparse()
                ? magnitude <= layout.type().max() - operand.magnitude()
                : hasRoomFor(operand.magnitude());
        for (int i = 0; !fits && i < operand.count(); i++) {
            int place = operand.indexAt(i);
            long held = ((IntegerChunk) chunks[place / Chunk.LENGTH]).values()[place % Chunk.LENGTH];
            long added = operand.values().longAt(i);
            long sum = held + added;
            if (((held ^ sum) & (added ^ sum)) < 0 || (layout.type() == ElementType.INT32 && sum != (int) sum)) {
                return place;
            }
        }
        return -1;
    }

    /** Whether terms whose magnitudes add up to this can be added in any order, with no overflow on the way. */
    boolean hasRoomFor(long added) {
        if (magnitude > layout.type().max() - added) {
            // The bound that is kept differs between replicas. Only the true one may refuse.
            magnitude = integers().mapToLong(IntegerChunk::magnitude).max().orElse(0);
        }
        return magnitude <= layout.type().max() - added;
    }

    /** The heap that a floating sum's chunks will take for second layers, where a term reaches those that have none. */
    long secondLayerBytes(OldTerm term) {
        long bytes = 0;
        for (int index = 0; index < chunks.length; index++) {
            bytes += term.reaches(index) && ((FloatingChunk) chunks[index]).isPlain() ? layerBytes(layout, index) : 0;
        }
        return bytes;
    }

    /** The heap of one more layer for each chunk that a floating term would deepen. */
    long nextLayerBytes(OldTerm term) {
        if (!(term instanceof OldOperand sparse && sparse.isSparse())) {
            return secondLayerBytes(term);
        }
        long growth = 0;
        for (int i = 0, counted = -1; i < sparse.count(); i++) {
            int index = sparse.chunkOf(i);
            if (index != counted
                    && wouldGrow(
                            (FloatingChunk) chunks[index],
                            sparse.indexAt(i) % Chunk.LENGTH,
                            sparse.values().doubleAt(i))) {
                growth += layerBytes(layout, index);
                counted = index;
            }
        }
        return growth;
    }

    private static boolean wouldGrow(FloatingChunk sum, int place, double added) {
        if (sum.depth() == 1
                || (!sum.has(FloatingChunk.EXCESS)
                        && (FloatingChunk.isLarge(added) || FloatingChunk.isLarge(sum.at(0, place))))) {
            return true;
        }
        for (int layer = 0; layer < sum.depth() && added != 0; layer++) {
            added = Layer.errorOfSum(sum.at(layer, place), added);
        }
        return added != 0;
    }

    private void readChunks(int first, ByteReader in) {
        magnitude = Long.MAX_VALUE;
        for (int index = first; in.hasMore() && index < chunks.length; index++) {
            int length = Chunk.lengthOf(layout.length(), index);
            change(index, (stale, at) -> {
                chunks[at] = Chunk.zeros(layout.type(), length, Pages.FRESH);
                EncodedAccumulator.readChunk(in, length, chunks[at], null);
            });
            chunksRead = index + 1;
        }
    }

    private void change(int index, ObjIntConsumer<Chunk> change) {
        forgetResult();
        if (shared.get(index)) {
            chunks[index] = chunks[index].copy();
            shared.clear(index);
        }
        chunkBytes -= bytesOf(index);
        change.accept(chunks[index], index);
        chunkBytes += bytesOf(index);
    }

    /** As it was estimated then, since a Redis pipeline of version 3 went by that. */
    private int bytesOf(int index) {
        return chunks[index] instanceof FloatingChunk sum
                ? 104 + Math.min(2, sum.depth()) * layerBytes(layout, index) + sum.lowerBytes()
                : 16 + layerBytes(layout, index);
    }

    private Stream<IntegerChunk> integers() {
        return Arrays.stream(chunks).map(IntegerChunk.class::cast);
    }

    private static int layerBytes(Layout layout, int index) {
        return HEAP_BYTES_PER_LAYER + Double.BYTES * Chunk.lengthOf(layout.length(), index);
    }

    private static void writeFloats(double[] elements, int count, int width, ByteWriter out) {
        for (int i = 0; i < count; i++) {
            if (width == Float.BYTES) {
                out.i32(Float.floatToIntBits((float) elements[i]));
            } else {
                out.i64(Double.doubleToLongBits(elements[i]));
            }
        }
    }
}
