package io.muster.node.replica;

import io.muster.node.env.Lane;
import io.muster.node.flow.RoomOffer;
import io.muster.node.identity.GroupRecord;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.Member;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Versions;
import io.muster.replication.Entry;
import io.muster.replication.HardState;
import io.muster.replication.Membership;
import io.muster.replication.RaftMessage;
import io.muster.replication.ReplicaHost;
import io.muster.storage.Store;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Carries out one replica's effects on the node's store and links. */
final class GroupHost implements ReplicaHost {
    private static final long BUSY_LINK_BYTES = 1 << 20;

    private final NodeView view;
    private final Store store;
    private final ReplicaOutbox outbox;
    private final NodeBudget budget;
    private final ReplicaKeeper groups;
    private final FolderTrust trust;
    private final int id;
    private final RoomOffer offer;
    private GroupRecord record;
    private long appendedBytes;
    private double averageUse;

    GroupHost(
            NodeView view,
            Store store,
            ReplicaOutbox outbox,
            NodeBudget budget,
            ReplicaKeeper groups,
            FolderTrust trust,
            int id,
            RoomOffer offer,
            GroupRecord record) {
        this.offer = offer;
        this.view = view;
        this.store = store;
        this.outbox = outbox;
        this.budget = budget;
        this.groups = groups;
        this.trust = trust;
        this.id = id;
        this.record = record;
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
        return view.now();
    }

    @Override
    public RandomGenerator random() {
        return view.random();
    }

    @Override
    public void send(int node, RaftMessage message) {
        sendWithWatermarks(node, message, message.membersNamed());
    }

    @Override
    public void sendWithWatermarks(int node, RaftMessage message, Set<Integer> nodes) {
        ByteWriter out = outbox.send(node, ReplicaOutbox.laneOf(message), id, message, nodes);
        if (message instanceof RaftMessage.Ack) {
            offer.report().write(out);
        }
    }

    @Override
    public boolean hasWatermarksOfFive() {
        return view.version().isAtLeast(Versions.VERSION_7);
    }

    @Override
    public int ticketHolder() {
        return trust.ticketHolder();
    }

    @Override
    public void sendAsBulk(int node, RaftMessage.Append append) {
        outbox.send(node, Lane.BULK, id, append);
    }

    @Override
    public boolean isBulk(long bytes) {
        return outbox.peers().laneFor(bytes) == Lane.BULK;
    }

    @Override
    public boolean isLinkBusy(int node) {
        return outbox.peers().backlogBytes(node) >= BUSY_LINK_BYTES;
    }

    @Override
    public boolean isLinkFaulty(int node) {
        return outbox.peers().health().isFaulty(node);
    }

    @Override
    public boolean isLinkProven(int node) {
        return outbox.peers().health().isProven(node);
    }

    @Override
    public boolean givesWay() {
        return outbox.peers().health().givesWay();
    }

    @Override
    public void append(long index, Entry entry) {
        store.append(id, index, entry.term(), entry.bytes());
        appendedBytes += entry.length();
    }

    @Override
    public void save(HardState state) {
        record = record.with(state);
        store.saveRecord(id, record.encode());
    }

    @Override
    public long written() {
        return store.written();
    }

    @Override
    public long synced() {
        return store.synced();
    }

    @Override
    public long lineage() {
        return store.lineage();
    }

    @Override
    public boolean isSuspended() {
        return trust.isSuspended();
    }

    @Override
    public boolean isDiskMarked() {
        return trust.isMarked(id);
    }

    @Override
    public boolean isDiskProven() {
        return trust.isProven(id);
    }

    @Override
    public boolean isCopy() {
        return trust.isCopy();
    }

    @Override
    public boolean mayRecoverUnaided(boolean isSoleVoter) {
        return trust.mayRecoverUnaided(isSoleVoter);
    }

    @Override
    public @Nullable Set<Integer> excusedWitnesses() {
        return trust.excusedWitnesses();
    }

    @Override
    public boolean isCatchingUp() {
        return budget.condition().isCatchingUp();
    }

    @Override
    public boolean isRefused() {
        return trust.isRefused();
    }

    @Override
    public boolean isFitToLead() {
        return budget.condition().isFitToLead();
    }

    @Override
    public boolean isImpaired() {
        return view.states().codeOutage() != null;
    }

    @Override
    public boolean isDiskSlow() {
        return outbox.peers().health().isDiskSlow();
    }

    @Override
    public List<Integer> plannedNodes() {
        return view.map().get().nodesOf(id);
    }

    @Override
    public int plannedVoterCount() {
        GroupPlacement placement = view.map().get().group(id);
        return placement == null ? Integer.MAX_VALUE : placement.target().size();
    }

    /** Zones weigh more, since a machine's nodes are in one zone too. */
    @Override
    public int crowdingOf(List<Integer> nodes) {
        List<Member> members = nodes.stream()
                .map(view.map().get()::member)
                .filter(Objects::nonNull)
                .toList();
        return nodes.size() * nodes.size() * pairsAmong(members, Member::zone) + pairsAmong(members, Member::machine);
    }

    /** Counting pairs makes three in one place worse than two in each of two. */
    private static int pairsAmong(List<Member> members, Function<Member, String> place) {
        List<String> places = members.stream().map(place).toList();
        return places.stream()
                        .mapToInt(each -> Collections.frequency(places, each) - 1)
                        .sum()
                / 2;
    }

    @Override
    public void sendSnapshot(int node) {
        groups.sendSnapshot(id, node);
    }

    @Override
    public void removed(Membership proof) {
        groups.remove(id, proof);
    }

    @Override
    public void superseded(long term) {
        groups.discard(id, term, "version 0.1.0 forced the others to go on without it");
    }
}
