package io.muster.objects;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import org.jspecify.annotations.Nullable;

/** Encodes a run of a map's entries, up to a number of them and a number of bytes. */
final class MapPage implements KeyTree.Visitor {
    private final ByteWriter entries = new ByteWriter();
    private final int maxEntries;
    private final int maxBytes;
    private int count;
    private int size;
    private @Nullable Key last;

    /** The first entry is taken whatever its size. */
    MapPage(int maxEntries, int maxBytes) {
        this.maxEntries = maxEntries;
        this.maxBytes = maxBytes;
    }

    @Override
    public boolean visit(Key key, Object value) {
        if (count == maxEntries || (count > 0 && size + Stored.leastEncodedBytes(value) > maxBytes)) {
            return false;
        }
        Stored.write(value, key.writeTo(entries));
        if (count > 0 && entries.size() > maxBytes) {
            return false;
        }
        count++;
        size = entries.size();
        last = key;
        return true;
    }

    byte[] asMap() {
        return writeMap(Results.begin(size + 16)).toArray();
    }

    byte[] asPage(boolean isLast) {
        ByteWriter out = writeMap(Results.begin(size + 64).u8(Values.LIST).varint(2));
        return (isLast || last == null ? out.u8(Values.NULL) : last.writeTo(out.u8(Values.TEXT))).toArray();
    }

    private ByteWriter writeMap(ByteWriter out) {
        return out.u8(Values.MAP).varint(count).raw(entries.array(), 0, size);
    }
}
