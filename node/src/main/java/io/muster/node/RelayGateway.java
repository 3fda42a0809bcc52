package io.muster.node;

import io.muster.node.env.NodeClock;
import io.muster.node.env.Ticker;
import io.muster.node.identity.ClusterVersion;
import io.muster.node.relay.MemberAddresses;
import io.muster.node.relay.RelayNode;
import io.muster.node.relay.Role;
import io.muster.node.route.Router;
import io.muster.node.wire.CallSection;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.protocol.CallView;
import io.muster.protocol.Versions;
import io.muster.state.api.GroupState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What relays may read of their node from any thread, and what they must ask of its own. */
record RelayGateway(
        int node,
        String address,
        Supplier<ClusterMap> map,
        NodeClock clock,
        Readiness readiness,
        Executor nodeThread,
        Ticker ticker,
        Router router,
        ShortcutOffers offers,
        GroupState.Factory states,
        ClusterVersion version,
        Supplier<Map<String, Long>> tenantQuotas,
        LongSupplier wallClock,
        OwnCalls userCalls)
        implements RelayNode {
    /** Answers calls of the node's own type. */
    interface OwnCalls {
        void answer(byte[] call, Role role, int origin, long tag);
    }

    @Override
    public String clusterId() {
        return map.get().clusterId();
    }

    @Override
    public long wallClockMillis() {
        return wallClock.getAsLong();
    }

    @Override
    public long quotaOfTenant(String prefix) {
        return tenantQuotas.get().getOrDefault(prefix, Long.MAX_VALUE);
    }

    @Override
    public long nowMillis() {
        return clock.now();
    }

    @Override
    public long clusterTime() {
        return clock.clusterTime();
    }

    @Override
    public boolean knowsClusterTime() {
        return readiness.knowsClusterTime();
    }

    @Override
    public boolean isServing() {
        return readiness.isServing();
    }

    @Override
    public boolean isStuck() {
        return clock.isStuck();
    }

    @Override
    public long largestCallBytes() {
        return readiness.largestCallBytes();
    }

    @Override
    public boolean takesContributionOf(long length) {
        return readiness.takesContributionOf(length);
    }

    @Override
    public long largestAttemptBytes() {
        return readiness.largestAttemptBytes();
    }

    @Override
    public List<Member> servingMembers() {
        return map.get().servingMembers();
    }

    @Override
    public boolean shareReplicas(int slot, int otherSlot) {
        return map.get().shareReplicas(slot, otherSlot);
    }

    @Override
    public List<String> memberAddresses() {
        return Stream.concat(MemberAddresses.addressesIn(map.get()), Stream.of(address))
                .toList();
    }

    @Override
    public byte[] routes() {
        return ShortcutOffers.routes(map.get());
    }

    @Override
    public byte[] offer() {
        return offers.offer();
    }

    @Override
    public boolean onlyFrees(CallView call) {
        return states.onlyFrees(call);
    }

    @Override
    public int clusterVersion() {
        return version.number();
    }

    @Override
    public boolean needsRaise(CallView call) {
        return !version.isAtLeast(Versions.CURRENT) && states.versionNeededBy(call) > version.number();
    }

    @Override
    public void forward(List<CallSection> sections) {
        nodeThread.execute(() -> {
            ticker.stir();
            ticker.noteInput();
            router.forward(sections);
        });
    }

    @Override
    public void checkRoutes(int[] slowGroups) {
        nodeThread.execute(() -> router.check(slowGroups));
    }

    @Override
    public void callNode(byte[] call, Role role, int origin, long tag) {
        nodeThread.execute(() -> userCalls.answer(call, role, origin, tag));
    }
}
