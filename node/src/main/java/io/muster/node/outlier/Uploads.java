package io.muster.node.outlier;

import io.muster.node.env.Lane;
import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import io.muster.protocol.ByteReader;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The spells, in cluster time, in which clients were sending large calls to this node or to any of its neighbours. */
public final class Uploads {
    /** The neighbours hear of an upload within this time. */
    public static final long TELL_EVERY_MILLIS = 100;

    /** The oldest are forgotten. */
    private static final int MOST_SPELLS = 4096;

    /** From their beginnings to their ends. None touch. */
    private final NavigableMap<Long, Long> spells = new TreeMap<>();

    /** Since when this node's clients have been uploading, as far as that is untold, or -1. */
    private long untoldSince = -1;

    public long millisBetween(long from, long until) {
        return spells.headMap(until, false).reversed().entrySet().stream()
                .takeWhile(spell -> spell.getValue() > from)
                .mapToLong(spell -> Math.min(spell.getValue(), until) - Math.max(spell.getKey(), from))
                .sum();
    }

    void tick(long time, boolean hasUploads, List<Integer> neighbours, Peers peers) {
        if (untoldSince >= 0 && (!hasUploads || time - untoldSince >= TELL_EVERY_MILLIS)) {
            add(untoldSince, time);
            neighbours.forEach(node -> peers.begin(node, Lane.CONTROL, Topic.UPLOADS)
                    .varint(untoldSince)
                    .varint(time));
            untoldSince = -1;
        }
        if (hasUploads && untoldSince < 0) {
            untoldSince = time;
        }
    }

    void read(ByteReader in) {
        add(in.varint(), in.varint());
    }

    void add(long from, long until) {
        Map.Entry<Long, Long> touching;
        while ((touching = spells.floorEntry(until)) != null && touching.getValue() >= from) {
            from = Math.min(from, touching.getKey());
            until = Math.max(until, touching.getValue());
            spells.remove(touching.getKey());
        }
        spells.put(from, until);
        if (spells.size() > MOST_SPELLS) {
            spells.pollFirstEntry();
        }
    }
}
