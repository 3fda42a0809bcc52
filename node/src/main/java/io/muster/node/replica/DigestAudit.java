package io.muster.node.replica;

import io.muster.node.entry.Commands;
import io.muster.node.env.Lane;
import io.muster.node.link.Topic;
import io.muster.protocol.ByteReader;
import io.muster.replication.Membership;
import io.muster.storage.Store;
import io.muster.storage.disk.FileNames;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares one replica with its peers at the same index: by their digests, or after an exception by how many each has had.
 * One that is outvoted leaves, and its peers refill an empty one. It may be the only right one, so its state is first written
 * where {@code salvage} finds it.
 */
public final class DigestAudit {
    private static final Logger LOG = LoggerFactory.getLogger(DigestAudit.class);
    private static final long ASK_EVERY_MILLIS = 1000;
    private static final long LOOK_FOR_ROOM_MILLIS = 60_000;

    /** A bug that strikes at every audit must not fill the disk. */
    private static final int MOST_COPIES_OF_GROUP = 3;

    // What a message holds after its group. The first two are followed by an index and a finding.
    private static final int DIGEST = 0;
    private static final int FAULTS = 1;
    private static final int REQUEST = 2;

    private final NodeView view;
    private final Store store;
    private final ReplicaOutbox outbox;
    private final NodeBudget budget;
    private final Counts counts;
    private final ReplicaView group;

    private final Comparison digests = new Comparison(false);
    private final Comparison faults = new Comparison(true);

    private final Set<Integer> outvotedPeers = new TreeSet<>();

    private long confirmedFaults;
    private boolean differs;
    private boolean hasAgreed;
    private boolean requested;
    private long nextRequestAt;
    private boolean leaving;
    private boolean needsCopy;
    private boolean isOverruled;
    private long nextLeaveAt;

    /** Of all the audits on a node. */
    static final class Counts {
        long compared;
        long mismatches;
    }

    /** The latest audit of one kind that any replica has reported. */
    private final class Comparison {
        final boolean ofFaults;
        AuditTally tally = new AuditTally(0);

        // As of the last such entry that was applied here.
        long appliedAt;
        List<Integer> voters = List.of();
        int primary;

        Comparison(boolean ofFaults) {
            this.ofFaults = ofFaults;
        }

        /** A replica that is about to go says nothing, or another might yield at the same time. */
        void report(long index, long finding) {
            if (leaving) {
                return;
            }
            for (int node : group.raft().log().membership().everyone()) {
                if (node != view.self()) {
                    outbox.peers()
                            .begin(node, Lane.CONTROL, Topic.DIGEST)
                            .varint(group.id())
                            .u8(ofFaults ? FAULTS : DIGEST)
                            .varint(index)
                            .i64(finding);
                }
            }
            count(view.self(), index, finding);
        }

        void count(int node, long index, long finding) {
            if (index > tally.index) {
                tally = new AuditTally(index);
            }
            if (index == tally.index && tally.add(node, finding)) {
                noteDifference();
                Long own = tally.findingOf(view.self());
                // On trial, a difference refuses the upgrade, and nobody yields.
                if (index == appliedAt
                        && own != null
                        && !(differs && view.trial().isOn())) {
                    judge(own);
                }
            }
        }

        private void noteDifference() {
            counts.compared += !ofFaults && tally.size() > 1 && tally.findingOf(view.self()) != null ? 1 : 0;
            if (tally.differs()) {
                differs = true;
                counts.mismatches++;
                LOG.error(
                        "Group {}: the replicas' {} differ at {}",
                        group.id(),
                        ofFaults ? "counts of exceptions" : "states",
                        tally);
            } else if (!ofFaults
                    && tally.hasHeardAll(group.raft().log().membership().voters())) {
                differs = false;
                outvotedPeers.clear();
                hasAgreed |= tally.index == appliedAt
                        && tally.hasHeardAll(group.raft().log().membership().everyone());
            }
        }

        private void judge(Long own) {
            voters.stream()
                    .filter(node -> node != view.self() && tally.outvotes(node, voters, primary))
                    .forEach(outvotedPeers::add);
            if (tally.outvotes(view.self(), voters, primary)) {
                leave(ofFaults && own > confirmedFaults);
            } else if (ofFaults && own.equals(tally.majority(voters))) {
                confirmedFaults = own;
            }
        }
    }

