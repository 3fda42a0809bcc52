package io.muster.client;

import static io.muster.client.NodeFrames.welcomeFrom;
import static io.muster.client.ScriptedCluster.assertDidNotHappen;
import static io.muster.client.ScriptedCluster.assertUnknown;
import static io.muster.client.ScriptedCluster.failureOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ScriptedCluster.Connection;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Addresses that lead elsewhere than they seem to: to two clusters, through a load balancer, or to nodes that have left. */
class AddressesTest {
    private static final List<String> NODES = List.of("a:1", "b:1", "c:1");

    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void anAddressThatWasSilentIsAskedAgainBeforeTheNextCallOfAnIdleClient() {
        Muster muster = clientBesideASilentCluster();
        cluster.next().answer(0);
        cluster.silent.clear();
        cluster.run(10_000);

        CompletableFuture<?> add = muster.counter("index").addAndGetAsync(1);
        cluster.assertNothingSent();

        assertThat(failureOf(add)).isInstanceOf(DidNotHappenException.class).hasMessageContaining("two clusters");
    }

    @Test
    void aBusyClientAsksAgainBesideItsCalls() {
        Muster muster = clientBesideASilentCluster();
        cluster.next().answer(0);
        CompletableFuture<?> wait = muster.barrier("round", 2).awaitAsync();
        cluster.next();
        cluster.run(60_000);
        assertThat(connectionsTo("other:1")).hasSizeLessThan(10);

        cluster.silent.clear();
        cluster.run(33_000);

        assertUnknown(wait, Status.NO_ANSWER);
        assertDidNotHappen(muster.counter("index").addAndGetAsync(1), Status.NO_NAMESPACE);
    }

    @Test
    void twoClustersBehindOneBalancerAreRefused() {
        cluster.backends = Stream.of("home", "other")
                .flatMap(id -> NODES.stream().map(node -> welcomeFrom(node, id, NODES)))
                .toList();

        CompletableFuture<?> add =
                balanced().pinned().build(cluster).counter("index").addAndGetAsync(1);
        cluster.assertNothingSent();

        assertThat(failureOf(add)).isInstanceOf(DidNotHappenException.class).hasMessageContaining("two clusters");
    }

    @Test
    @ExpectedToFail("Each client sees just what it would see of one cluster")
    void twoClustersBehindABalancerThatKeepsEachClientToOneAreRefused() {
        List<CompletableFuture<Long>> adds = new ArrayList<>();
        for (String id : List.of("home", "other")) {
            cluster.backends = List.of(welcomeFrom("a:1", id, NODES));
            adds.add(balanced().pinned().build(cluster).counter("index").addAndGetAsync(1));
            cluster.run(1000);
        }

        assertThat(adds).anyMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void aNodeThatIsReachedAtItsOwnAddressIsGreetedOnce() {
        cluster.backends = List.of(welcomeFrom("a:1", "home", NODES));
        Muster.builder()
                .addresses("a:1")
                .pinned()
                .build(cluster)
                .counter("index")
                .addAndGetAsync(1);

        cluster.next();

        assertThat(cluster.connections).hasSize(1);
    }

    @Test
    void aPinnedClientThatIsToldToMoveOnDialsItsBalancerAgain() {
        Connection first = waitBehindABalancer(balanced().pinned());

        first.deliver(NodeFrames.moveOn());
        cluster.run(2000);

        assertThat(first.closed).isTrue();
        assertThat(cluster.next().connection().address).isEqualTo("balancer:1");
    }

    @Test
    void aClientThatCannotReachTheListedNodesLeavesAFrozenOneByWayOfItsBalancer() {
        cluster.down.addAll(NODES);
        Connection first = waitBehindABalancer(balanced());

        first.dropped = true;
        cluster.run(15_000);

        assertThat(first.closed).isTrue();
        assertThat(cluster.next().connection().address).isEqualTo("balancer:1");
    }

    @Test
    void aClientWhoseNodesHaveAllLeftGoesToThoseThatItsLastOneNamed() {
        Muster muster = ScriptedCluster.threeNodes().build(cluster);
        muster.counter("trees").addAndGetAsync(1);
        var call = cluster.next();
        call.answer(1);
        cluster.down.addAll(NODES);

        call.connection().deliver(NodeFrames.moveOn(List.of("d:1")));
        call.connection().breakOff();
        muster.counter("trees").addAndGetAsync(1);
        cluster.run(5000);

        assertThat(cluster.next().connection().address).isEqualTo("d:1");
    }

    /** Its first call has been sent. */
    private Muster clientBesideASilentCluster() {
        cluster.greetings.put("other:1", NodeFrames.welcome("other", 1, 0, List.of("other:1")));
        cluster.silent.add("other:1");
        Muster muster = Muster.builder().addresses("a:1,other:1").build(cluster);
        muster.counter("index").getAsync();
        cluster.run(900);
        return muster;
    }

    private Connection waitBehindABalancer(Muster.Builder builder) {
        cluster.backends =
                NODES.stream().map(node -> welcomeFrom(node, "home", NODES)).toList();
        builder.build(cluster).latch("done").awaitAsync();
        return cluster.next().connection();
    }

    private static Muster.Builder balanced() {
        return Muster.builder().addresses("balancer:1");
    }

    private List<Connection> connectionsTo(String address) {
        return cluster.connections.stream()
                .filter(connection -> connection.address.equals(address))
                .toList();
    }
}
