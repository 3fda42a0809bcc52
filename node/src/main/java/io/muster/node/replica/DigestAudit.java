package io.muster.node.replica;

import io.muster.node.entry.Commands;
import io.muster.node.env.Lane;
import io.muster.node.link.Topic;
import io.muster.protocol.ByteReader;
import io.muster.replication.Membership;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares one replica with its peers at the same index: by their digests, or after an exception by how many each has had.
 * One that is outvoted goes to its {@link Replacement}.
 */
final class DigestAudit {
    private static final Logger LOG = LoggerFactory.getLogger(DigestAudit.class);
    private static final long ASK_EVERY_MILLIS = 1000;

    // What a message holds after its group. The first two are followed by an index and a finding.
    private static final int DIGEST = 0;
    private static final int FAULTS = 1;
    private static final int REQUEST = 2;

    private final ReplicaServices services;
    private final Replicas groups;
    private final GroupReplica group;
    private final Replacement replacement;
    private final Comparison digests = new Comparison(false);
    private final Comparison faults = new Comparison(true);

    private long confirmedFaults;
    private boolean differs;
    private boolean hasAgreed;
    private boolean requested;
    private long nextRequestAt;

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
            if (replacement.hasBegun()) {
                return;
            }
            for (int node : group.replica.log().membership().everyone()) {
                if (node != services.self()) {
                    services.peers()
                            .begin(node, Lane.CONTROL, Topic.DIGEST)
                            .varint(group.id)
                            .u8(ofFaults ? FAULTS : DIGEST)
                            .varint(index)
                            .i64(finding);
                }
            }
            count(services.self(), index, finding);
        }

        void count(int node, long index, long finding) {
            if (index > tally.index) {
                tally = new AuditTally(index);
            }
            if (index == tally.index && tally.add(node, finding)) {
                noteDifference();
                Long own = tally.findingOf(services.self());
                // On trial, a difference refuses the upgrade, and nobody yields.
                if (index == appliedAt
                        && own != null
                        && !(differs && services.trial().isOn())) {
                    judge(own);
                }
            }
        }

        private void noteDifference() {
            groups.digestsCompared += !ofFaults && tally.size() > 1 && tally.findingOf(services.self()) != null ? 1 : 0;
            if (tally.differs()) {
                differs = true;
                groups.digestMismatches++;
                LOG.error(
                        "Group {}: the replicas' {} differ at {}",
                        group.id,
                        ofFaults ? "counts of exceptions" : "states",
                        tally);
            } else if (!ofFaults
                    && tally.hasHeardAll(group.replica.log().membership().voters())) {
                differs = false;
                hasAgreed |= tally.index == appliedAt
                        && tally.hasHeardAll(group.replica.log().membership().everyone());
            }
        }

        private void judge(Long own) {
            if (tally.outvotes(services.self(), voters, primary)) {
                replacement.begin(ofFaults && own > confirmedFaults);
            } else if (ofFaults && own.equals(tally.majority(voters))) {
                confirmedFaults = own;
                groups.activate(group);
            }
        }
    }

    DigestAudit(ReplicaServices services, Replicas groups, GroupReplica group) {
        this.services = services;
        this.groups = groups;
        this.group = group;
        replacement = new Replacement(services, groups, group);
    }

    /** Whether any two replicas have differed since all the voters last agreed. */
    boolean differs() {
        return differs;
    }

    /** Whether all the members have been found equal in this run. */
    boolean hasAgreed() {
        return hasAgreed;
    }

    /** Whether answers may be given from a state that has had so many exceptions. Others may be this replica's alone. */
    boolean vouchesFor(long faultCount) {
        return faultCount <= confirmedFaults && !replacement.hasBegun();
    }

    /** Whether the primary should audit soon, even if nothing has changed. */
    boolean isUrgent() {
        return differs || requested;
    }

    /** A new primary may know nothing of a difference, and only another audit can end one. */
    void tick() {
        replacement.advance();
        int primary = group.replica.leaderId();
        long now = services.clock().now();
        boolean wantsAudit = differs || (!hasAgreed && services.trial().isOn());
        if (wantsAudit && primary >= 0 && primary != services.self() && now >= nextRequestAt) {
            nextRequestAt = now + ASK_EVERY_MILLIS;
            services.peers()
                    .begin(primary, Lane.CONTROL, Topic.DIGEST)
                    .varint(group.id)
                    .u8(REQUEST);
        }
    }

    void apply(Commands.Audit entry, long index) {
        if (groups.isLoading() || (services.trial().isOn() && !isOfPresentPrimary(index))) {
            return;
        }
        Comparison comparison = entry.ofFaults() ? faults : digests;
        Membership members = group.replica.log().membershipAt(index);
        requested &= entry.ofFaults();
        comparison.appliedAt = index;
        comparison.voters = members.voters();
        comparison.primary = entry.primary();
        if (entry.ofFaults()) {
            faults.report(index, group.state().view().faults());
        } else {
            groups.snapshots.audit(group);
        }
    }

    /** Entries of the earlier release can follow any other, and must be compared too. */
    private boolean isOfPresentPrimary(long index) {
        return group.replica.leaderId() >= 0 && group.replica.log().termAt(index) == group.replica.term();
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
