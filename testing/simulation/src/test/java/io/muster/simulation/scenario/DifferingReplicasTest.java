package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.muster.node.replica.GroupReplica;
import io.muster.node.salvage.SalvageFindings.Verdict;
import io.muster.node.status.NodeStatus;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.placement.map.Member;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.model.ModelRequest;
import io.muster.state.core.Replies;
import io.muster.state.records.Envelope;
import io.muster.storage.memory.MemoryDisk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a group does when a bug makes its replicas differ. The stories plant that bug, so no promise is checked. */
class DifferingReplicasTest extends Story {
    private static final ModelRequest BUMP = ModelRequest.of("flaky", TAG + "f", "add");
    private static final ModelRequest PEEK = ModelRequest.of("flaky", TAG + "f", "peek");
    private static final String DIFFER = "the replicas of group 0 differ, which is a bug";

    /** How many of the next calls of a {@link Flaky} throw, on whichever replica runs them first. */
    private int throwsLeft;

    @Override
    Setup setup() {
        Map<String, ObjectType.Effect> methods =
                Map.of("add", ObjectType.Effect.UPDATES, "peek", ObjectType.Effect.READS);
        ObjectType[] type = new ObjectType[1];
        type[0] = new DeclaredType("flaky", () -> new Flaky(type[0]), methods);
        return super.setup().withType(type[0]);
    }

    @Override
    void everyPromiseWasKept() {}

    @Test
    void anOutvotedPrimaryIsKeptForSalvageAndNamedUntilItsCopyIsDeleted() throws IOException {
        add(1);
        addPrivately(a, 100);
        add(1);
        untilFoundToDiffer();
        within(MINUTE, () -> !copiesOn(a).isEmpty());
        untilHealthy();
        assertReturns(send(GET), 2);

        restart(a);
        untilHealthy();
        String file = copiesOn(a).getFirst();
        assertThat(warnings()).singleElement().asString().contains("node 0", "group 0", file);

        List<MemoryDisk.Copy> folders =
                Stream.of(a, b, c).map(machine -> machine.drive().disk().copy()).toList();
        Salvaged latest = new Salvaged(folders);
        assertThat(latest.counter(ADD.name())).isEqualTo(2);
        assertThat(latest.verdictOn(ADD.name())).isEqualTo(Verdict.DISPUTED);
        assertThat(latest.findings.remarks()).singleElement().asString().contains(file);
        assertThat(new Salvaged(folders, file).counter(ADD.name())).isEqualTo(102);

        a.drive().disk().delete(file);
        world.runFor(2 * SECOND);
        assertThat(warnings()).isEmpty();
    }