    DigestAudit(NodeView view, Store store, ReplicaOutbox outbox, NodeBudget budget, Counts counts, ReplicaView group) {
        this.view = view;
        this.store = store;
        this.outbox = outbox;
        this.budget = budget;
        this.counts = counts;
        this.group = group;
    }

    /** Whether any two replicas have differed since all the voters last agreed. */
    public boolean differs() {
        return differs || isOverruled;
    }

    /** Since all the voters last agreed. */
    public Set<Integer> outvotedPeers() {
        return outvotedPeers;
    }

    /** Whether all the members have been found equal in this run. */
    public boolean hasAgreed() {
        return hasAgreed;
    }

    /** Whether answers may be given from a state that has had so many exceptions. Others may be this replica's alone. */
    boolean vouchesFor(long faultCount) {
        return faultCount <= confirmedFaults && !leaving;
    }

    boolean isLeaving() {
        return leaving;
    }

    /** Whether it is outvoted, and has yet to write its copy. */
    public boolean needsCopy() {
        return needsCopy;
    }

    void onCopied() {
        needsCopy = false;
    }

    /** The group has gone on without calls that this replica knows to be confirmed, as only old disks can make it. */
    void onOverruled() {
        if (!isOverruled) {
            LOG.error(
                    "Group {}: its other replicas have gone back in time, and lack calls that this one has",
                    group.id());
            isOverruled = true;
        }
        if (view.now() >= nextLeaveAt && !view.trial().isOn()) {
            nextLeaveAt = view.now() + LOOK_FOR_ROOM_MILLIS;
            leave(false);
        }
    }

    /** Its data must then stay until it has been copied. */
    boolean isOverruled() {
        return isOverruled;
    }

    /** @param silent whether the replica has answered nothing since it came to differ, so that it can go without a copy */
    private void leave(boolean silent) {
        if (leaving) {
            return;
        }
        long copies = store.outvotedCopies().stream()
                .filter(name -> FileNames.outvotedGroup(name) == group.id())
                .count();
        needsCopy = copies < MOST_COPIES_OF_GROUP
                && !budget.condition().isDiskLow()
                && store.freeBytes() - view.settings().diskReserveBytes()
                        > 2 * group.lazyState().size().bytes();
        leaving = needsCopy || silent;
        if (!leaving) {
            LOG.error(
                    "Group {}: this replica is outvoted, but stays until there is room to keep a copy of it",
                    group.id());
        }
    }

    /** Whether the primary should audit soon, even if nothing has changed. */
    boolean isUrgent() {
        return differs || requested;
    }

    /** A new primary may know nothing of a difference, and only another audit can end one. */
    void tick() {

        int primary = group.raft().leaderId();
        long now = view.now();
        boolean wantsAudit = differs || (!hasAgreed && view.trial().isOn());
        if (wantsAudit && primary >= 0 && primary != view.self() && now >= nextRequestAt) {
            nextRequestAt = now + ASK_EVERY_MILLIS;
            outbox.peers()
                    .begin(primary, Lane.CONTROL, Topic.DIGEST)
                    .varint(group.id())
                    .u8(REQUEST);
        }
    }

    /** Returns whether the digest must be taken here. */
    boolean apply(Commands.Audit entry, long index) {
        if (view.trial().isOn() && !isOfPresentPrimary(index)) {
            return false;
        }
        Comparison comparison = entry.ofFaults() ? faults : digests;
        Membership members = group.raft().log().membershipAt(index);
        requested &= entry.ofFaults();
        comparison.appliedAt = index;
        comparison.voters = members.voters();
        comparison.primary = entry.primary();
        if (entry.ofFaults()) {
            faults.report(index, group.lazyState().get().view().faults());
        }
        return !entry.ofFaults();
    }

    /** Entries of the earlier release can follow any other, and must be compared too. */
    private boolean isOfPresentPrimary(long index) {
        return group.raft().leaderId() >= 0
                && group.raft().log().termAt(index) == group.raft().term();
    }

    void onOwnDigest(long index, long digest) {
        digests.report(index, digest);
    }

    /** What a peer has found, or its request for an audit. */
    record Message(int kind, long index, long finding) {
        static Message read(ByteReader in) {
            int kind = in.upTo(REQUEST);
            return kind == REQUEST ? new Message(kind, 0, 0) : new Message(kind, in.varint(), in.i64());
        }
    }

    void onMessage(int from, Message message) {
        if (message.kind == REQUEST) {
            requested = true;
        } else {
            (message.kind == FAULTS ? faults : digests).count(from, message.index, message.finding);
        }
    }
}
