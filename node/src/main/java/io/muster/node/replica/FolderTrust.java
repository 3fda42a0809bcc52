package io.muster.node.replica;

import io.muster.node.identity.FolderEvidence;
import io.muster.node.identity.GroupRecord;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.replication.Membership;
import io.muster.storage.Store;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What is known of how current this node's disk is. Its replicas share the disk, so they share that. */
public final class FolderTrust {
    private static final Logger LOG = LoggerFactory.getLogger(FolderTrust.class);

    private static final int INTACT_KEY = -2;
    private static final int INTACT_FORMAT = 1;
    private static final int MARKED_KEY = -114;

    private final Store store;
    private final BooleanSupplier isAnyTrusted;

    /**
     * The slots that this disk has held in a sound replica since it was last blank or damaged. If a group in them has no
     * record here, the node has only missed the split that made it, and has lost nothing. Counting it as lost would leave
     * the group stuck for good once one other disk really was lost.
     */
    private final SlotRanges intact;

    /**
     * The slots that marked replicas have held under the disk's present lineage. The disk has forgotten nothing of a group in
     * them, even if it missed the split that made the group, and the parent has since moved away.
     */
    private final SlotRanges marked;

    /** The slots that trusted replicas have held in this run. */
    private final SlotRanges proven = new SlotRanges(_ -> {});

    private @Nullable Set<Integer> excusedWitnesses;
    private FolderEvidence evidence = FolderEvidence.NONE;
    private int ticketHolder = Membership.NOBODY;
    private boolean suspended;
    private boolean staysAlone;
    private boolean hasAskedOperator;

    FolderTrust(Store store, BooleanSupplier isAnyTrusted) {
        this.store = store;
        intact = new SlotRanges(ranges ->
                save(INTACT_KEY, new ByteWriter().varint(INTACT_FORMAT).raw(ranges)));
        marked = new SlotRanges(
                ranges -> save(MARKED_KEY, new ByteWriter().i64(store.lineage()).raw(ranges)));
        this.isAnyTrusted = isAnyTrusted;
    }

    void load(Store.Contents contents) {
        byte[] saved = contents.records().get(INTACT_KEY);
        if (contents.damaged()) {
            intact.clear();
        } else if (saved != null) {
            ByteReader in = new ByteReader(saved);
            GroupRecord.expectFormat(in, INTACT_FORMAT, "the list of intact slots");
            intact.load(in);
        }
        ByteReader in = new ByteReader(contents.records().getOrDefault(MARKED_KEY, new byte[0]));
        if (in.hasMore() && in.i64() == store.lineage()) {
            marked.load(in);
        }
    }

    private void save(int key, ByteWriter record) {
        store.saveRecord(key, record.toArray());
    }

    void excuse(Set<Integer> absent, int holder) {
        if (!evidence.isRefusedByPartner()) {
            excusedWitnesses = absent;
            ticketHolder = holder;
        }
    }

    void noteSound(ReplicaView group) {
        intact.add(group.id(), group.end());
        if (group.raft().isMarked()) {
            marked.add(group.id(), group.end());
        }
        if (!group.raft().isRecovering()) {
            proven.add(group.id(), group.end());
        }
    }

    void suspend() {
        suspended = true;
    }

    void useEvidence(FolderEvidence latest) {
        evidence = latest;
    }

    /** Forgets whatever the mark, a ticket or the operator has said. */
    void doubt(boolean dataLost) {
        forgetProof();
        if (dataLost) {
            intact.clear();
        }
        marked.clear();
    }

    /** Forgets what holds only for one run. */
    void forgetProof() {
        excusedWitnesses = null;
        proven.clear();
    }

    boolean isIntact(int group) {
        return intact.contains(group);
    }

    /** A trusted partner that refuses the folder may have shared calls with a later one, and nobody else's word outweighs that. */
    boolean isSuspended() {
        return suspended || evidence.isRefusedByPartner();
    }

    boolean isRefusedByPartner() {
        return evidence.isRefusedByPartner();
    }

    /** Whether the folder is as good as lost, though it keeps its data until a vote lets it start over. */
    boolean isRefused() {
        return evidence.isRefusedByPartner() || (evidence.isRefused() && !isAnyTrusted.getAsBoolean());
    }

    /** While any peer refuses the folder, a replica cannot recover unaided, even if others on the disk are trusted. */
    boolean isAsGoodAsLost(boolean isRecovering) {
        return isRecovering ? evidence.isRefused() : isRefused();
    }

    /**
     * Old copies could agree among themselves, so peers that know better first get a chance to say so. A sole voter does
     * not count on that: its disk may be a snapshot from before the cluster grew.
     */
    boolean mayRecoverUnaided(boolean isSoleVoter) {
        if (evidence.isRefused()) {
            return false;
        } else if (excusedWitnesses != null) {
            return true;
        } else if (evidence.isListening()) {
            return false;
        }
        boolean needsOperator = isSoleVoter && evidence.isRestart() && !staysAlone;
        if (needsOperator && !hasAskedOperator) {
            hasAskedOperator = true;
            LOG.warn(
                    "After a reboot, a cluster of one cannot tell its disk from an old snapshot. It serves once you run"
                            + " `muster trust-disk`, or if it is started with --stays-alone");
        }
        return !needsOperator;
    }

    /** The operator says that no other node has joined this one, or will. */
    public void stayAlone(boolean stated) {
        staysAlone = stated;
    }

    public boolean staysAlone() {
        return staysAlone;
    }

    int ticketHolder() {
        return excusedWitnesses == null ? Membership.NOBODY : ticketHolder;
    }

    boolean isCopy() {
        return evidence.isCopy();
    }

    boolean isMarked(int group) {
        return marked.contains(group);
    }

    boolean isProven(int group) {
        return proven.contains(group);
    }

    @Nullable
    Set<Integer> excusedWitnesses() {
        return excusedWitnesses;
    }
}
