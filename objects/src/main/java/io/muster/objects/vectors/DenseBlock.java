package io.muster.objects.vectors;

import io.muster.protocol.Block;
import io.muster.protocol.ElementType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every element of one block, in at most 64 chunks. */
final class DenseBlock {
    private static final int HEAP_BYTES_PER_CHUNK = 80;

    final ElementType type;
    final int length;
    private final Chunk[] chunks;

    /** A bit for each chunk that a snapshot has too, and that must be copied before it is changed. */
    private long shared;

    /** Whether it is a floating sum. Its second layer is then counted, though a chunk makes its own only when it must. */
    private boolean isLayered;

    private long lowerBytes;

    /** The merge by which all its chunks are known to ignore zeros. */
    private @Nullable Merge settledBy;

    DenseBlock(ElementType type, int length, Pages pages) {
        this.type = type;
        this.length = length;
        chunks = new Chunk[Chunk.countOf(length)];
        for (int index = 0; index < chunks.length; index++) {
            chunks[index] = Chunk.zeros(type, Chunk.lengthOf(length, index), pages);
        }
    }

    /** It will not change the chunks. */
    DenseBlock(ElementType type, int length, List<Chunk> contents) {
        this.type = type;
        this.length = length;
        chunks = contents.toArray(new Chunk[contents.size()]);
        shared = -1;
        for (Chunk chunk : chunks) {
            isLayered |= chunk instanceof FloatingChunk floating && !floating.isPlain();
            lowerBytes += chunk.lowerBytes();
        }
    }

    /** The heap of one layer. */
    static int layerBytes(int length) {
        return Long.BYTES * length + HEAP_BYTES_PER_CHUNK * Chunk.countOf(length);
    }

    long bytes() {
        return (isLayered ? 2L : 1L) * layerBytes(length) + lowerBytes;
    }

    long lowerBytes() {
        return lowerBytes;
    }

    boolean isLayered() {
        return isLayered;
    }

    /** One chunk as a block of its own, which must only be read. */
    DenseBlock only(int index) {
        DenseBlock one = new DenseBlock(type, Chunk.lengthOf(length, index), List.of(chunks[index]));
        one.isLayered = isLayered;
        return one;
    }

    /** Gives a chunk that is still zeros the terms that it was saved as. */
    void restore(int index, List<Term> terms, boolean layered, Workbench bench) {
        toChange(index);
        DenseBlock one = only(index);
        one.shared = 0;
        terms.forEach(term -> one.merge(term, bench));
        lowerBytes += one.lowerBytes;
        isLayered = layered && type.isFloating();
    }

    List<Chunk> chunks() {
        return Arrays.asList(chunks);
    }

    DenseBlock snapshot() {
        shared = -1;
        DenseBlock snapshot = new DenseBlock(type, length, chunks());
        snapshot.isLayered = isLayered;
        return snapshot;
    }

    void merge(Term term, Workbench bench) {
        Block block = term.isDense() ? term.block() : bench.decode(term);
        merge(term, block, term.isDense() ? null : block.places(), bench);
    }

    /** Merges a term whose given elements belong at these places, which are null if it is dense. */
    void merge(Term term, Block block, int @Nullable [] places, Workbench bench) {
        Merge merge = term.merge();
        int count = term.count();
        if (isLayered ? merge != Merge.SUM : merge == Merge.SUM && term.lowerLayerBytes() > 0) {
            isLayered = !isLayered;
        }
        if (count == 0 && (merge == settledBy || term.layer() > 0)) {
            return;
        }
        if (count == 0 || settledBy != null) {
            settledBy = count == 0 ? merge : null;
        }
        Object values = places == null ? block : type.isFloating() ? block.doubles() : block.longs();
        for (int index = 0, from = 0; index < chunks.length; index++) {
            int to = places == null ? from + 1 : firstAtLeast(places, from, count, (index + 1) * Chunk.LENGTH);
            if (from < to || (merge != null && term.layer() == 0 && !chunks[index].isSettled(merge))) {
                Chunk chunk = toChange(index);
                int before = chunk.lowerBytes();
                if (places == null) {
                    chunk.merge(term, block, index * Chunk.LENGTH, bench);
                } else {
                    chunk.merge(term, places, values, from, to, bench);
                }
                if (chunk.lowerBytes() != before) {
                    lowerBytes += chunk.lowerBytes() - before;
                }
            }
            from = to;
        }
    }

    /** Merges another of its length, which must then only be released. */
    void merge(Merge merge, DenseBlock other, Workbench bench) {
        settledBy = null;
        isLayered = merge == Merge.SUM && type.isFloating();
        lowerBytes = 0;
        for (int index = 0; index < chunks.length; index++) {
            toChange(index).merge(merge, other.chunks[index], bench);
            lowerBytes += chunks[index].lowerBytes();
        }
    }

    long integerAt(int place) {
        return ((IntegerChunk) chunks[place / Chunk.LENGTH]).values()[place % Chunk.LENGTH];
    }

    long magnitude() {
        long most = 0;
        for (Chunk chunk : chunks) {
            most = Math.max(most, ((IntegerChunk) chunk).magnitude());
        }
        return most;
    }

    /** The value, in one of the bench's arrays. */
    Object rounded(Workbench bench) {
        Object elements = type.isFloating() ? bench.doubles(length) : bench.longs(length);
        for (int index = 0; index < chunks.length; index++) {
            chunks[index].roundTo(elements, index * Chunk.LENGTH, bench);
        }
        return elements;
    }

    /** It must not have a snapshot, or be used again. */
    void release(Pages pages) {
        for (Chunk chunk : chunks) {
            chunk.release(pages);
        }
    }

    private Chunk toChange(int index) {
        if (((shared >> index) & 1) != 0) {
            chunks[index] = chunks[index].copy();
            shared &= ~(1L << index);
        }
        return chunks[index];
    }

    private static int firstAtLeast(int[] places, int from, int count, int limit) {
        if (from == count || places[from] >= limit) {
            return from;
        }
        int found = Arrays.binarySearch(places, from, Math.min(count, from + Chunk.LENGTH), limit);
        return found < 0 ? ~found : found;
    }
}
