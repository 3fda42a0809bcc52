package io.muster.node.relay;

import io.muster.protocol.eras.EraRange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** The entries that some results rest on: an era and an index for each of their groups. It is reused, to make no garbage. */
final class Sources {
    private final List<EraRange> ranges = new ArrayList<>(0);
    private final LongArrayList indexes = new LongArrayList(0);

    void add(EraRange range, long index) {
        int at = ranges.indexOf(range);
        if (at < 0) {
            ranges.add(range);
            indexes.add(index);
        } else {
            indexes.set(at, Math.max(index, indexAt(at)));
        }
    }

    int size() {
        return ranges.size();
    }

    EraRange rangeAt(int at) {
        return ranges.get(at);
    }

    long indexAt(int at) {
        return indexes.getLong(at);
    }

    void clear() {
        ranges.clear();
        indexes.clear();
    }
}
