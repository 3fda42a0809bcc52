package io.muster.node.identity;

import io.muster.node.link.Peers;
import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Versions;
import io.muster.storage.Store;
import io.muster.storage.compat.FolderTrial;
import java.util.Collection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The version that this node's cluster is at, as far as the node knows. Until it is raised, the node writes and sends only what
 * the previous release would. A node is first <em>pinned</em>, so that this release alone can open its folder or be its peer, and
 * the directory raises the cluster once all members are.
 *
 * <p>From version 7 on, every packet names its sender's version before anything else. So a node is raised before it reads anything of the new
 * version, even one that has joined by an old map or has come back on an old disk, and no log's marks ever fall.
 *
 * <p>Owned by the node's thread. Any thread may ask for {@link #number} and {@link #leastOfPeers}.
 */
public final class ClusterVersion {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterVersion.class);

    /** Added to the version in a packet's header. What would otherwise come first there is lower. */
    private static final int ANNOUNCED = 0x80;

    private final Store store;
    private final FolderTrial trial;
    private final Peers peers;
    private volatile int number;
    private volatile int leastOfPeers;

    /** A trial stops the whole cluster, and so needs no pins. */
    public ClusterVersion(Store store, Store.Contents contents, FolderTrial trial, Peers peers, int inMap) {
        this.peers = peers;
        this.store = store;
        this.trial = trial;
        byte[] saved = contents.records().get(Store.VERSION_KEY);
        number = saved == null ? Versions.VERSION_6 : saved[0];
        leastOfPeers = Math.max(store.format(), Versions.PREVIOUS);

        raiseTo(trial.isOn() ? Versions.CURRENT : inMap);
    }

    /** A folder of version 6 has no such record. */
    static void save(Store store, int version) {
        if (version > Versions.VERSION_6) {
            store.saveRecord(Store.VERSION_KEY, new byte[] {(byte) version});
        }
    }

    public int number() {
        return number;
    }

    /** Whether the node may send, and propose, what came with that version. */
    public boolean isAtLeast(int version) {
        return number >= version;
    }

    /** Those with which a primary marks its entries. */
    public LogRules rules() {
        return LogRules.served(number);
    }

    /** A peer that does not speak this version is refused. */
    public int leastOfPeers() {
        return leastOfPeers;
    }

    /** Whether the previous release can no longer start on this folder. */
    public boolean isPinned() {
        return store.format() == Versions.CURRENT;
    }

    /** It holds once {@link #isPinned} says so. */
    public void pin() {
        if (leastOfPeers < Versions.CURRENT) {
            LOG.info("Pinning this node to version {}: it can no longer go back", Versions.CURRENT);
        }
        pinTo(Versions.CURRENT);
    }

    private void pinTo(int version) {
        leastOfPeers = Math.max(leastOfPeers, version);
        store.raiseFormat(version);
    }

    /** The store keeps the order of writes, so the record is durable no later than any entry that rests on it. */
    public void raiseTo(int version) {
        if (version > number) {
            peers.flush(); // The packets that have been begun do not say so.
            pinTo(version);
            save(store, version);
            number = version;
            LOG.info("The cluster is at version {}", version);
        }
    }

    /** A trial says nothing, since it may be an old copy of a folder whose cluster has yet to be raised. */
    public Peers.Header before(Peers.Header rest, int self) {
        return new Peers.Header() {
            @Override
            public void write(int node, ByteWriter packet) {
                if (node != self && isAtLeast(Versions.VERSION_7) && !trial.isOn()) {
                    packet.u8(ANNOUNCED + number);
                }
                rest.write(node, packet);
            }

            @Override
            public ByteWriter writeWatermarks(ByteWriter out, Collection<Integer> nodes) {
                return rest.writeWatermarks(out, nodes);
            }
        };
    }

    public void readHeader(ByteReader packet) {
        if (packet.peek() >= ANNOUNCED) {
            int announced = packet.u8() - ANNOUNCED;
            if (announced < Versions.VERSION_7 || announced > Versions.CURRENT) {
                throw new MalformedException("its cluster is at version " + announced);
            }
            raiseTo(announced);
        }
    }
}
