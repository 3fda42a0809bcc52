package io.muster.node.relay;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import java.util.List;
import java.util.random.RandomGenerator;

/** What a node tells a new client: a fresh id, the cluster's time, and some other nodes to turn to. */
final class Greeting {
    private Greeting() {}

    static void write(ByteWriter out, RelayNode home, RandomGenerator random) {
        out.varint(Frames.VERSION).text(home.clusterId()).i64(random.nextLong()).i64(random.nextLong());
        writeNodes(out.varint(home.announcedTime()), home, random);
        out.text(home.address());
    }

    static void writeNodes(ByteWriter out, RelayNode home, RandomGenerator random) {
        List<String> addresses = home.addresses();
        int count = Math.min(Frames.ADDRESSES_LISTED, addresses.size());
        out.varint(count);
        int first = count == 0 ? 0 : random.nextInt(addresses.size());
        for (int i = 0; i < count; i++) {
            out.text(addresses.get((first + i * addresses.size() / count) % addresses.size()));
        }
    }
}
