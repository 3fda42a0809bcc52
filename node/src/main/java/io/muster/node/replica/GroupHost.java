package io.muster.node.replica;

import io.muster.node.env.Lane;
import io.muster.node.flow.RoomOffer;
import io.muster.node.flow.RoomReport;
import io.muster.node.identity.GroupRecord;
import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import io.muster.placement.map.Member;
import io.muster.protocol.ByteWriter;
import io.muster.replication.Entry;
import io.muster.replication.HardState;
import io.muster.replication.Membership;
import io.muster.replication.MessageCodec;
import io.muster.replication.RaftMessage;
import io.muster.replication.ReplicaHost;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Carries out one replica's effects on the node's store and links. */
final class GroupHost implements ReplicaHost {
    private static final long BUSY_LINK_BYTES = 1 << 20;

    private final ReplicaServices services;
    private final Replicas groups;
    private final int id;
    private final RoomOffer offer;
    private GroupRecord record;
    private long appendedBytes;
    private double averageUse;

    GroupHost(ReplicaServices services, Replicas groups, int id, RoomOffer offer, GroupRecord record) {
        this.offer = offer;
        this.services = services;
        this.groups = groups;
        this.id = id;
        this.record = record;
    }

    /** Returns the packet, which ends with the message. */
    static ByteWriter send(Peers peers, int node, int group, RaftMessage message) {
        return send(peers, node, message.isUrgent() ? Lane.CONTROL : Lane.DATA, group, message);
    }

    private static ByteWriter send(Peers peers, int node, Lane lane, int group, RaftMessage message) {
        boolean answered = message instanceof RaftMessage.Append
                || message instanceof RaftMessage.VoteRequest
                || message instanceof RaftMessage.RecoveryRequest;
        Set<Integer> members = message.membersNamed();
        ByteWriter out = !members.isEmpty()
                ? peers.beginWithWatermarks(node, lane, Topic.REPLICATION, members)
                : answered ? peers.ask(node, lane, Topic.REPLICATION) : peers.begin(node, lane, Topic.REPLICATION);
        MessageCodec.write(out.varint(group), message, peers::writeBlob);
        return out;
    }

    GroupRecord record() {
        return record;
    }

    GroupRecord.Base base() {
        return record.base();
    }

    void saveBase(GroupRecord.Base base, HardState state) {
        record = GroupRecord.of(base, state);
        save(state);
    }

    /** Bytes logged in a millisecond, averaged over about {@code spanMillis}. It was last asked {@code millis} ago. */
    double averageUse(long millis, double spanMillis) {
        averageUse = (averageUse * spanMillis + appendedBytes) / (spanMillis + millis);
        appendedBytes = 0;
        return averageUse;
    }

    @Override
    public long now() {
        return services.clock().now();
    }

    @Override
    public RandomGenerator random() {
        return services.random();
    }

    @Override
    public void send(int node, RaftMessage message) {
        ByteWriter out = send(services.peers(), node, id, message);
        if (message instanceof RaftMessage.Ack) {
            new RoomReport(
                            offer.room(),
                            offer.wantsSnapshot,
                            groups.throttle.offeredPace(),
                            groups.longDeletes.offeredBytes())
                    .write(out);
        }
    }

    @Override
    public void sendAsBulk(int node, RaftMessage.Append append) {
        send(services.peers(), node, Lane.BULK, id, append);
    }

    @Override
    public boolean isLinkBusy(int node) {
        return services.peers().backlogBytes(node) >= BUSY_LINK_BYTES;
    }

    @Override
    public boolean isLinkFaulty(int node) {
        return services.peers().health().isFaulty(node);
    }

    @Override
    public boolean isLinkProven(int node) {
        return services.peers().health().isProven(node);
    }

    @Override
    public boolean givesWay() {
        return services.peers().health().givesWay();
    }

    @Override
    public void append(long index, Entry entry) {
        services.store().append(id, index, entry.term(), entry.bytes());
        appendedBytes += entry.length();
    }

    @Override
    public void save(HardState state) {
        record = record.with(state);
        services.store().saveRecord(id, record.encode());
    }

    @Override
    public long written() {
        return services.store().written();
    }

    @Override
    public long synced() {
        return services.store().synced();
    }

    @Override
    public long lineage() {
        return services.store().lineage();
    }

    @Override
    public boolean isSuspended() {
        return groups.trust.isSuspended();
    }

    @Override
    public boolean isDiskMarked() {
        return groups.trust.isMarked(id);
    }

    @Override
    public boolean isDiskProven() {
        return groups.trust.isProven(id);
    }

    @Override
    public boolean isCopy() {
        return groups.trust.isCopy();
    }

    @Override
    public boolean mayRecoverUnaided(boolean isSoleVoter) {
        return groups.trust.mayRecoverUnaided(isSoleVoter);
    }

    @Override
    public @Nullable Set<Integer> excusedWitnesses() {
        return groups.trust.excusedWitnesses();
    }

    @Override
    public boolean isCatchingUp() {
        return services.condition().isCatchingUp();
    }

    @Override
    public boolean isRefused() {
        return groups.trust.isRefused();
    }

    @Override
    public boolean isFitToLead() {
        return services.condition().isFitToLead();
    }

    @Override
    public boolean isImpaired() {
        return services.states().codeOutage() != null;
    }

    @Override
    public boolean isDiskSlow() {
        return services.condition().isDiskSlow();
    }

    @Override
    public List<Integer> plannedNodes() {
        return services.map().get().nodesOf(id);
    }

    /** Zones weigh more, since a machine's nodes are in one zone too. */
    @Override
    public int crowdingOf(List<Integer> nodes) {
        List<Member> members = nodes.stream()
                .map(services.map().get()::member)
                .filter(Objects::nonNull)
                .toList();
        return nodes.size() * repeatsAmong(members, Member::zone) + repeatsAmong(members, Member::machine);
    }

    private static int repeatsAmong(List<Member> members, Function<Member, String> place) {
        return members.size() - (int) members.stream().map(place).distinct().count();
    }

    @Override
    public void sendSnapshot(int node) {
        groups.snapshots.requestTransfer(id, node);
    }

    @Override
    public void removed(Membership proof) {
        groups.lifecycle.remove(id, proof);
    }

    @Override
    public void superseded(long term) {
        groups.lifecycle.discard(id, term, "version 0.1.0 forced the others to go on without it");
    }
}
