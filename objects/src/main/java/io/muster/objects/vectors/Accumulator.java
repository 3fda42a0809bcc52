package io.muster.objects.vectors;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A number or an array that others are merged into. Sums are exact, and a floating one is rounded only when it is read,
 * so the value does not depend on the order or grouping of the terms. One thread owns it at a time.
 *
 * <p>Its layers do depend on that order. They are saved as they are, so that replicas which apply one log agree on them,
 * and on how much a merge will add, whichever of them has been restored from a snapshot.
 */
public final class Accumulator {
    /** Begins an encoded accumulator, where a value would have its tag. */
    public static final int TAG = 0x7F;

    private static final int HEAP_BYTES_WHEN_EMPTY = 192;
    private static final int HEAP_BYTES_PER_CHUNK = 8;

    /** A chunk's flag: a {@link #snapshot} has the chunk too, so it must be copied before it is changed. */
    private static final int SHARED = 1 << Merge.values().length;

    private final Layout layout;
    private final Chunk[] chunks;

    /**
     * For each chunk, {@link #SHARED}, and a bit for each {@link Merge} by which zeros are known to change nothing. So
     * a sparse merge visits only the chunks that it names and those that have changed since the last one.
     */
    private final byte[] flags;

    /** For integers, at least the absolute value of every element. */
    private long magnitude;

    private long chunkBytes;

    /** Fewer than all while it is being restored. */
    private int chunksRead;

    /** Weak, so that it takes no room from the state: whoever keeps a result counts it. */
    private @Nullable WeakReference<byte[]> result;

    private Accumulator(Layout layout, IntFunction<Chunk> contents, long magnitude) {
        this.layout = layout;
        this.magnitude = magnitude;
        chunks = new Chunk[Chunk.countOf(layout)];
        flags = new byte[chunks.length];
        chunksRead = chunks.length;
        for (int index = 0; index < chunks.length; index++) {
            chunks[index] = contents.apply(index);
            chunkBytes += chunks[index].bytes();
        }
    }

    /** Starts with a first term, as it is. */
    public static Accumulator of(Term first) {
        return new Accumulator(first.layout, index -> first.chunk(index).lasting(), first.magnitude());
    }

    static Accumulator of(Layout layout, FloatingChunk only) {
        return new Accumulator(layout, index -> only, 0);
    }

    /** The one chunk of a short floating sum. */
    FloatingChunk onlyChunk() {
        return (FloatingChunk) chunks[0];
    }

    public Layout layout() {
        return layout;
    }

    /** The heap that it takes. */
    public long bytes() {
        return HEAP_BYTES_WHEN_EMPTY + (long) HEAP_BYTES_PER_CHUNK * chunks.length + chunkBytes;
    }

    /** One element of an accumulator of integers. */
    public long integerAt(int place) {
        return ((IntegerChunk) chunks[place / Chunk.LENGTH]).values[place % Chunk.LENGTH];
    }

