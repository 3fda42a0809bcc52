package io.muster.objects;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A map as it was at one instant. It walks the live tree in key order; the map tells it of each change first, and it
 * keeps the old value of any key that it has yet to write.
 */
final class MapImage implements LiveObject.Saved {
    private static final Object ABSENT = new Object();

    private final KeyTree tree;
    private final TreeMap<Key, Object> oldValues = new TreeMap<>();
    private final Runnable onClose;
    private @Nullable Key passed;
    private int entriesLeft;

    MapImage(KeyTree tree, int size, Runnable onClose) {
        this.onClose = onClose;
        this.tree = tree;
        entriesLeft = size;
    }

    /** Reads one part's entries, as canonical results. */
    static void read(ByteReader part, BiConsumer<Key, byte[]> entries) {
        while (part.bool()) {
            Key key = Key.read(part, "a saved key");
            int length = part.i32();
            int at = part.skip(length);
            byte[] result = new byte[1 + length];
            result[0] = (byte) Status.OK.code();
            System.arraycopy(part.array(), at, result, 1, length);
            entries.accept(key, result);
        }
    }

    private boolean hasEntriesLeft() {
        return entriesLeft > 0;
    }

    void beforeChange(Key key, @Nullable Object value) {
        if ((passed == null || key.compareTo(passed) > 0) && !oldValues.containsKey(key)) {
            oldValues.put(key.copy(), value == null ? ABSENT : Stored.result(value));
        }
    }

    @Override
    public boolean writePart(ByteWriter out) {
        int full = out.size() + Records.PART_BYTES;
        tree.scan(passed, (key, value) -> {
            if (!writeRemovedBefore(key, out, full)) {
                return false;
            }
            Object old = oldValues.remove(key);
            return write(key, old == null ? value : old, out, full);
        });
        writeRemovedBefore(null, out, full);
        out.bool(false);
        if (!hasEntriesLeft()) {
            abandon();
        }
        return hasEntriesLeft();
    }

    @Override
    public void abandon() {
        onClose.run();
    }

    /** Returns whether the part can take more. */
    private boolean writeRemovedBefore(@Nullable Key next, ByteWriter out, int full) {
        while (hasEntriesLeft() && out.size() < full) {
            Map.Entry<Key, Object> removed = oldValues.firstEntry();
            if (removed == null || (next != null && removed.getKey().compareTo(next) >= 0)) {
                return true;
            }
            oldValues.pollFirstEntry();
            write(removed.getKey(), removed.getValue(), out, full);
        }
        return false;
    }

    private boolean write(Key key, Object value, ByteWriter out, int full) {
        passed = key;
        if (value != ABSENT) {
            int section = key.writeTo(out.bool(true)).beginSection();
            Stored.write(value, out);
            out.endSection(section);
            entriesLeft--;
        }
        return hasEntriesLeft() && out.size() < full;
    }
}
