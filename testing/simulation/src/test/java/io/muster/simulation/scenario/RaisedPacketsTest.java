package io.muster.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.node.env.Network;
import io.muster.node.env.NodeClock;
import io.muster.node.identity.ClusterVersion;
import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Versions;
import io.muster.storage.Store;
import io.muster.storage.StoreSettings;
import io.muster.storage.StoreThreads;
import io.muster.storage.compat.FolderTrial;
import io.muster.storage.log.LogStore;
import io.muster.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RaisedPacketsTest implements Network, Peers.Header {
    private final List<byte[]> sent = new ArrayList<>();
    private final Peers peers = new Peers(0, this, new NodeClock(() -> 0), _ -> "peer:1", _ -> {});

    @Test
    void aMessageFromAfterTheRaiseSharesNoPacketWithOneFromBefore() {
        ClusterVersion sender = unraised();
        peers.useHeader(sender.before(this, 0));
        peers.begin(1, Lane.DATA, Topic.WHO_LEADS).u8(Versions.PREVIOUS);
        sender.raiseTo(Versions.CURRENT);
        peers.begin(1, Lane.DATA, Topic.WHO_LEADS).u8(Versions.CURRENT);
        peers.flush();

        assertThat(sent).hasSize(2).allSatisfy(packet -> {
            ClusterVersion receiver = unraised();
            ByteReader in = new ByteReader(packet);
            in.varint();
            receiver.readHeader(in);
            assertThat(receiver.number()).isEqualTo(packet[packet.length - 1]);
        });
    }

    private ClusterVersion unraised() {
        StoreThreads idle = new StoreThreads(_ -> {}, _ -> {}, _ -> {}, _ -> {}, _ -> {});
        SplittableRandom random = new SplittableRandom(1);
        Store store = new LogStore(new MemoryDisk(random), StoreSettings.defaults(), idle, random);
        return new ClusterVersion(store, store.load(), FolderTrial.NONE, peers, Versions.PREVIOUS);
    }

    @Override
    public void send(int peer, @Nullable String address, Lane lane, byte[] packet, int length) {
        sent.add(Arrays.copyOf(packet, length));
    }

    @Override
    public void reset(int peer) {}

    @Override
    public void write(int node, ByteWriter packet) {}

    @Override
    public ByteWriter writeWatermarks(ByteWriter out, Collection<Integer> nodes) {
        return out;
    }
}
