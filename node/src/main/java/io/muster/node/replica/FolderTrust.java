package io.muster.node.replica;

import io.muster.node.identity.FolderEvidence;
import io.muster.storage.Store;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What is known of how current this node's disk is. Its replicas share the disk, so they share that. */
public final class FolderTrust {
    private static final Logger LOG = LoggerFactory.getLogger(FolderTrust.class);

    private final IntactSlots intact;
    private final MarkedSlots marked;
    private final BooleanSupplier isAnyTrusted;

    /** The slots that trusted replicas have held in this run. */
    private final SlotRanges proven = new SlotRanges();

    private @Nullable Set<Integer> excusedWitnesses;
    private FolderEvidence evidence = FolderEvidence.NONE;
    private boolean suspended;
    private boolean staysAlone;
    private boolean hasAskedOperator;

    FolderTrust(Store store, BooleanSupplier isAnyTrusted) {
        intact = new IntactSlots(store);
        marked = new MarkedSlots(store);
        this.isAnyTrusted = isAnyTrusted;
    }

    void load(Store.Contents contents) {
        intact.load(contents);
        marked.load(contents);
    }

    void excuse(Set<Integer> absent) {
        if (!evidence.isRefusedByPartner()) {
            excusedWitnesses = absent;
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
        excusedWitnesses = null;
        if (dataLost) {
            intact.clear();
        }
        proven.clear();
        marked.clear();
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
