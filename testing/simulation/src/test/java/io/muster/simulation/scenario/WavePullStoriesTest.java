package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.oneWay;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.engine.calls.Operations;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedNetwork.Packet;
import io.muster.simulation.cluster.SimulatedNetwork.Weather;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A wave has sums at two homes, for two maps of one group that a split parts. */
@AlsoOnLimitedLinks
class WavePullStoriesTest extends WaveStory {
    private static final int ELEMENTS = 100_000;
    private static final int PART_BYTES = ELEMENTS * Long.BYTES;
    private static final int SPLIT_AT = Slots.COUNT / 4 * 3;
    private static final List<String> MAPS =
            List.of(tagIn(Slots.COUNT / 2, SPLIT_AT) + "low", tagIn(SPLIT_AT, Slots.COUNT) + "high");

    private final int group = groupOfObjects();
    private final Machine gatherer = primary();
    private final List<Machine> homes =
            cluster.members().stream().filter(each -> !each.equals(gatherer)).toList();
    private final List<Answer> answers = new ArrayList<>();
    private int partsSent;
    private int partsArrived;

    @Override
    Setup setup() {
        return new Setup(4).groups(2, 3);
    }

    @BeforeEach
    void runTheTasksLongEnoughToBeWaitedFor() {
        handOut(2);
        world.runFor(20 * SECOND);
    }

    @Test
    void aGroupSplitsInsideAPull() {
        beginASlowPull();
        gatherer.running()
                .execute(() -> gatherer.running().node().replicas().stream()
                        .filter(replica -> replica.id() == group)
                        .toList()
                        .forEach(replica -> replica.split(SPLIT_AT)));
        within(SECOND, () -> gatherer.replica(SPLIT_AT).isPresent());

        assertThePullGoesOnAndCounts();
    }

    @Test
    void aGroupMovesOffItsGathererInsideAPull() {
        beginASlowPull();
        cluster.operator().drain(gatherer);
        within(8 * SECOND, () -> gatherer.replica(group).isEmpty());

        assertThePullGoesOnAndCounts();
    }

    @Test
    void anAnswerToAReservationThatComesTwiceAddsItsBatchOnce() {
        network.setWeather(new Weather(0, 0, 1, 0));
        finishAt(homes.getLast(), 0, 1);
        world.runFor(100 * MILLISECOND + network.nanosToCarry(2 * PART_BYTES));
        assertThat(pileBytes()).isPositive();
        network.setWeather(Weather.FAIR);
        assertNoAnswerFor(6 * SECOND, answers.getFirst()); // Every second copy has now come.

        finishAt(homes.getFirst(), 1, 10);
        assertEachCountedAtTheFirstTry();
    }

    /** The driver's part takes eight seconds to reach the gatherer. */
    private void beginASlowPull() {
        Predicate<Packet> isPart = oneWay(homes.getLast(), gatherer)
                .and(packet -> packet.bytes() != null && packet.bytes().length >= PART_BYTES);
        network.delay(packet -> {
            partsSent += isPart.test(packet) ? 1 : 0;
            return 0;
        });
        network.drop(packet -> {
            partsArrived += isPart.test(packet) ? 1 : 0;
            return false;
        });
        finishAt(homes.getFirst(), 0, 1);
        world.runFor(100 * MILLISECOND);
        network.limitBulk(PART_BYTES / 8);
        finishAt(homes.getLast(), 1, 10);
        within(SECOND, () -> partsSent > 0);
        network.limitBulk(100 << 20);
    }

    private void finishAt(Machine home, int task, long amount) {
        List<byte[]> writes = MAPS.stream()
                .map(map -> Operations.encode("map", map, "merge", "k", wide(amount, ELEMENTS)))
                .toList();
        answers.add(finish(clientOnlyOf(home), 2, task, writes));
    }

    private void assertThePullGoesOnAndCounts() {
        assertThat(partsArrived).as("the pull is under way").isZero();
        assertThat(timesReached(Moment.WRITES_STAGED)).isZero();
        assertEachCountedAtTheFirstTry();
        assertThat(timesReached(Moment.TASKS_RESERVED)).as("nobody came again").isEqualTo(2 * 3);
    }

    private void assertEachCountedAtTheFirstTry() {
        assertAllSucceed(answers);
        for (String map : MAPS) {
            assertThat(valueOf(clientOnlyOf(homes.getFirst()).muster().map(map).getLongsAsync("k")))
                    .isEqualTo(wide(11, ELEMENTS));
        }
        assertThat(timesReached(Moment.WAVE_GIVEN_UP)).isZero();
        assertThat(timesReached(Moment.RIVALS_AWAITED)).isZero();
    }
}
