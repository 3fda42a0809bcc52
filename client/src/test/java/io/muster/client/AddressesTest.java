package io.muster.client;

import static io.muster.client.NodeFrames.welcomeFrom;
import static io.muster.client.ScriptedCluster.assertDidNotHappen;
import static io.muster.client.ScriptedCluster.failureOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.muster.client.ScriptedCluster.Connection;
import io.muster.protocol.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Addresses that lead elsewhere than they seem to: to two clusters, through a load balancer, or to nodes that have left. */
class AddressesTest {
    private static final List<String> NODES = List.of("a:1", "b:1", "c:1");

    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void anAddressInASilentClusterIsRefusedWithoutAskingThere() {
        cluster.silent.add("other:1");
        cluster.strangers.add("other:1");
        Muster muster = Muster.builder().addresses("a:1,other:1").build(cluster);
        CompletableFuture<?> add = muster.counter("index").addAndGetAsync(1);
        cluster.run(900);

        cluster.assertNothingSent();
        assertDidNotHappen(add, Status.NO_NAMESPACE);
        assertThat(failureOf(add)).hasMessageEndingWith("home@a:1,other:1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"home", "other"})
    void twoClustersBehindABalancerThatKeepsEachClientToOneAreRefused(String id) {
        cluster.strangers.add("balancer:1");
        cluster.backends = List.of(welcomeFrom("a:1", id, NODES));
        Muster muster = Muster.builder().addresses("balancer:1").build(cluster);
        CompletableFuture<?> add = muster.counter("index").addAndGetAsync(1);

        cluster.assertNothingSent();
        assertDidNotHappen(add, Status.NO_NAMESPACE);
        assertThat(failureOf(add)).hasMessageEndingWith(id + "@balancer:1");
    }

    @Test
    void aNamespaceCanBeCreatedWithoutTheIdAndItsTokenThenGivesThat() {
        cluster.strangers.add("balancer:1");
        Muster.Builder builder = Muster.builder().addresses("balancer:1").pinned();
        CompletableFuture<Namespace> created =
                builder.build(cluster).namespaces().createAsync("night");
        cluster.next().answer(7);

        CompletableFuture<Long> add = builder.namespace(created.join())
                .build(cluster)
                .counter("index")
                .addAndGetAsync(1);
        cluster.next().answer(1);

        assertThat(add).isCompletedWithValue(1L);
    }

    @Test
    void aClientWithAnIdRefusesTheOtherClusterBehindItsBalancer() {
        cluster.backends = List.of(welcomeFrom("a:1", "other", NODES));
        CompletableFuture<?> add = balanced().build(cluster).counter("index").addAndGetAsync(1);

        cluster.assertNothingSent();
        assertThat(failureOf(add)).hasMessageContaining("in cluster other, not home");
    }

    @Test
    void aMemberThatTheWelcomeLeavesOutIsVouchedForOnce() {
        cluster.down.add("unlisted:1");
        Muster muster = Muster.builder().addresses("a:1,unlisted:1").pinned().build(cluster);
        CompletableFuture<Long> add = muster.counter("index").addAndGetAsync(1);
        cluster.run(900);
        cluster.strangers.add("unlisted:1");
        cluster.next().connection().breakOff();
        cluster.run(900);
        cluster.next().answer(1);

        assertThat(add).isCompletedWithValue(1L);
    }

    @Test
    void idsThatDisagreeOrAreEmptyAreRefused() {
        assertThatIllegalArgumentException().isThrownBy(() -> Muster.builder().addresses("home@a:1,other@b:1"));
        assertThatIllegalArgumentException().isThrownBy(() -> Muster.builder().addresses("@a:1"));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> balanced().namespace("other/night/1").build(cluster))
                .withMessageContaining("home and other");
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

    private Connection waitBehindABalancer(Muster.Builder builder) {
        cluster.backends =
                NODES.stream().map(node -> welcomeFrom(node, "home", NODES)).toList();
        builder.build(cluster).latch("done").awaitAsync();
        return cluster.next().connection();
    }

    private static Muster.Builder balanced() {
        return Muster.builder().addresses("home@balancer:1");
    }
}
