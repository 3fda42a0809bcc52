package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.Node;
import io.muster.node.status.VersionStatus;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Versions;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.storage.memory.EarlierRelease;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that the previous release has founded, and on whose nodes this release now runs. */
class RollingUpgradeStoriesTest extends TrialStory {
    private static final DeclaredType DIAL = new DeclaredType("dial", Dial::new, Map.of())
            .withMethodsSince(
                    Versions.CURRENT, Map.of("turn", ObjectType.Effect.UPDATES, "look", ObjectType.Effect.READS));

    /** The log is too short to set off a snapshot, so only the raise does. */
    @Override
    Setup setup() {
        return super.setup().beginAtPreviousVersion().withType(DIAL).logBytes(1 << 30);
    }

    @Test
    void finishingRaisesEvenAnIdleGroupAndLeavesNoOldEntry() {
        add(3);
        finish();

        for (Machine machine : cluster.members()) {
            assertThat(canGoBack(machine)).isFalse();
            restart(machine);
            assertThat(machine.running().node().replicas())
                    .isNotEmpty()
                    .allMatch(replica -> replica.savedVersion() == Versions.CURRENT);
        }
        assertReturns(send(GET), 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"turn", "look"})
    void aNewMethodIsRefusedUntilThenAndServedAtOnceAfterwards(String method) {
        SimulatedClient client = clientOnlyOf(b);
        CompletableFuture<Object> early = callDial(client, method);
        world.runUntil(early::isDone, MINUTE);
        assertThat(early.exceptionNow()).hasMessageContainingAll(method, "muster upgrade finish");

        cluster.operator().finishUpgrade();
        assertThat(world.runUntil(() -> b.running().node().version().isAtLeast(Versions.CURRENT), MINUTE))
                .isTrue();
        assertThat(valueOf(callDial(client, method))).isEqualTo((long) Versions.CURRENT);
    }

    @Test
    void nobodyIsPinnedWhileAMemberIsDown() {
        c.crash();
        cluster.operator().finishUpgrade();
        world.runFor(5 * SECOND);
        assertThat(cluster.members()).allMatch(RollingUpgradeStoriesTest::canGoBack);

        c.start();
        within(MINUTE, cluster.operator()::isUpgradeFinished);
    }

    @Test
    void aNodeThatJoinsAfterThePinsVoidsTheRaise() {
        cluster.members()
                .forEach(machine -> tell(machine, node -> node.version().pin()));
        within(
                SECOND,
                () -> cluster.members().stream()
                        .allMatch(machine -> versionsOf(machine).pinned()));
        long roster = cluster.newestMap().header().rosterVersion();
        Machine newcomer = cluster.operator().join();
        within(MINUTE, () -> newcomer.running() != null);

        tell(a, node -> node.raiseCluster(roster));
        world.runFor(5 * SECOND);
        assertThat(cluster.newestMap().clusterVersion()).isEqualTo(Versions.PREVIOUS);
        assertThat(canGoBack(newcomer)).isTrue();

        finish();
        assertThat(canGoBack(newcomer)).isFalse();
    }

    /** The pins come at 50 ms and the raise at 150 ms, and each takes a few. */
    static IntStream instants() {
        return IntStream.concat(
                IntStream.rangeClosed(50, 56),
                IntStream.rangeClosed(150, 230).filter(millis -> millis < 160 || millis % 10 == 0));
    }

    @ParameterizedTest
    @MethodSource("instants")
    void thePrimaryMayLosePowerAtAnyStep(int millis) {
        finishWith(millis, () -> {
            a.cutPower();
            world.after(SECOND, a::start);
        });
    }

    @ParameterizedTest
    @MethodSource("instants")
    void allNodesMayBeKilledAtAnyStep(int millis) {
        finishWith(millis, () -> cluster.members().forEach(this::restart));
    }

    @Test
    void anUpgradeFromAnOlderFormatRaisesTheVersionByItself() {
        add(3);
        upgradeAll();

        within(MINUTE, cluster.operator()::isUpgradeFinished);
        assertThat(valueOf(callDial(clientOf(a), "turn"))).isEqualTo((long) Versions.CURRENT);
        assertReturns(send(GET), 3);
    }

    @Test
    void foldersFromBeforeAndAfterTheRaiseAreSalvagedTogether() {
        add(3);
        MemoryDisk.Copy before = c.drive().disk().copy();
        assertThat(new Salvaged(List.of(before)).versions()).containsOnly(Versions.PREVIOUS);
        finish();
        add(2);

        Salvaged salvaged = new Salvaged(List.of(before, a.drive().disk().copy()));
        assertThat(salvaged.versions()).containsOnly(Versions.CURRENT);
        assertThat(salvaged.counter(ADD.name())).isEqualTo(5);
    }

    private void finishWith(int millis, Runnable fault) {
        SimulatedClient adder = keepAdding(MILLISECOND);
        cluster.operator().finishUpgrade();
        world.runFor(millis * MILLISECOND);
        fault.run();
        assertThat(world.pollUntil(cluster.operator()::isUpgradeFinished, 50 * MILLISECOND, MINUTE))
                .isTrue();
        untilHealthy();
        adder.kill();
        assertThat(cluster.members()).noneMatch(RollingUpgradeStoriesTest::canGoBack);
    }

    private void finish() {
        cluster.operator().finishUpgrade();
        within(MINUTE, cluster.operator()::isUpgradeFinished);
    }

    private static CompletableFuture<Object> callDial(SimulatedClient client, String method) {
        return method.equals("look")
                ? client.muster().readAsync("dial", "d", method)
                : client.muster().callAsync("dial", "d", method);
    }

    private static void tell(Machine machine, Consumer<Node> order) {
        machine.running().execute(() -> order.accept(machine.running().node()));
    }

    private static VersionStatus versionsOf(Machine machine) {
        return machine.running().status().versions();
    }

    private static boolean canGoBack(Machine machine) {
        return EarlierRelease.startsOn(machine.drive().disk(), Versions.PREVIOUS);
    }

    /** Answers with the version of its call's rules. */
    private static final class Dial implements LiveObject {
        @Override
        public ObjectType type() {
            return DIAL;
        }

        @Override
        public void apply(Invocation call) {
            call.complete(call.rules().version());
        }

        @Override
        public Saved save() {
            return _ -> false;
        }

        @Override
        public void restore(ByteReader part) {}

        @Override
        public long bytes() {
            return 0;
        }
    }
}
