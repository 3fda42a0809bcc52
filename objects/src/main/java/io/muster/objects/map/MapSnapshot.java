package io.muster.objects.map;

import io.muster.objects.compat.OldAccumulator;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.core.SavedSums;
import io.muster.objects.values.ChunkedResult;
import io.muster.objects.values.Key;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A map as it was at one instant. It walks the live tree in key order; the map tells it of each change first, and it
 * keeps the old value of any key that it has yet to write.
 */
final class MapSnapshot implements LiveObject.Saved {
    static final int HEAP_BYTES_PER_OLD_VALUE = 80;

    private static final Object ABSENT = new Object();
    private static final int END = 0;
    private static final int ENTRY = 1;
    private static final int LATER_PIECE = 2;

    private final KeyTree tree;
    private final TreeMap<Key, Object> oldValues = new TreeMap<>();
    private final Runnable onClose;
    private @Nullable Key passed;
    private int entriesLeft;
    private long keptBytes;
    private long mostKeptBytes = Long.MAX_VALUE;
    private boolean spoilt;

    /** The value of {@link #passed}, if it is too large for one part and has more pieces, and where the next begins. */
    private @Nullable Object unfinished;

    /** Whether the map has let go of that value or changed it. Until then the snapshot only shares it. */
    private boolean keepsUnfinished;

    private int nextPiece;

    /** The rest of the parts, if they have been written ahead. */
    private @Nullable Queue<byte[]> ahead;

    MapSnapshot(KeyTree tree, int size, Runnable onClose) {
        this.onClose = onClose;
        this.tree = tree;
        entriesLeft = size;
    }

    /** Adds one part's entries to a map. */
    static void read(ByteReader part, Entries map) {
        for (int kind = part.u8(); kind != END; kind = part.u8()) {
            Key key = Key.read(part, "a saved key");
            ByteReader piece = part.slice(part.i32());
            if (kind == ENTRY) {
                map.replace(
                        key,
                        null,
                        SavedSums.begins(piece)
                                ? StoredValues.of(SavedSums.readFirstPiece(piece))
                                : StoredValues.restoreMergeable(piece));
            } else if (kind == LATER_PIECE && map.get(key) instanceof Accumulator accumulator) {
                map.change(key, accumulator, () -> accumulator.readLaterPiece(piece));
            } else if (kind == LATER_PIECE && map.get(key) instanceof ChunkedResult chunked && chunked.takes(piece)) {
                map.replace(key, chunked, chunked.withPiece(piece));
            } else if (kind == LATER_PIECE && map.get(key) != null) {
                Object encoded = Objects.requireNonNull(map.get(key));
                map.replace(key, encoded, OldAccumulator.withPiece(encoded, piece));
            } else {
                throw RecordRuns.unknown(kind);
            }
        }
    }

    /** As {@link LiveObject#partWeigher}. */
    static long weigh(ByteReader part, SavedSums sizes) {
        long bytes = 0;
        for (int kind = part.u8(); kind != END; kind = part.u8()) {
            Key.read(part, "a saved key");
            ByteReader piece = part.slice(part.i32());
            bytes += kind == ENTRY ? sizes.weighFirstPiece(piece) : sizes.weighLaterPiece(piece);
        }
        return bytes;
    }

    private boolean hasEntriesLeft() {
        return entriesLeft > 0;
    }

    void beforeChange(Key key, @Nullable Object value) {
        if ((passed == null || key.compareTo(passed) > 0) && !oldValues.containsKey(key)) {
            Object old = value == null ? ABSENT : StoredValues.snapshot(value);
            oldValues.put(key.copy(), old);
            keptBytes += heapBytesOf(key, old);
        }
        if (unfinished != null && !keepsUnfinished && key.compareTo(Objects.requireNonNull(passed)) == 0) {
            // No sooner, or every large sum would be copied at its first merge after each save.
            unfinished = StoredValues.snapshot(unfinished);
            keepsUnfinished = true;
        }
        if (allKeptBytes() > mostKeptBytes) {
            spoilt = true;
            oldValues.clear();
            unfinished = null;
            keptBytes = 0;
            abandon();
        }
    }

    /** Before a call that may change many keys, or one large sum. The limit lasts until the node next looks. */
    void limitByRoom(long freeBytes) {
        mostKeptBytes = allKeptBytes() + LiveObject.Saved.mostKeptAtOnce(freeBytes);
    }

    @Override
    public boolean isSpoilt() {
        return spoilt;
    }

    @Override
    public long keptBytes() {
        mostKeptBytes = Long.MAX_VALUE;
        return allKeptBytes();
    }

    private long allKeptBytes() {
        return keptBytes + (unfinished != null && keepsUnfinished ? StoredValues.heapBytes(unfinished) : 0);
    }

    private static long heapBytesOf(Key key, Object old) {
        return HEAP_BYTES_PER_OLD_VALUE + key.length() + (old == ABSENT ? 0 : StoredValues.heapBytes(old));
    }

    /** Writes all that is left now, after which the map need not tell it of changes. */
    void writeAhead() {
        Queue<byte[]> parts = new ArrayDeque<>();
        ByteWriter out = new ByteWriter();
        for (boolean more = true; more; parts.add(out.take())) {
            more = writePart(out);
        }
        ahead = parts;
        oldValues.clear();
        keptBytes = parts.stream().mapToLong(part -> part.length).sum();
    }

    @Override
    public boolean writePart(ByteWriter out) {
        if (ahead != null) {
            keptBytes -= ahead.element().length;
            out.raw(ahead.remove());
            return !ahead.isEmpty();
        }
        int full = out.size() + RecordRuns.PART_BYTES;
        if (unfinished != null) {
            writePiece(LATER_PIECE, Objects.requireNonNull(passed), unfinished, out, full);
        }
        tree.scan(passed, (key, value) -> {
            if (!writeRemovedBefore(key, out, full)) {
                return false;
            }
            Object old = oldValues.remove(key);
            keptBytes -= old == null ? 0 : heapBytesOf(key, old);
            keepsUnfinished = old != null;
            return write(key, old == null ? value : old, out, full);
        });
        writeRemovedBefore(null, out, full);
        out.u8(END);
        if (!hasEntriesLeft()) {
            abandon();
        }
        return hasEntriesLeft();
    }

    @Override
    public void abandon() {
        if (ahead == null) {
            onClose.run();
        }
    }

    /** Returns whether the part can take more. */
    private boolean writeRemovedBefore(@Nullable Key next, ByteWriter out, int full) {
        while (hasEntriesLeft() && out.size() < full) {
            Map.Entry<Key, Object> removed = oldValues.firstEntry();
            if (removed == null || (next != null && removed.getKey().compareTo(next) >= 0)) {
                return true;
            }
            oldValues.pollFirstEntry();
            keptBytes -= heapBytesOf(removed.getKey(), removed.getValue());
            keepsUnfinished = true;
            write(removed.getKey(), removed.getValue(), out, full);
        }
        return false;
    }

    private boolean write(Key key, Object value, ByteWriter out, int full) {
        passed = key;
        if (value != ABSENT) {
            writePiece(ENTRY, key, StoredValues.toSave(value), out, full);
        }
        return hasEntriesLeft() && out.size() < full;
    }

    /** A value is left unfinished only when the part is full. */
    private void writePiece(int kind, Key key, Object value, ByteWriter out, int full) {
        int section = key.writeTo(out.u8(kind)).beginSection();
        nextPiece = StoredValues.save(value, out, nextPiece, full);
        out.endSection(section);
        if (nextPiece == 0) {
            unfinished = null;
            entriesLeft--;
        } else {
            unfinished = value;
        }
    }
}
