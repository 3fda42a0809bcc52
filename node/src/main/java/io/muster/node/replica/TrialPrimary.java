package io.muster.node.replica;

import io.muster.node.entry.Commands;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.CombinedView;
import io.muster.node.wire.Envelopes;
import io.muster.placement.directory.Directory;
import io.muster.placement.directory.SystemTypes;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.replication.Leader;
import io.muster.state.records.Envelope;
import java.util.Set;
import java.util.function.Consumer;

/** What a primary does while its folder is on trial: it puts calls off, stops the group's clock, and has the replicas compared. */
final class TrialPrimary {
    private static final byte[] UPGRADING = Status.LATER.result("the cluster is being upgraded: see `muster status`");

    /** Nodes need these to learn who and where the members are. None of them adds or removes one. */
    private static final Set<String> DIRECTORY_METHODS =
            Set.of("map", Directory.CHANGES, Directory.SEED, Directory.ANNOUNCE);

    private static final long FIRST_AUDIT_GAP_MILLIS = 250;

    private final NodeView view;
    private final ReplicaOutbox outbox;
    private final DigestAudit audit;
    private final Leader leader;
    private final Proposer proposer;
    private long auditGapMillis = FIRST_AUDIT_GAP_MILLIS;
    private long nextAuditAt;

    TrialPrimary(NodeView view, ReplicaOutbox outbox, DigestAudit audit, Leader leader, Proposer proposer) {
        this.view = view;
        this.outbox = outbox;
        this.audit = audit;
        this.leader = leader;
        this.proposer = proposer;
    }

    void accept(CallSection calls, Consumer<CallSection> served) {
        for (Envelopes run = new Envelopes().wrap(calls.bytes(), calls.offset(), calls.length()); run.next(); ) {
            if (run.isCombined()) {
                CombinedView.read(run.body()).forEachSender(this::putOff);
            } else if (isServed(run.parseInto(new Envelope()).call())) {
                served.accept(calls.slice(run.start(), run.end()));
            } else {
                putOff(run.origin(), run.tag());
            }
        }
    }

    private static boolean isServed(CallView call) {
        return call.type().toString().equals(SystemTypes.CLUSTER)
                && DIRECTORY_METHODS.contains(call.method().toString());
    }

    private void putOff(int origin, long tag) {
        outbox.replies().send(origin, tag, UPGRADING);
    }

    /** The gaps double, since an audit spoils the one before if some replica is still at that. */
    void tick(long now, long longestGapMillis) {
        proposer.skipTime();
        if ((!audit.hasAgreed() || audit.isUrgent())
                && now >= nextAuditAt
                && leader.lagging().isEmpty()) {
            proposer.proposeGathered(); // Whatever this release's first entry converts is compared too.
            leader.propose(new Commands.Audit(view.self(), false).encode());
            nextAuditAt = now + auditGapMillis;
            auditGapMillis = Math.min(2 * auditGapMillis, longestGapMillis);
        }
    }
}
