package io.muster.objects.map;

import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Key;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import org.jspecify.annotations.Nullable;

/** Encodes a run of a map's entries or only their keys, up to a number of them and a number of bytes. */
final class MapPage implements KeyTree.Visitor {
    private final ByteWriter entries = new ByteWriter();
    private final int maxEntries;
    private final int maxBytes;
    private final boolean withValues;
    private int count;
    private int size;
    private @Nullable Key last;

    /** The first entry is taken whatever its size. */
    MapPage(int maxEntries, int maxBytes, boolean withValues) {
        this.withValues = withValues;
        this.maxEntries = maxEntries;
        this.maxBytes = maxBytes;
    }

    @Override
    public boolean visit(Key key, Object value) {
        if (count == maxEntries
                || (withValues && count > 0 && size + StoredValues.leastEncodedBytes(value) > maxBytes)) {
            return false;
        }
        if (withValues) {
            StoredValues.write(value, key.writeTo(entries));
        } else {
            key.writeTo(entries.u8(Values.TEXT));
        }
        if (count > 0 && entries.size() > maxBytes) {
            return false;
        }
        count++;
        size = entries.size();
        last = key;
        return true;
    }

    byte[] asResult() {
        return writeMap(CommonResults.begin(size + 16)).toArray();
    }

    byte[] asPage(boolean isLast) {
        ByteWriter out = writeMap(CommonResults.begin(size + 64).u8(Values.LIST).varint(2));
        return (isLast || last == null ? out.u8(Values.NULL) : last.writeTo(out.u8(Values.TEXT))).toArray();
    }

    private ByteWriter writeMap(ByteWriter out) {
        return out.u8(withValues ? Values.MAP : Values.LIST).varint(count).raw(entries.array(), 0, size);
    }
}
