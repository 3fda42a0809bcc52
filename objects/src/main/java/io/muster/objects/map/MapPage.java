package io.muster.objects.map;

import io.muster.objects.values.ChunkedResult;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Key;
import io.muster.objects.vectors.Accumulator;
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

    /** The first value as a result or its chunks, if that alone fills the page. It may be a very wide sum, so it is copied only once. */
    private @Nullable Object loneValue;

    /** The first entry is taken whatever its size. */
    MapPage(int maxEntries, int maxBytes, boolean withValues) {
        this.withValues = withValues;
        this.maxEntries = maxEntries;
        this.maxBytes = maxBytes;
    }

    @Override
    public boolean visit(Key key, Object value) {
        if (count == maxEntries
                || loneValue != null
                || (withValues && count > 0 && size + StoredValues.leastEncodedBytes(value) > maxBytes)) {
            return false;
        }
        boolean mayBeLong = withValues
                && (value instanceof Accumulator
                        || (value instanceof ChunkedResult chunked && chunked.length() > maxBytes));
        Object result = !mayBeLong ? null : value instanceof ChunkedResult ? value : StoredValues.result(value);
        if (result != null && StoredValues.resultLength(result) > maxBytes) {
            if (count > 0) {
                return false;
            }
            key.writeTo(entries);
            loneValue = result;
        } else if (result != null) {
            StoredValues.write(result, key.writeTo(entries));
        } else if (withValues) {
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
        return between(new ByteWriter(), new ByteWriter(0));
    }

    byte[] asPage(boolean isLast) {
        ByteWriter cursor = new ByteWriter();
        return between(
                new ByteWriter().u8(Values.LIST).varint(2),
                isLast || last == null ? cursor.u8(Values.NULL) : last.writeTo(cursor.u8(Values.TEXT)));
    }

    private byte[] between(ByteWriter head, ByteWriter tail) {
        head.u8(withValues ? Values.MAP : Values.LIST).varint(count);
        ByteWriter out = CommonResults.begin(
                head.size() + size + (loneValue == null ? 0 : StoredValues.resultLength(loneValue) - 1) + tail.size());
        out.raw(head.toArray()).raw(entries.array(), 0, size);
        if (loneValue != null) {
            StoredValues.write(loneValue, out);
        }
        return out.raw(tail.toArray()).array();
    }
}
