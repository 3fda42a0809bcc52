package io.muster.node.replica;

import io.muster.node.env.Lane;
import io.muster.node.link.Topic;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares one replica's digests with its peers', taken at the same index. One that is outvoted is refilled. */
final class DigestAudit {
    private static final Logger LOG = LoggerFactory.getLogger(DigestAudit.class);

    private final ReplicaServices services;
    private final Replicas groups;
    private final GroupReplica group;
    private final Map<Integer, Long> digests = new TreeMap<>();
    private long index;

    DigestAudit(ReplicaServices services, Replicas groups, GroupReplica group) {
        this.services = services;
        this.groups = groups;
        this.group = group;
    }

    void onOwnDigest(long atIndex, long digest) {
        for (int node : group.replica.log().membership().everyone()) {
            services.peers()
                    .begin(node, Lane.CONTROL, Topic.DIGEST)
                    .varint(group.id)
                    .varint(atIndex)
                    .i64(digest);
        }
    }

    void onDigest(int from, long atIndex, long digest) {
        if (atIndex > index) {
            index = atIndex;
            digests.clear();
        }
        if (atIndex < index || digests.put(from, digest) != null) {
            return;
        }
        Long own = digests.get(services.self());
        if (own == null || digests.size() == 1) {
            return;
        }
        groups.digestsCompared++;
        if (digests.values().stream().allMatch(own::equals)) {
            return;
        }
        groups.digestMismatches++;
        LOG.error("Group {}: the replicas' states differ at index {}: {}", group.id, index, digests);
        int voters = group.replica.log().membership().voters().size();
        if (digests.values().stream()
                .anyMatch(other -> !other.equals(own) && Collections.frequency(digests.values(), other) > voters / 2)) {
            groups.lifecycle.discard(group.id, group.replica.term(), "its state differs from the majority's");
        }
    }
}
