package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The group has only A and B for voters, so each is the sole witness of the other's disk. */
class TwoNodeStoriesTest extends Story {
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

    /** Seed 114008382. For all that B knows, A has promoted the learner and gone on with that. */
    @Test
    void aDiskThatIsLostBesideALearnerTakesASalvageThatLosesNothing() {
        add(5);
        Machine newcomer = cluster.operator().join();
        assertThat(world.runUntil(() -> !replicaOn(b).learners().isEmpty(), MINUTE))
                .isTrue();
        wipe(a);
        a.start();
        Answer read = send(GET);
        assertNoAnswerFor(10 * SECOND, read);
        assertThat(cluster.health().stuckGroups())
                .anyMatch(stuck -> stuck.advice().contains("muster salvage"));

        cluster.members().forEach(Machine::crash);
        Salvaged salvaged = new Salvaged(Stream.of(a, b, newcomer)
                .map(machine -> machine.drive().disk().copy())
                .toList());
        assertThat(salvaged.counter(GET.name())).isEqualTo(5);
    }

    /** Seed 114008382. */
    @Test
    @ExpectedToFail("the lost voter may have promoted the learner, and gone on without the survivor")
    void aDiskThatIsLostBesideALearnerIsRefilledOnTheOperatorsWord() {
        add(5);
        Machine newcomer = cluster.operator().join();
        world.runUntil(() -> !replicaOn(a).learners().isEmpty(), MINUTE);
        Runnable wake = newcomer.pause();
        world.runFor(SECOND / 10);
        wipe(b);
        wake.run();
        b.start();
        world.runFor(10 * SECOND);

        var _ = cluster.operator().trustDisk(a);
        assertReturns(send(GET), 5);
    }

    /** Seed 308000452. */
    @Test
    void aFolderThatIsMovedBesideALearnerCountsOnTheOperatorsWord() {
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
        world.runFor(10 * SECOND);

        assertThat(cluster.health().stuckGroups())
                .isNotEmpty()
                .allMatch(stuck -> stuck.advice().contains("muster trust-disk"));
        assertThat(cluster.operator().trustDisk(moved)).isTrue();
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
