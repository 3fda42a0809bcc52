package io.muster.simulation.cluster;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Frames;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Tells whether a client has slept while all its nodes changed, after which the manual says that it needs a current DNS name. */
final class KnownAddresses {
    private final Cluster cluster;
    private final Set<String> sent = new HashSet<>();

    KnownAddresses(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Takes whole frames that have reached the client. */
    void read(byte[] frames) {
        for (ByteReader all = new ByteReader(frames); all.hasMore(); ) {
            int length = all.i32();
            ByteReader in = new ByteReader(frames, all.skip(length), length);
            int type = in.u8();
            if (type == Frames.WELCOME) {
                in.varint(); // The version.
                in.text(); // The cluster's id.
                in.skip(2 * Long.BYTES); // The client's id.
                in.varint(); // The cluster's time.
                readNodes(in);
            } else if (type == Frames.MOVE_ON && in.hasMore()) {
                readNodes(in);
            }
        }
    }

    private void readNodes(ByteReader in) {
        for (int left = in.count(); left > 0; left--) {
            sent.add(in.text());
        }
    }

    /** Takes the members' addresses from when the client was last connected, or none if it still is. */
    boolean isStranded(List<String> beforeSleep) {
        return !beforeSleep.isEmpty()
                && Stream.concat(beforeSleep.stream(), sent.stream())
                        .map(cluster::machineAt)
                        .noneMatch(Machine::isMember);
    }
}
