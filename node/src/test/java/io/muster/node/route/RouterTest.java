package io.muster.node.route;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.JunctionSettings;
import io.muster.node.env.Lane;
import io.muster.node.env.Network;
import io.muster.node.env.NodeClock;
import io.muster.node.link.Junctions;
import io.muster.node.link.Leadership;
import io.muster.node.link.Peers;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.Envelopes;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.protocol.ByteWriter;
import io.muster.replication.Membership;
import io.muster.replication.Timing;
import io.muster.state.core.Slots;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 0 routes calls to one group, which the map has on nodes 1, 2 and 3. */
class RouterTest {
    private static final int SELF = 0;
    private static final int GROUP = 0;
    private static final List<Integer> VOTERS = List.of(1, 2, 3);
    private static final String CALL = "a call's bytes";

    private final Set<Integer> calledNodes = new TreeSet<>();
    private final Set<Integer> askedNodes = new TreeSet<>();
    private long nanos;
    private int newsForRelays;
    private final NodeClock clock = new NodeClock(() -> nanos);
    private final Peers peers = new Peers(SELF, new Wires(), clock, node -> "node-" + node + ":1", _ -> {});
    private final Router router;

    RouterTest() {
        peers.useHeader(new NoHeader());
        List<Member> members = IntStream.range(0, 4)
                .mapToObj(id -> Member.of(id, "node-" + id + ":1", "", "", "", ""))
                .toList();
        Relays relays = new Relays(0);
        relays.add(null, _ -> newsForRelays++);
        router = new Router(
                SELF,
                ClusterMap.genesis("test", members, List.of(VOTERS), VOTERS),
                clock,
                peers,
                new Junctions(SELF, peers, clock, JunctionSettings.DEFAULT),
                relays,
                (from, _) -> calledNodes.add(from),
                _ -> 0,
                Timing.DEFAULT);
    }

    @Test
    void callsGoToThePlannedPrimaryWithoutAnyQuestion() {
        assertThat(call()).containsExactly(1);
        assertThat(askedNodes).isEmpty();
    }

    @Test
    void aGuessThatProvesRightSendsNothingAgain() {
        call();
        tell(1, 5, 1);
        assertThat(newsForRelays).isZero();
    }

    @Test
    void aLaterTermMovesCallsAndHasRelaysSendThemAgain() {
        call();
        tell(3, 5, 2);
        assertThat(newsForRelays).isOne();
        assertThat(call()).containsExactly(2);
    }

    @Test
    void newsOfAnEarlierTermIsIgnored() {
        tell(2, 5, 2);
        tell(1, 4, 1);
        assertThat(call()).containsExactly(2);
    }

    @Test
    void callsForThisNodeSkipTheNetwork() {
        tell(SELF, 5, SELF);
        assertThat(call()).containsExactly(SELF);
    }

    @Test
    void whenThePrimaryStepsDownEveryReplicaIsAskedAndCallsWait() {
        tell(1, 5, 1);
        call();
        tell(1, 5, Membership.NOBODY);
        assertThat(call()).isEmpty();
        assertThat(askedNodes).containsExactlyElementsOf(VOTERS);
    }

    @Test
    void slowCallsQuestionThePrimaryFirstAndThenEveryReplica() {
        call();
        checkAfter(100);
        assertThat(askedNodes).containsExactly(1);
        checkAfter(100);
        assertThat(askedNodes).containsExactlyElementsOf(VOTERS);
    }

    @Test
    void aSplitIsLearnedFromThePrimaryBeforeTheMapHasIt() {
        int child = Slots.COUNT / 2;
        router.onLeadership(2, GROUP, new Leadership(5, 2, child, VOTERS));
        assertThat(router.groupIds()).contains(GROUP, child);
        assertThat(call(child)).containsExactly(2);
    }

    private Set<Integer> call() {
        return call(GROUP);
    }

    private Set<Integer> call(int group) {
        calledNodes.clear();
        byte[] bytes = CALL.getBytes(StandardCharsets.ISO_8859_1);
        router.forward(List.of(new CallSection(group, Envelopes.Kind.WRITES, bytes, 0, bytes.length)));
        peers.flush();
        return calledNodes;
    }

    private void tell(int from, long term, int primary) {
        router.onLeadership(from, GROUP, new Leadership(term, primary, Slots.COUNT, VOTERS));
    }

    private void checkAfter(long millis) {
        nanos += millis * 1_000_000;
        clock.advance();
        router.check(new int[] {GROUP});
        peers.flush();
    }

    private final class Wires implements Network {
        @Override
        public void send(int peer, String address, Lane lane, byte[] packet, int length) {
            boolean hasCall = new String(packet, 0, length, StandardCharsets.ISO_8859_1).contains(CALL);
            (hasCall ? calledNodes : askedNodes).add(peer);
        }

        @Override
        public void reset(int peer) {}
    }

    private static final class NoHeader implements Peers.Header {
        @Override
        public void write(int node, ByteWriter packet) {}

        @Override
        public ByteWriter writeWatermarks(ByteWriter out, Collection<Integer> nodes) {
            return out;
        }
    }
}