    @Test
    void aNodeThatDiesAsItIsOutvotedIsListedForThatUntilItReturnsWithoutACopy() {
        add(1);
        addPrivately(c, 100);
        assertThat(world.runUntil(() -> replicaOn(a).differs() && replicaOn(b).differs(), 3 * MINUTE))
                .isTrue();
        assertThat(copiesOn(c)).isEmpty();
        c.crash();
        cluster.operator().join();
        untilHealthy();
        assertThat(cluster.newestMap().members())
                .filteredOn(Member::keepsOutvotedCopy)
                .extracting(Member::id, Member::state)
                .containsExactly(tuple(c.id(), Member.State.DEAD));

        c.start();
        within(MINUTE, () -> cluster.newestMap().members().stream().noneMatch(Member::keepsOutvotedCopy));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 500})
    void soIsOneWhosePartnersStopASecondAfterItWasOutvoted(long diesAfterMillis) {
        add(1);
        addPrivately(c, 100);
        assertThat(world.runUntil(() -> replicaOn(a).differs() && replicaOn(b).differs(), 3 * MINUTE))
                .isTrue();
        c.drive().stall(MINUTE);
        world.runFor(diesAfterMillis * MILLISECOND);
        assertThat(copiesOn(c)).isEmpty();
        c.crash();
        world.runFor(SECOND - diesAfterMillis * MILLISECOND);
        List.of(a, b).forEach(this::restart);
        world.runFor(SECOND);
        List.of(a, b).forEach(cluster.operator()::trustDisk);

        assertReturns(send(GET), 1);
        world.runFor(10 * SECOND);
        assertThat(cluster.newestMap().members())
                .filteredOn(Member::keepsOutvotedCopy)
                .extracting(Member::id)
                .containsExactly(c.id());
    }

    @Test
    void ofThreeThatDifferThePrimaryStandsAndTheOthersAreKeptAndRefilledInTurn() {
        add(1);
        addPrivately(a, 100);
        addPrivately(b, 200);
        addPrivately(c, 300);
        untilFoundToDiffer();
        untilHealthy();
        assertThat(Stream.of(a, b, c).map(machine -> copiesOn(machine).size())).containsExactly(0, 1, 1);
        a.crash();
        assertReturns(send(GET), 101);
    }

    @Test
    void twoThatDifferWithNobodyToDecideBothStayAndTheClusterSaysSo() {
        add(1);
        c.crash();
        addPrivately(b, 200);
        untilFoundToDiffer();
        world.runFor(3 * MINUTE);
        assertThat(cluster.health().problems()).contains(DIFFER);
        assertThat(Stream.of(a, b).flatMap(machine -> copiesOn(machine).stream()))
                .isEmpty();
        assertReturns(send(ADD), 2);

        c.start();
        untilHealthy();
        assertThat(copiesOn(b)).hasSize(1);
    }

    @Test
    void aPrimaryThatHasNotHeardOfADifferenceIsAskedToAuditUntilItIsSettled() {
        add(1);
        addPrivately(a, 100);
        untilFoundToDiffer();
        within(MINUTE, () -> !copiesOn(a).isEmpty());
        // Refilled, A takes its group back, and knows nothing of what B and C have seen.
        within(MINUTE, () -> replicaOn(a).primary() == a.id() && !replicaOn(a).differs());
        assertThat(replicaOn(b).differs()).isTrue();
        within(15 * SECOND, () -> cluster.health().isHealthy());
    }

    @Test
    void anExceptionOnThePrimaryAloneIsNeverAnAnswer() {
        assertReturns(send(BUMP), 1);
        world.runFor(SECOND);
        throwsLeft = 1;
        assertReturns(send(BUMP), 2);
        assertThat(throwsLeft).isZero();
        assertReturns(send(PEEK), 2);
        untilHealthy();
        assertReturns(send(BUMP), 3);
    }

    @Test
    void aFollowerThatAloneHadAnExceptionNeverAnswersFromItsState() {
        assertReturns(send(BUMP), 1);
        world.runFor(SECOND);
        a.crash();
        Machine heir = primary();
        assertReturns(send(BUMP), 2);
        world.runFor(SECOND);

        throwsLeft = 1;
        a.start(); // It replays one call or catches up on the other, and then takes its group back.
        within(MINUTE, () -> throwsLeft == 0 && !primary().equals(heir));
        assertReturns(send(PEEK), 2);
        untilHealthy();
        assertReturns(send(BUMP), 3);
    }

    @Test
    void anExceptionOnEveryReplicaIsTheCallsResult() {
        throwsLeft = 3;
        assertThat(call(BUMP).status()).isEqualTo(Status.FAILED);
        world.runFor(SECOND);
        assertThat(throwsLeft).isZero();

        throwsLeft = 1;
        assertThat(call(PEEK).status())
                .as("a read, which only the primary runs")
                .isEqualTo(Status.FAILED);
        assertReturns(send(BUMP), 1);
        a.crash();
        assertReturns(send(BUMP), 2);
        world.runFor(2 * MINUTE);
        assertThat(Stream.of(b, c).map(machine -> machine.running().status().digestMismatches()))
                .containsOnly(0L);
    }

    private void untilFoundToDiffer() {
        within(3 * MINUTE, () -> cluster.health().problems().contains(DIFFER));
    }

    private List<String> copiesOn(Machine machine) {
        return machine.running().status().outvotedCopies();
    }

    private List<String> warnings() {
        return NodeStatus.warningsOf(
                List.of(NodeStatus.decode(a.running().status().encode())));
    }

    /** Changes one replica's counter behind the log's back. */
    private void addPrivately(Machine machine, long amount) {
        world.runFor(SECOND / 4);
        ByteWriter out = new ByteWriter();
        byte[] client = "bug".getBytes(StandardCharsets.UTF_8);
        CallHeader.named(out, 0, CallHeader.DEFAULT_NAMESPACE, CallHeader.NO_WAIT_LIMIT, client, 1, 0);
        Operation.begin(out, "counter", ADD.name(), "add");
        Values.write(out, amount);
        GroupReplica replica = machine.running().node().replicas().iterator().next();
        replica.state().apply(new Envelope(new CallView().wrap(out.array(), 0, out.size()), 0, 0), false, Replies.NONE);
    }

    private final class Flaky implements LiveObject {
        private final ObjectType type;
        private long count;

        Flaky(ObjectType type) {
            this.type = type;
        }

        @Override
        public ObjectType type() {
            return type;
        }

        @Override
        public void apply(Invocation call) {
            if (throwsLeft > 0) {
                throwsLeft--;
                throw new IllegalStateException();
            }
            call.complete(call.method().equals("add") ? ++count : count);
        }

        @Override
        public Saved save() {
            long saved = count;
            return out -> {
                out.varint(saved);
                return false;
            };
        }

        @Override
        public void restore(ByteReader part) {
            count = part.varint();
        }

        @Override
        public long bytes() {
            return 24;
        }
    }
}
