package io.muster.client;

import static io.muster.client.ScriptedCluster.assertDidNotHappen;
import static io.muster.client.ScriptedCluster.failureOf;
import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ScriptedCluster.Connection;
import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HomeNodeTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Muster muster = threeNodes().build(cluster);

    private Connection waitOn(Muster client) {
        client.latch("done").awaitAsync();
        return cluster.next().connection();
    }

    @Test
    void aClientConnectsLazilyAndIsQuietWhenIdle() {
        cluster.run(1000);
        assertThat(cluster.connections).isEmpty();
        muster.counter("trees").getAsync();
        cluster.next().answer(0);
        cluster.run(600_000);
        assertThat(cluster.connections).singleElement().returns(0, connection -> connection.pings);
    }

    @Test
    void aWaitExchangesPingsAndStaysWithANodeThatAnswers() {
        Connection home = waitOn(muster);
        cluster.run(10_000);
        assertThat(home.pings).isEqualTo(11);
        assertThat(cluster.connections).hasSize(1);
    }

    @Test
    void aWaitPingsLateWhileItsNodeAnswersOtherClientsOfTheProcess() {
        Connection home = waitOn(muster);
        answerAnotherClientAt(home.address, 750);
        assertThat(home.pings).isZero();
        cluster.run(51);
        assertThat(home.pings).isOne();
    }

    @Test
    void aWaitThatWasSparedItsPingLeavesASilentNodeAsSoonAsAnyOther() {
        Connection home = waitOn(muster);
        answerAnotherClientAt(home.address, 500);
        cluster.silent.add(home.address);
        cluster.run(339);
        assertThat(home.closed).isFalse();
        cluster.run(2);
        assertThat(home.closed).isTrue();
    }

    @Test
    void aNodeThatTellsOneClientToMoveSparesTheOthersNoPing() {
        Connection home = waitOn(muster);
        answerAnotherClientAt(home.address, 150).deliver(NodeFrames.moveOn());
        cluster.run(51);
        assertThat(home.pings).isOne();
    }

    private Connection answerAnotherClientAt(String address, int millis) {
        Muster other = Muster.builder().addresses(address).pinned().build(cluster);
        for (int passed = 0; passed < millis; passed += 50) {
            other.counter("trees").getAsync();
            cluster.run(50);
            cluster.next().answer(0);
        }
        return cluster.connections.get(cluster.connections.size() - 1);
    }

    /** The worst moment to fall silent is just after answering a ping. */
    @ParameterizedTest
    @ValueSource(ints = {0, 300, 600, 1000, 2000, 3000, 60_000})
    void aSilentNodeLengthensAWaitByHalfAtMost(int leastMillis) {
        Connection home = waitOn(muster);
        cluster.run(leastMillis);
        int waitedMillis = leastMillis;
        for (int pings = home.pings; home.pings == pings; waitedMillis++) {
            cluster.run(1);
        }
        cluster.silent.add(home.address);
        int nextPingMillis = Math.max(200, Math.min(waitedMillis / 2, 1700));
        cluster.run(nextPingMillis + 139);
        assertThat(home.closed).isFalse();
        cluster.run(2);
        assertThat(home.closed).isTrue();
    }

    @Test
    void aCallBesideALongWaitLeavesASilentNodeAsSoonAsAny() {
        Connection home = waitOn(muster);
        cluster.run(60_000);
        cluster.silent.add(home.address);
        CompletableFuture<Long> read = muster.counter("trees").getAsync();
        cluster.run(340);
        assertThat(read).isNotDone();
        assertThat(home.closed).isTrue();
    }

    @Test
    void aSilentNodeIsLeftAfter340Millis() {
        Connection home = waitOn(muster);
        cluster.silent.add(home.address);
        cluster.run(339);
        assertThat(cluster.connections).hasSize(1);
        cluster.run(1);
        assertThat(cluster.next().connection().address).isNotEqualTo(home.address);
        assertThat(home.closed).isTrue();

        for (int i = 0; i < 20; i++) {
            assertThat(waitOn(threeNodes().build(cluster)).address).isNotEqualTo(home.address);
        }
    }

    @Test
    void aBulkCallOutwaitsAPauseButLeavesANodeThatStaysSilent() {
        muster.value("large").setAsync(new byte[200_000]);
        Connection home = cluster.next().connection();
        cluster.silent.add(home.address);
        cluster.run(1799);
        assertThat(cluster.connections).hasSize(1);
        cluster.run(200);
        assertThat(cluster.next().connection().address).isNotEqualTo(home.address);
    }

    /** A thread that moves hundreds of clients is late for the last of them. */
    @Test
    void aLateTickIsNoExcuseForANodeThatAnotherClientHasLeft() {
        Connection home = waitOn(muster);
        answerAnotherClientAt(home.address, 50).breakOff();
        cluster.silent.add(home.address);
        cluster.run(250);
        cluster.freeze(100);
        cluster.run(0);
        assertThat(home.closed).isTrue();
    }

    @Test
    void aNodeIsLeftAsSoonAsItHasBeenSilentToTheWholeProcess() {
        Connection home = waitOn(muster);
        answerAnotherClientAt(home.address, 50).breakOff();
        cluster.silent.add(home.address);
        cluster.run(299);
        assertThat(home.closed).isFalse();
        cluster.run(2);
        assertThat(home.closed).isTrue();
    }

    @Test
    void severalSilentNodesOfManyCostATenthOfASecondEach() {
        cluster.listed = List.of("a:1", "b:1", "c:1", "d:1", "e:1", "f:1", "g:1");
        waitOn(muster);
        cluster.run(1000);
        String survivor = muster.node().orElseThrow().equals("e:1") ? "d:1" : "e:1";
        cluster.listed.stream().filter(node -> !node.equals(survivor)).forEach(cluster.silent::add);
        cluster.run(450 + 5 * 125);
        assertThat(muster.node()).contains(survivor);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClientIsInvitedBackToTheNodeThatItHadToLeave(boolean isPinned) {
        Muster client = isPinned ? threeNodes().pinned().build(cluster) : muster;
        Connection first = waitOn(client);
        first.breakOff();
        cluster.run(1000);
        invite(cluster.next().connection(), first.address);
        cluster.run(300);
        assertThat(client.node()).contains(first.address);
        cluster.run(100_000);
        assertThat(cluster.connections).hasSize(3);
    }

    @Test
    void aPinnedClientTakesNoInvitationToANodeThatItWasNotGiven() {
        invite(waitOn(Muster.builder().addresses("a:1").pinned().build(cluster)), "b:1");
        cluster.run(10_000);
        assertThat(cluster.connections).hasSize(1);
    }

    @Test
    void aClientThatPrefersItsGivenNodeGoesBackUninvited() {
        Muster client = Muster.builder().addresses("a:1").preferGivenAddresses().build(cluster);
        Connection home = waitOn(client);
        cluster.down.add(home.address);
        home.breakOff();
        cluster.run(10_000);
        assertThat(client.node()).isPresent().get().isNotEqualTo(home.address);

        cluster.down.clear();
        cluster.run(10_000);
        assertThat(client.node()).contains(home.address);
    }

    @Test
    void anInvitationToANodeThatIsAwayGetsOneTryAndCostsNoConnection() {
        Connection home = waitOn(muster);
        cluster.silent.add("d:1");
        invite(home, "d:1");
        cluster.run(3_000_000);
        assertThat(cluster.connections).hasSize(2);
        assertThat(home.closed).isFalse();
    }

    private static void invite(Connection connection, String address) {
        connection.deliver(NodeFrames.frame(Frames.INVITATION, out -> out.text(address)));
    }

    @Test
    void shortDeadlinesDoNotHideASilentNode() {
        muster.ready();
        cluster.run(0);
        String home = muster.node().orElseThrow();
        cluster.silent.add(home);
        for (int i = 0; i < 10; i++) {
            muster.withDeadline(Duration.ofMillis(50)).counter("trees").getAsync();
            cluster.run(70);
        }
        assertThat(muster.node()).isPresent().get().isNotEqualTo(home);
    }

    @Test
    void aNodeThatHasJustBeenLateGets450Millis() {
        Connection home = waitOn(muster);
        cluster.silent.add(home.address);
        cluster.run(300);
        home.listener.progressed();
        cluster.run(449);
        assertThat(home.closed).isFalse();
        cluster.run(1);
        assertThat(home.closed).isTrue();
    }

    @Test
    void aSlowUploadCountsAsLife() {
        Connection home = waitOn(muster);
        home.congested = true;
        cluster.silent.add(home.address);
        for (int i = 0; i < 20; i++) {
            cluster.run(400);
            home.listener.progressed();
        }
        assertThat(cluster.connections).hasSize(1);
    }

    @Test
    void aPauseOfOurOwnIsNotBlamedOnTheNode() {
        cluster.answerDelayMillis = 400;
        muster.latch("done").awaitAsync();
        cluster.run(700);
        int before = cluster.connections.size();
        cluster.freeze(5000);
        cluster.run(100);
        assertThat(cluster.connections).hasSize(before);
    }

    @Test
    void slowNodesCauseNoStormOfConnections() {
        waitOn(muster);
        cluster.answerDelayMillis = 900;
        cluster.run(60_000);
        assertThat(cluster.connections).hasSizeLessThan(20);
        cluster.assertNothingSent();
    }

    @Test
    void reconnectsBackOffAndRecover() {
        cluster.down.addAll(List.of("a:1", "b:1", "c:1"));
        muster.latch("done").awaitAsync();
        cluster.run(10_000);
        assertThat(cluster.connections).hasSizeBetween(20, 50);
        cluster.down.clear();
        cluster.run(500);
        assertThat(cluster.next().call().view().isRetry()).isFalse();
    }

    @Test
    void aNodeThatNeverWelcomesIsPassedOver() {
        muster.latch("done").awaitAsync();
        cluster.silent.add(cluster.connections.get(0).address);
        cluster.run(500);
        assertThat(cluster.next().connection()).isSameAs(cluster.connections.get(1));
        assertThat(cluster.connections.get(0).closed).isTrue();
    }

    @Test
    void theOnlyNodeIsTriedAgainBesideAHandshakeThatHangs() {
        cluster.listed = List.of("a:1");
        Muster.builder().addresses("a:1").build(cluster).latch("done").awaitAsync();
        cluster.silent.add("a:1");
        cluster.run(1000);
        cluster.silent.clear();
        cluster.run(1000);
        assertThat(cluster.connections).hasSize(2);
        assertThat(cluster.next().connection()).isSameAs(cluster.connections.get(1));
    }

    @Test
    void moveOnMovesAtOnce() {
        Connection home = waitOn(muster);
        home.deliver(NodeFrames.moveOn());
        Received retry = cluster.next();
        assertThat(retry.connection().address).isNotEqualTo(home.address);
        assertThat(retry.call().view().isRetry()).isTrue();
    }

    @Test
    void aBacklogDoesNotGoRoundNodesThatAllSendTheClientOn() {
        allSendClientsOn();
        IntStream.range(0, 5000).forEach(i -> muster.counter("c" + i).incrementAndGetAsync());
        cluster.run(10_000);
        assertThat(cluster.takeAll().size()).isEqualTo(5000);

        String healed = muster.node().orElseThrow().equals("a:1") ? "b:1" : "a:1";
        cluster.greetings.remove(healed);
        cluster.run(1000);
        assertThat(muster.node()).contains(healed);
    }

    @Test
    void aFewCallsDoSinceOneOfThoseNodesMayServe() {
        allSendClientsOn();
        muster.counter("trees").incrementAndGetAsync();
        cluster.run(200);
        assertThat(cluster.takeAll())
                .extracting(call -> call.connection().address)
                .contains("a:1", "b:1", "c:1");
    }

    private void allSendClientsOn() {
        ByteWriter greeting = new ByteWriter().raw(NodeFrames.welcome("home", 9, 0, cluster.listed));
        greeting.raw(NodeFrames.moveOn());
        cluster.listed.forEach(node -> cluster.greetings.put(node, greeting.toArray()));
    }

    @Test
    void clientsGivenOneAddressSpreadEvenly() {
        cluster.listed = List.of("a:1", "b:1", "c:1");
        Map<String, Integer> homes = new HashMap<>();
        for (int i = 0; i < 900; i++) {
            Muster client = Muster.builder().addresses("a:1").build(cluster);
            client.ready();
            cluster.run(0);
            homes.merge(client.node().orElseThrow(), 1, Integer::sum);
        }
        assertThat(homes)
                .hasSize(3)
                .allSatisfy((node, clients) -> assertThat(clients).isBetween(250, 350));
    }

    @Test
    void aFleetThatIsSentOnAtOnceStaysSpread() {
        cluster.listed = IntStream.range(0, 48).mapToObj(i -> "n:" + i).toList();
        List<Muster> fleet = IntStream.range(0, 960)
                .mapToObj(i -> Muster.builder().addresses("n:0,n:1,n:2").build(cluster))
                .toList();
        fleet.forEach(client -> client.latch("done").awaitAsync());
        cluster.run(2000);

        cluster.listed.subList(36, 48).forEach(cluster.down::add);
        List.copyOf(cluster.connections).stream()
                .filter(connection -> !connection.closed)
                .forEach(connection -> connection.deliver(NodeFrames.moveOn()));
        cluster.run(1000);

        Map<String, Integer> homes = new HashMap<>();
        fleet.forEach(client -> homes.merge(client.node().orElseThrow(), 1, Integer::sum));
        assertThat(homes).allSatisfy((node, clients) -> assertThat(clients).isLessThan(70));
    }

    @Test
    void aClientGoesBackToItsGivenAddressWhenAllTheListedNodesHaveGone() {
        cluster.listed = IntStream.range(0, 200).mapToObj(i -> "old:" + i).toList();
        Muster client = Muster.builder().addresses("a:1").build(cluster);
        client.latch("done").awaitAsync();
        cluster.run(2000);
        assertThat(client.node()).isNotEqualTo(Optional.of("a:1"));

        cluster.down.addAll(cluster.listed);
        cluster.connections.get(cluster.connections.size() - 1).breakOff();
        cluster.run(500);
        assertThat(client.node()).contains("a:1");
    }

    @Test
    void listedNodesThatCannotBeReachedCostNothing() {
        cluster.listed = IntStream.range(0, 16).mapToObj(i -> "private:" + i).toList();
        cluster.silent.addAll(cluster.listed);
        Connection given = waitOn(Muster.builder().addresses("a:1").build(cluster));
        cluster.run(20_000);
        given.breakOff();
        cluster.run(500);
        assertThat(cluster.next().connection().address).isEqualTo("a:1");
    }

    @Test
    void aPinnedClientNeverLeavesItsNode() {
        cluster.listed = List.of("a:1", "b:1", "c:1");
        Connection home = waitOn(Muster.builder().addresses("a:1").pinned().build(cluster));
        home.deliver(NodeFrames.moveOn());
        home.dropped = true;
        cluster.run(10_000);
        assertThat(cluster.connections)
                .extracting(connection -> connection.address)
                .containsExactly("a:1", "a:1");
    }

    @Test
    void aClientSticksToTheClusterThatItFirstMet() {
        Connection home = waitOn(muster);
        for (String node : List.of("a:1", "b:1", "c:1")) {
            cluster.greetings.put(node, NodeFrames.welcome("other", 9, 0, List.of()));
        }
        home.breakOff();
        var call = muster.counter("trees").incrementAndGetAsync();
        cluster.run(500);
        cluster.assertNothingSent();
        assertThat(failureOf(call)).hasMessageContaining("it is in cluster other, not home");
        assertDidNotHappen(muster.counter("trees").incrementAndGetAsync(), Status.NO_NAMESPACE);
    }

    @Test
    void aCallThatTheOldClusterMayHaveRunIsUnknownOnceANamesakeHasReplacedIt() {
        var call = muster.counter("trees").incrementAndGetAsync();
        Connection home = cluster.next().connection();
        cluster.greetings.put("a:1", NodeFrames.welcome("home:5eed", 9, 0, List.of()));
        cluster.down.addAll(List.of("b:1", "c:1"));
        home.breakOff();
        cluster.run(500);
        assertThat(failureOf(call)).isInstanceOf(OutcomeUnknownException.class).hasMessageContaining("cluster is gone");
    }

    @Test
    void aClientWithAnIdPassesOverAnotherClusterThatAnswersFirst() {
        cluster.greetings.put("a:1", NodeFrames.welcome("other", 9, 0, List.of()));
        cluster.down.add("b:1");
        Muster client = Muster.builder().addresses("home@a:1,b:1").build(cluster);
        var call = client.counter("trees").getAsync();
        cluster.run(2000);
        assertThat(call).isNotDone();
        cluster.down.clear();
        cluster.run(2000);
        assertThat(client.node()).hasValueSatisfying(node -> assertThat(node).isIn("b:1", "c:1"));
    }

    @Test
    void oneAddressThatHasGoneToAnotherClusterIsPassedOver() {
        Connection home = waitOn(muster);
        cluster.greetings.put("a:1", NodeFrames.welcome("other", 9, 0, List.of()));
        cluster.down.addAll(List.of("b:1", "c:1"));
        home.breakOff();
        cluster.run(2000);
        cluster.down.clear();
        cluster.run(2000);
        assertThat(muster.node()).hasValueSatisfying(node -> assertThat(node).isIn("b:1", "c:1"));
    }

    @Test
    void aRefusedAuthTokenFailsAtOnce() {
        cluster.greetings.put("a:1", NodeFrames.goodbye(Status.DENIED.result("unknown token")));
        var ready = Muster.builder().addresses("a:1").build(cluster).ready();
        cluster.run(0);
        assertDidNotHappen(ready, Status.DENIED);
    }

    @Test
    void aNodeOfVersion1IsSaidToNeedAnUpgrade() {
        String itsWords = "not Muster's protocol: this node speaks version 1, not " + Frames.VERSION;
        cluster.greetings.put("a:1", NodeFrames.goodbye(Status.MALFORMED.result(itsWords)));
        var ready = Muster.builder().addresses("a:1").build(cluster).ready();
        cluster.run(0);
        assertDidNotHappen(ready, Status.MALFORMED);
        assertThat(ready).failsWithin(Duration.ZERO).withThrowableThat().withMessageEndingWith("upgrade the cluster");
    }

    @Test
    void anotherProtocolIsNamedAsTheCause() {
        cluster.greetings.put("a:1", "HTTP/1.1 400 Bad Request".getBytes(StandardCharsets.UTF_8));
        var ready = Muster.builder().addresses("a:1").build(cluster).ready();
        cluster.run(30_000);
        assertThat(failureOf(ready)).hasMessageContaining("a:1: it does not speak Muster's protocol");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7, 50})
    void framesMayBeCutAnywhere(int piece) {
        var first = muster.value("v").getAsync();
        var second = muster.value("v").getAsync();
        byte[] stream = new ByteWriter()
                .raw(NodeFrames.reply(cluster.next().call(), 0, Values.result("x".repeat(60))))
                .raw(NodeFrames.reply(cluster.next().call(), 0, Values.result("y")))
                .toArray();
        for (int at = 0; at < stream.length; at += piece) {
            cluster.connections.get(0).listener.received(stream, at, Math.min(piece, stream.length - at));
        }
        assertThat(first).isCompletedWithValue("x".repeat(60));
        assertThat(second).isCompletedWithValue("y");
    }

    @Test
    void callsAreHeldWhileTheLinkIsCongested() {
        Connection home = waitOn(muster);
        home.congested = true;
        muster.counter("a").getAsync();
        muster.counter("b").getAsync();
        cluster.next();
        cluster.assertNothingSent();
        home.listener.drained();
        assertThat(cluster.next().call().view().name()).hasToString("b");
    }

    @Test
    void aWaitEndsOnceTheNodesHaveRefusedItsTokenForLong() {
        var wait =
                ScriptedCluster.threeNodes().build(cluster).barrier("step", 2).awaitAsync();
        ScriptedCluster.Connection first = cluster.next().connection();
        byte[] denial = NodeFrames.goodbye(Status.DENIED.result("unknown token"));
        cluster.greetings.put("a:1", denial);
        cluster.down.addAll(List.of("b:1", "c:1"));
        first.breakOff();
        cluster.run(60_000);
        assertThat(wait).as("one node may merely be set up wrongly").isNotDone();

        cluster.down.remove("b:1");
        cluster.greetings.put("b:1", denial);
        cluster.run(30_000);
        assertThat(ScriptedCluster.failureOf(wait))
                .isInstanceOf(OutcomeUnknownException.class)
                .hasMessageContaining("unknown token");
    }
}
