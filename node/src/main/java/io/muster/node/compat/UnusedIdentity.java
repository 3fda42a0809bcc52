package io.muster.node.compat;

import io.muster.node.identity.Founder;
import io.muster.node.identity.GroupRecord;
import io.muster.node.identity.NodeIdentity;
import io.muster.replication.HardState;
import io.muster.storage.Store;
import java.util.Collection;

/**
 * In version 0.1.0, {@code init} gave a folder its identity and empty replicas at once. Run on an emptied disk, that makes
 * voters that have forgotten everything. So an identity that was never used is turned into a {@link Founder}'s plan.
 */
public final class UnusedIdentity {
    private UnusedIdentity() {}

    /** Whether that version prepared the folder, and none of its replicas has taken part in anything. */
    public static boolean isIn(Store.Contents contents) {
        NodeIdentity identity = NodeIdentity.load(contents);
        Collection<byte[]> replicas = contents.records().tailMap(0).values();
        return identity != null
                && identity.map().clusterId().equals(identity.map().clusterName())
                && !contents.damaged()
                && !replicas.isEmpty()
                && replicas.stream()
                        .allMatch(
                                record -> GroupRecord.decode(record).hardState().equals(HardState.FOUNDED));
    }

    /** The replicas go first, so that no crash can leave them to count in a cluster that the folder joins. */
    public static void turnIntoPlan(NodeIdentity identity, Store store, Store.Contents contents) {
        byte[] blank = GroupRecord.of(GroupRecord.Base.NONE, HardState.empty(0)).encode();
        contents.records().tailMap(0).keySet().forEach(group -> store.saveRecord(group, blank));
        Founder.prepare(store, identity.node(), identity.map());
        NodeIdentity.vacate(store);
    }
}
