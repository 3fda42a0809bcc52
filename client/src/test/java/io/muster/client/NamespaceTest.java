package io.muster.client;

import static io.muster.client.ScriptedCluster.assertDidNotHappen;
import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Status;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class NamespaceTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void aTokenCarriesItsGenerationIntoEveryCall() {
        var created = threeNodes().build(cluster).namespaces().createAsync("night", Duration.ofHours(1));
        Received create = cluster.next();
        assertThat(create.call().operation()).isEqualTo("$namespaces all create [night, 3600000]");
        create.answer(4);
        assertThat(created.join().token()).isEqualTo("home/night/4");

        Muster worker = threeNodes().namespace("home/night/4").build(cluster);
        worker.counter("trees").getAsync();
        worker.namespaces().listAsync();
        assertThat(cluster.next().call().view().namespace()).isEqualTo(4);
        assertThat(cluster.next().call().view().namespace()).isEqualTo(CallHeader.DEFAULT_NAMESPACE);
    }

    @Test
    void aNameIsLookedUpBeforeAnyCallIsSent() {
        threeNodes().namespace("night").build(cluster).counter("trees").getAsync();
        cluster.next().connection().breakOff();
        Received find = cluster.next();
        assertThat(find.call().operation()).isEqualTo("$namespaces all resolve [night]");
        cluster.assertNothingSent();
        find.answer(6);
        assertThat(cluster.next().call().view().namespace()).isEqualTo(6);
    }

    @Test
    void aMissingNamespaceFailsEveryCall() {
        Counter trees =
                threeNodes().namespace("night").clientName("ada").build(cluster).counter("trees");
        var first = trees.incrementAndGetAsync();
        cluster.next().answer(null);
        assertDidNotHappen(first, Status.NO_NAMESPACE);
        assertDidNotHappen(trees.getAsync(), Status.NO_NAMESPACE);
    }

    @Test
    void aTokenFromAnotherClusterIsRefused() {
        var call = threeNodes()
                .namespace("other/night/4")
                .build(cluster)
                .counter("trees")
                .incrementAndGetAsync();
        var drop = threeNodes().build(cluster).namespaces().dropAsync(Namespace.parse("other/night/4"));
        cluster.assertNothingSent();
        assertDidNotHappen(call, Status.NO_NAMESPACE);
        assertDidNotHappen(drop, Status.NO_NAMESPACE);
    }

    @Test
    void aBadTokenIsExplained() {
        assertThatThrownBy(() -> threeNodes().namespace("night/4")).hasMessageContaining("CLUSTER_ID/NAME/GENERATION");
    }

    @Test
    void aLookUpThatIsTurnedBackGoesAheadOfTheCallsThatWaitForIt() {
        threeNodes().namespace("night").build(cluster).counter("trees").getAsync();
        cluster.next().refuse(Status.NOT_SENT);
        cluster.run(1000);
        cluster.next().answer(6);
        assertThat(cluster.next().call().view().namespace()).isEqualTo(6);
    }
}
