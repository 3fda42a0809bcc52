package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import io.muster.state.core.Slots;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The group has only A and B for voters, so each is the sole witness of the other's disk. */
class TwoNodeStoriesTest extends Story {
    /** No split takes it from the group. */
    private static final ModelRequest ADD_LOW = ModelRequest.of("counter", tagIn(0, Slots.COUNT / 64), "add", 1);

    @Override
    Setup setup() {
        return new Setup(2).groups(1, 2).foundersMeet();
    }

    @Test
    void aFolderLeftBehindDoesNotRefillAnEmptiedOne() {
        b.abandon();
        Machine moved = cluster.copyToNewMachine(b);
        moved.start();
        add(5);
        moved.abandon();
        wipe(a);
        b.comeOutOfRetirement();
        a.start();
        assertNoAnswerFor(20 * SECOND, send(GET));
    }

    /** Seed 114008382. */
    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true", "1, true"})
    void aDiskThatIsLostBesideALearnerIsRefilledOnTheOperatorsWord(int lostNode, boolean learnerIsDown) {
        add(5);
        Machine lost = cluster.machineOf(lostNode);
        Machine newcomer = cluster.operator().join();
        assertThat(world.runUntil(() -> !replicaOn(b).learners().isEmpty(), MINUTE))
                .isTrue();
        if (learnerIsDown) {
            newcomer.crash();
        }
        wipe(lost);
        lost.start();
        Answer read = send(GET);
        assertNoAnswerFor(10 * SECOND, read);

        assertThat(cluster.operator().trustDisk(cluster.machineOf(1 - lostNode)))
                .isTrue();
        assertReturns(read, 5);
        newcomer.start();
        untilHealthy();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPromotionThatOneVoterMissedConfirmsNothingThatItsWordCouldLose(boolean newcomerIsEmptiedToo) {
        assertReturns(send(ADD_LOW), 1);
        Machine newcomer = joinUntilPromotedOn(a);
        b.crash();
        SimulatedClient client = clientOnlyOf(a);
        assertNoAnswerFor(5 * SECOND, client.call(ADD_LOW));
        client.kill();
        assertThat(replicaOn(newcomer).voters()).hasSize(3);
        assertThat(cluster.health().stuckGroups().getFirst().advice()).contains("start " + b.address());
        wipe(a);
        if (newcomerIsEmptiedToo) {
            wipe(newcomer);
        }
        cluster.members().forEach(Machine::start);
        world.runFor(10 * SECOND);

        assertThat(cluster.operator().trustDisk(b)).isTrue();
        assertThat(call(ADD_LOW).number()).isBetween(2L, 3L);
        untilHealthy();
    }

    @Test
    void onceThePromotionIsCommittedAnyTwoServe() {
        Machine newcomer = joinUntilPromotedOn(b);
        world.runFor(SECOND / 10);
        a.crash();

        assertReturns(clientOnlyOf(newcomer).call(ADD_LOW), 1);
    }

    private Machine joinUntilPromotedOn(Machine voter) {
        Machine newcomer = cluster.operator().join();
        assertThat(world.runUntil(() -> replicaOn(voter).voters().size() == 3, MINUTE))
                .isTrue();
        return newcomer;
    }

    /** Seed 308000452. */
    @Test
    void aFolderThatIsMovedBesideALearnerNeedsNoOperator() {
        add(5);
        Machine newcomer = cluster.operator().join();
        assertThat(world.runUntil(() -> !replicaOn(a).learners().isEmpty(), MINUTE))
                .isTrue();
        Runnable wake = newcomer.pause();
        world.runFor(SECOND / 10);
        b.abandon();
        Machine moved = cluster.copyToNewMachine(b);
        world.runFor(2 * SECOND);
        wake.run();
        moved.start();

        assertReturns(send(GET), 5);
        untilHealthy();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEmptiedFolderIsRefilledOnTheOperatorsWord(boolean preparedAgain) {
        add(5);
        wipe(a);
        if (preparedAgain) {
            a.wipeAndInit();
        }
        a.start();
        Answer read = send(GET);
        assertNoAnswerFor(10 * SECOND, read);
        assertThat(cluster.health().stuckGroups().getFirst().advice()).contains("muster trust-disk " + b.address());
        assertThat(cluster.operator().trustDisk(b)).isTrue();
        assertReturns(read, 5);
        within(MINUTE, () -> cluster.health().isHealthy());
    }
}
