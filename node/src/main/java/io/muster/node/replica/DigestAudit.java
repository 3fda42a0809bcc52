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

    private final ReplicaServices services;
    private final Replicas groups;
    private final GroupReplica group;
    private final Replacement replacement;
    private final Comparison digests = new Comparison(false);
    private final Comparison faults = new Comparison(true);

    private long confirmedFaults;
    private boolean differs;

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
                            .varint(index)
                            .bool(ofFaults)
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
                if (index == appliedAt && own != null) {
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

    /** Whether answers may be given from a state that has had so many exceptions. Others may be this replica's alone. */
    boolean vouchesFor(long faultCount) {
        return faultCount <= confirmedFaults && !replacement.hasBegun();
    }

    void tick() {
        replacement.advance();
    }

    void apply(Commands.Audit entry, long index) {
        if (groups.isLoading()) {
            return;
        }
        Comparison comparison = entry.ofFaults() ? faults : digests;
        Membership members = group.replica.log().membershipAt(index);
        comparison.appliedAt = index;
        comparison.voters = members.voters();
        comparison.primary = entry.primary();
        if (entry.ofFaults()) {
            faults.report(index, group.state().view().faults());
        } else {
            groups.snapshots.audit(group);
        }
    }

    void onOwnDigest(long index, long digest) {
        digests.report(index, digest);
    }

    /** What a peer has found. */
    record Finding(long index, boolean ofFaults, long value) {
        static Finding read(ByteReader in) {
            return new Finding(in.varint(), in.bool(), in.i64());
        }
    }

    void onFinding(int from, Finding finding) {
        (finding.ofFaults ? faults : digests).count(from, finding.index, finding.value);
    }
}
