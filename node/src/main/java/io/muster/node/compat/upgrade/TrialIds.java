package io.muster.node.compat.upgrade;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/** One trial for each of some nodes. */
final class TrialIds {
    static final long NONE = 0;

    private final Map<Integer, Long> byNode = new TreeMap<>();

    long of(int node) {
        return byNode.getOrDefault(node, NONE);
    }

    void put(int node, long trial) {
        byNode.put(node, trial);
    }

    ByteWriter write(ByteWriter out) {
        out.varint(byNode.size());
        byNode.forEach((node, trial) -> out.varint(node).i64(trial));
        return out;
    }

    static TrialIds read(ByteReader in) {
        TrialIds ids = new TrialIds();
        for (int left = in.count(); left > 0; left--) {
            ids.put(in.natural(), in.i64());
        }
        return ids;
    }
}
