package io.muster.node;

import io.muster.node.combine.LedGroup;
import io.muster.node.combine.PileReceiver;
import io.muster.node.combine.PileSender;
import io.muster.node.env.NodeSettings;
import io.muster.node.link.Junctions;
import io.muster.node.replica.GroupReplica;
import io.muster.node.replica.Replicas;
import io.muster.node.route.Relays;
import io.muster.node.route.Router;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.PileVerdict;
import io.muster.protocol.Payload;
import io.muster.state.api.StateView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The node's routes and groups, as the sender and the receiver of piles see them. */
record PileGateway(int self, Router router, Junctions junctions, Replicas groups, Relays relays, NodeSettings settings)
        implements PileSender.Routes, PileReceiver.Surroundings {

    private record Term(GroupReplica group, long term) implements LedGroup {
        @Override
        public boolean isStillLed() {
            return group.ledTerm() == term;
        }

        @Override
        public boolean takesBulk() {
            return group.isReadyForTotals();
        }

        @Override
        public boolean log(Payload run, Runnable applied) {
            return isStillLed() && group.log(run, applied);
        }

        @Override
        public long appliedIndex() {
            return group.appliedIndex();
        }

        @Override
        public @Nullable StateView view() {
            return group.isBusy() ? null : group.state().view();
        }
    }

    @Override
    public int groupOf(int slot) {
        return router.groupOf(slot);
    }

    @Override
    public void forward(CallSection notices) {
        router.forward(List.of(notices));
    }

    @Override
    public void check(int[] slowGroups) {
        router.check(slowGroups);
    }

    @Override
    public long unaskedBytes() {
        long nodes = (long) junctions.gridWidth() * junctions.gridWidth();
        return junctions.areAlwaysTaken() ? 0 : settings.queuedBytes() / 4 / nodes;
    }

    @Override
    public @Nullable LedGroup ledGroup(int id, int home) {
        GroupReplica group = groups.ledFor(home, id);
        return group == null ? null : new Term(group, group.ledTerm());
    }

    @Override
    public long logWindowBytes() {
        return groups.bulkWindowBytes();
    }

    @Override
    public void passOn(int home, CallSection calls) {
        groups.onCalls(home, calls);
    }

    @Override
    public void sendVerdicts(int home, byte[] verdicts) {
        if (home == self) {
            relays.deliver(PileVerdict.RELAY, verdicts, 0, verdicts.length);
        } else {
            junctions.beginReplies(home, 0).varint(PileVerdict.RELAY).blob(verdicts);
        }
    }
}