    /** The first element at which adding the operand would overflow, or -1. */
    int firstOverflow(Operand operand) {
        if (hasRoomFor(operand.magnitude(), !operand.isSparse())) {
            return -1;
        }
        for (int i = 0; i < operand.count(); i++) {
            int place = operand.indexAt(i);
            long held = integerAt(place);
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
        return hasRoomFor(added, true);
    }

    /** The heap that a floating sum's chunks will take for second layers, where a term reaches those that have none. */
    long secondLayerBytes(Term term) {
        long bytes = 0;
        if (term instanceof Operand sparse && sparse.isSparse()) {
            for (int i = 0; i < sparse.count(); i = sparse.countBefore((sparse.chunkOf(i) + 1) * Chunk.LENGTH)) {
                bytes += secondLayerBytes(chunks[sparse.chunkOf(i)]);
            }
        } else {
            for (Chunk chunk : chunks) {
                bytes += secondLayerBytes(chunk);
            }
        }
        return bytes;
    }

    private static int secondLayerBytes(Chunk chunk) {
        return chunk instanceof FloatingChunk floating && floating.isPlain() ? floating.layerBytes() : 0;
    }

    /** The heap of one more layer for each chunk that a floating term would deepen. Only old log entries go by this. */
    public long nextLayerBytes(Term term) {
        long growth = 0;
        if (term instanceof Operand sparse && sparse.isSparse()) {
            for (int i = 0, counted = -1; i < sparse.count(); i++) {
                int index = sparse.chunkOf(i);
                FloatingChunk chunk = (FloatingChunk) chunks[index];
                if (index != counted
                        && chunk.wouldGrow(
                                sparse.indexAt(i) % Chunk.LENGTH,
                                sparse.values().doubleAt(i))) {
                    growth += chunk.layerBytes();
                    counted = index;
                }
            }
            return growth;
        }
        return secondLayerBytes(term);
    }

    /** Adds to a floating sum of one layer, and rounds. Only old log entries do this. */
    public void addRounding(Operand operand) {
        result = null;
        for (int i = 0; i < operand.count(); i++) {
            int place = operand.indexAt(i);
            ((FloatingChunk) toChange(place / Chunk.LENGTH)).addRounding(place % Chunk.LENGTH, operand.values(), i);
        }
    }

    /** The value as a successful result: the same array for all who read it, as long as any of them keeps it. */
    public byte[] result() {
        byte[] known = result == null ? null : result.get();
        if (known == null) {
            known = encodeResult();
            result = new WeakReference<>(known);
        }
        return known;
    }

    /** The value as a successful result, which is not remembered. */
    public byte[] encodeResult() {
        if (layout.isScalar() && chunks[0] instanceof IntegerChunk only) {
            return Values.result(only.values[0]);
        }
        ByteWriter header = layout.writeTo(new ByteWriter().u8(Status.OK.code()));
        int width = layout.type().width();
        if (layout.type() == ElementType.INT64) {
            width = narrowestWidth();
            header.u8(width);
        }
        ByteWriter out = new ByteWriter(header.size() + width * layout.length()).raw(header.array(), 0, header.size());
        for (Chunk chunk : chunks) {
            chunk.writeRounded(out, width);
        }
        return out.array();
    }

    /** Whether the value says all that there is: no sum has a part that rounding would lose. */
    public boolean isPlain() {
        for (Chunk chunk : chunks) {
            if (chunk instanceof FloatingChunk floating && !floating.isPlain()) {
                return false;
            }
        }
        return true;
    }

    /** Whether every piece has been read. Until then it has no value, and saves only the chunks that it has. */
    boolean isWhole() {
        return chunksRead == chunks.length;
    }

    /** The elements of an accumulator of integers that has one chunk, which must not be used again. */
    public long[] toLongs() {
        return chunks.length == 0 ? new long[0] : ((IntegerChunk) chunks[0]).values;
    }

    /** The accumulator as it is now. It shares chunks with this one until they change, and must only be read. */
    public Accumulator snapshot() {
        for (int index = 0; index < flags.length; index++) {
            flags[index] |= (byte) SHARED;
        }
        Accumulator snapshot = new Accumulator(layout, index -> chunks[index], magnitude);
        snapshot.result = result;
        snapshot.chunksRead = chunksRead;
        return snapshot;
    }

    /** Writes everything, for {@link Term#read}. */
    public void writeTo(ByteWriter out) {
        writePiece(out, 0, Integer.MAX_VALUE);
    }

    /**
     * Writes chunks from {@code first} on, until the writer has {@code full} bytes.
     *
     * @return the chunk that the next piece starts with, or 0 after the last piece
     */
    public int writePiece(ByteWriter out, int first, int full) {
        if (first == 0) {
            layout.writeTo(out.u8(TAG));
        } else {
            out.varint(first);
        }
        for (int index = first; index < chunksRead; index++) {
            if (index > first && out.size() >= full) {
                return index;
            }
            chunks[index].writeExact(out, layout.type());
        }
        return 0;
    }

    /** Reads a piece that is all of the reader's bytes. Chunks that it lacks are zeros until their pieces are read. */
    public static Accumulator readFirstPiece(ByteReader in) {
        in.skip(1);
        Layout layout = Layout.read(in, in.u8());
        int[] read = {0};
        IntFunction<Chunk> contents = index -> {
            int length = Chunk.lengthOf(layout, index);
            read[0] += in.hasMore() ? 1 : 0;
            return (in.hasMore() ? Chunk.read(layout.type(), in, length) : Chunk.zeros(layout.type(), length))
                    .lasting();
        };
        Accumulator restored = new Accumulator(layout, contents, Long.MAX_VALUE);
        restored.chunksRead = read[0];
        return restored;
    }

    public void readLaterPiece(ByteReader in) {
        result = null;
        for (int index = in.natural(); in.hasMore() && index < chunks.length; index++) {
            Chunk chunk =
                    Chunk.read(layout.type(), in, Chunk.lengthOf(layout, index)).lasting();
            chunkBytes += chunk.bytes() - chunks[index].bytes();
            chunks[index] = chunk;
            chunksRead = index + 1;
        }
    }

    /** Merges a term of the same layout, whose magnitude is no more than given. The caller has ruled out overflow. */
    void merge(Merge merge, Term term, long termMagnitude) {
        begin(merge, termMagnitude);
        if (term instanceof Operand operand && operand.isSparse()) {
            mergeSparse(merge, operand);
        } else if (term instanceof Operand operand
                && merge == Merge.SUM
                && !layout.type().isFloating()) {
            for (int index = 0; index < chunks.length; index++) {
                ((IntegerChunk) toChange(index)).addAll(operand.values(), index * Chunk.LENGTH);
            }
        } else {
            for (int index = 0; index < chunks.length; index++) {
                mergeChunk(merge, index, term.chunk(index));
            }
        }
    }

    /** Merges another accumulator, which must not be used again. */
    void merge(Merge merge, Accumulator other) {
        begin(merge, other.magnitude);
        for (int index = 0; index < chunks.length; index++) {
            mergeChunk(merge, index, other.chunks[index]);
        }
    }

    static long mostOf(ElementType type) {
        return type == ElementType.INT32 ? Integer.MAX_VALUE : Long.MAX_VALUE;
    }

    private void begin(Merge merge, long added) {
        if (result != null) {
            result = null;
        }
        magnitude = merge == Merge.SUM
                ? magnitude + Math.min(added, Long.MAX_VALUE - magnitude)
                : Math.max(magnitude, added);
    }

    private boolean hasRoomFor(long added, boolean mayLook) {
        long room = mostOf(layout.type()) - added;
        if (layout.type().isFloating() || magnitude <= room) {
            return true;
        }
        if (mayLook) {
            // The bound that is kept differs between replicas. Only the true one may refuse.
            magnitude = Arrays.stream(chunks)
                    .mapToLong(chunk -> ((IntegerChunk) chunk).magnitude())
                    .max()
                    .orElse(0);
        }
        return magnitude <= room;
    }

    private void mergeChunk(Merge merge, int index, Chunk offered) {
        Chunk chunk = toChange(index);
        int before = chunk.bytes();
        chunk.merge(merge, offered, layout.type());
        chunkBytes += chunk.bytes() - before;
    }

    private void mergeSparse(Merge merge, Operand sparse) {
        int settled = 1 << merge.code;
        int given = 0;
        int nextNamed = sparse.chunkOf(given);
        for (int index = 0; index < chunks.length; index++) {
            int first = given;
            while (nextNamed == index) {
                nextNamed = sparse.chunkOf(++given);
            }
            int known = flags[index] & ~SHARED;
            if (given == first && (known & settled) != 0) {
                continue;
            }
            boolean isSettled = given == first;
            if (merge == Merge.SUM) {
                isSettled = (known & settled) != 0 || addZeros(index, sparse);
                addGiven(index, sparse, first, given);
            } else {
                mergeChunk(merge, index, sparse.chunk(index));
            }
            // Zeros only bring elements nearer to zero, so they leave settled what was.
            flags[index] = (byte) ((flags[index] & SHARED) | (given == first ? known : 0) | (isSettled ? settled : 0));
        }
    }

    /** Returns whether zeros would change the chunk no more. */
    private boolean addZeros(int index, Operand sparse) {
        return !layout.type().isFloating() || ((FloatingChunk) toChange(index)).addZeros(sparse, index * Chunk.LENGTH);
    }

    private void addGiven(int index, Operand sparse, int from, int to) {
        if (from < to) {
            Chunk chunk = toChange(index);
            int before = chunk.bytes();
            for (int i = from; i < to; i++) {
                chunk.add(sparse.indexAt(i) % Chunk.LENGTH, sparse.values(), i);
            }
            chunkBytes += chunk.bytes() - before;
        }
    }

    private Chunk toChange(int index) {
        if ((flags[index] & SHARED) != 0) {
            chunks[index] = chunks[index].copy();
        }
        flags[index] = 0;
        return chunks[index];
    }

    private int narrowestWidth() {
        long bits = 0;
        for (Chunk chunk : chunks) {
            bits |= PackedLongs.zigzagBits(((IntegerChunk) chunk).values);
        }
        return PackedLongs.widthFor(bits);
    }
}
