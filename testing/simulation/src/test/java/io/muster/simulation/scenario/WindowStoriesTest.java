package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Task;
import io.muster.client.Tasks;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bulk enters its home in order and within a fixed window, and no sender keeps the others out. */
@AlsoOnLimitedLinks
class WindowStoriesTest extends TaskStory {
    private static final int WINDOW = 1 << 20;
    private static final int PART = 250_000;
    private static final long[] TWO_PARTS = {100, 100};

    @Override
    Setup setup() {
        return super.setup().queuedBytes(WINDOW);
    }

    private static void writeLarge(Task task) {
        task.map(SUM).merge("k", 1);
        for (int part = 0; part < 3; part++) {
            task.value(ON_B + part).set(noise(PART));
        }
    }

    private static byte[] noise(int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(length).nextBytes(bytes);
        return bytes;
    }

    private Tasks inParts(SimulatedClient worker, int count) {
        return worker.muster().tasks(SET, count).withoutDuplicates().inPartsOf(PART);
    }

    private List<SimulatedClient> connected(int count, long bytesPerSecond) {
        List<SimulatedClient> clients = workers(count, this::clientOnlyOf, c);
        for (SimulatedClient client : clients) {
            valueOf(client.muster().counter(ON_B + "warm").getAsync());
            client.socket().limitCalls(bytesPerSecond);
        }
        return clients;
    }

    private Answer put(SimulatedClient client, int bytes) {
        return client.follow(client.muster().value(ON_B + bytes).setAsync(noise(bytes)));
    }

    private void assertStored(int bytes) {
        assertThat(valueOf(clientOnlyOf(b).muster().value(ON_B + bytes).getAsync()))
                .isEqualTo(noise(bytes));
    }

    private void assertAHealthyClientFillsTheWindowWithin(long limit) {
        Answer healthy = put(clientOnlyOf(c), WINDOW - 10_000);
        // It goes to its home, to the primary, and from there to two followers.
        within(limit + network.nanosToCarry(4 * WINDOW), healthy::isGiven);
        assertAllSucceed(List.of(healthy));
    }

    private Object hold(SimulatedClient worker, long[] sizes) {
        return resultOf(raw(worker, "hold", 2, 0, 0, "w", 60_000, sizes)).value();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void attemptsThatFitOnlyOneAtATimeAreEachMadeAndSentOnce(boolean shareAConnection) {
        List<SimulatedClient> clients = connected(shareAConnection ? 1 : 8, 100 << 20);
        AtomicInteger attempts = new AtomicInteger();
        List<Answer> runs = new ArrayList<>();
        for (int i = 0; i < 8; i++) {
            SimulatedClient worker = clients.get(i % clients.size());
            runs.add(work(worker, inParts(worker, 16), task -> {
                attempts.incrementAndGet();
                writeLarge(task);
            }));
        }
        assertAllSucceed(runs);
        assertThat(sum()).isEqualTo(16L);
        assertThat(attempts).hasValue(16);
        assertThat(clients.stream()
                        .mapToLong(client -> client.socket().sentBytes())
                        .sum())
                .isBetween(48L * PART, 49L * PART);
        assertThat(valueOf(clientOnlyOf(b).muster().value(ON_B + 0).getAsync())).isEqualTo(noise(PART));
    }

    @Test
    void slowSendersHoldUpNobodyAndStillGetThrough() {
        List<Answer> slow = new ArrayList<>();
        connected(8, 100_000).forEach(client -> slow.add(put(client, 900_000 + slow.size())));
        world.runFor(5 * SECOND);
        assertAHealthyClientFillsTheWindowWithin(SECOND / 2);
        within(30 * SECOND, () -> slow.stream().allMatch(Answer::isGiven));
        for (int i = 0; i < slow.size(); i++) {
            assertStored(900_000 + i);
        }
    }

    @Test
    void slowAttemptsDoTheSame() {
        List<Answer> slow = connected(8, 100_000).stream()
                .map(worker -> work(worker, inParts(worker, 8), WindowStoriesTest::writeLarge))
                .toList();
        world.runFor(5 * SECOND);
        assertAHealthyClientFillsTheWindowWithin(SECOND / 2);
        within(30 * SECOND, () -> slow.stream().allMatch(Answer::isGiven));
        assertThat(sum()).isEqualTo(8L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLineOfFrozenWorkersCostsOneWaitInAll(boolean withTasks) {
        List<SimulatedClient> fleet = connected(60, 10 << 20);
        for (SimulatedClient worker : fleet) {
            var _ = withTasks ? work(worker, inParts(worker, 60), WindowStoriesTest::writeLarge) : put(worker, 600_000);
        }
        world.runFor(SECOND / 5);
        fleet.forEach(worker -> worker.process().pause());
        assertAHealthyClientFillsTheWindowWithin(4 * SECOND);
        fleet.forEach(SimulatedClient::kill);
    }

    @Test
    void workersThatStallHalfwayLoseTheirPlacesAndCountOnceWhenTheyWake() {
        List<SimulatedClient> fleet = connected(12, 400_000);
        List<Answer> runs = new ArrayList<>();
        for (SimulatedClient worker : fleet) {
            runs.add(work(worker, inParts(worker, 12).withLease(Duration.ofMinutes(5)), WindowStoriesTest::writeLarge));
            within(10 * SECOND, () -> worker.socket().sentBytes() > 3 * PART);
            world.runFor(SECOND / 5);
            worker.socket().stallCalls(60 * SECOND);
            worker.process().pause();
        }
        assertAHealthyClientFillsTheWindowWithin(3 * SECOND);
        assertThat(sum()).isNull();

        fleet.forEach(worker -> worker.process().resume());
        within(90 * SECOND, () -> runs.stream().allMatch(Answer::isGiven));
        assertThat(sum()).isEqualTo(12L);
    }

    /** The client asks for one frame at a time, so the parts are behind a call that waits for their room. */
    @ParameterizedTest
    @ValueSource(ints = {PART, 900_000})
    void anotherLargeCallComesBetweenTheParts(int bytes) {
        SimulatedClient worker = connected(1, 10 << 20).getFirst();
        Answer run = work(worker, inParts(worker, 1), WindowStoriesTest::writeLarge);
        within(SECOND, () -> worker.socket().sentBytes() > PART);
        assertAllSucceed(List.of(put(worker, bytes), run));
        assertThat(sum()).isEqualTo(1L);
        assertStored(bytes);
        assertThat(worker.socket().sentBytes()).isLessThan(4L * PART + bytes);
    }

    @Test
    void aWorkerThatChangesHomesBetweenTwoPartsBeginsAgain() {
        SimulatedClient first = clientOnlyOf(b);
        SimulatedClient second = clientOnlyOf(c);
        claim(first, 2, 0);
        Object left = hold(first, TWO_PARTS);
        assertReturns(raw(first, "part", 2, 0, left, 0, merging(100)), true);
        assertReturns(raw(second, "part", 2, 0, left, 1, merging(1000)), false);
        assertReturns(raw(second, "finish", 2, 0, 0, left, TWO_PARTS, false), false);
        assertReturns(raw(first, "finish", 2, 0, 0, left, TWO_PARTS, false), false);

        Object again = hold(second, TWO_PARTS);
        assertReturns(raw(second, "part", 2, 0, left, 0, merging(100)), false);
        assertReturns(raw(second, "part", 2, 0, again, 1, merging(10)), false);
        assertReturns(raw(second, "part", 2, 0, again, 0, merging(1)), true);
        assertReturns(raw(second, "part", 2, 0, again, 0, merging(1)), true);
        assertReturns(raw(second, "part", 2, 0, again, 1, merging(10)), true);
        assertThat(objectsOnA()).as("nothing is staged").isEqualTo(1);
        assertAllSucceed(List.of(raw(second, "finish", 2, 0, 0, again, TWO_PARTS, false)));
        assertReturns(raw(second, "finish", 2, 0, 0, again, TWO_PARTS, true), TaskCalls.MAY_COUNT);

        assertReturns(raw(first, "part", 2, 0, left, 1, merging(1000)), true);
        assertReturns(raw(first, "finish", 2, 0, 0, left, TWO_PARTS, false), true);
        assertThat(hold(first, TWO_PARTS)).as("the task is won").isEqualTo(false);
        world.runFor(5 * SECOND);
        assertThat(sum()).isEqualTo(11L);
        assertThat(objectsOnA()).isEqualTo(2);
    }

    @Test
    void aMalformedLastPartChangesNothingAndFreesItsPlace() {
        SimulatedClient worker = clientOnlyOf(c);
        claim(worker, 2, 0);
        long[] sizes = {100, WINDOW};
        Object id = hold(worker, sizes);
        assertThat(resultOf(raw(worker, "part", 2, 0, id, 0, List.of(new byte[101])))
                        .status())
                .isEqualTo(Status.BAD_ARGUMENT);
        assertReturns(raw(worker, "part", 2, 0, id, 0, merging(1)), true);
        assertReturns(raw(worker, "part", 2, 0, id, 1, List.of(new byte[] {9, 9})), true);
        assertThat(resultOf(raw(worker, "finish", 2, 0, 0, id, sizes, false)).status())
                .isEqualTo(Status.BAD_ARGUMENT);
        assertThat(sum()).isNull();
        assertAHealthyClientFillsTheWindowWithin(SECOND / 5);
    }

    @Test
    void anAttemptMayHaveAsManyPartsAsWrites() {
        SimulatedClient worker = clientOnlyOf(c);
        assertAllSucceed(List.of(work(worker, inParts(worker, 1).inPartsOf(1), task -> {
            for (int i = 0; i < 100; i++) {
                task.map(SUM).merge("k", 1);
            }
        })));
        assertThat(sum()).isEqualTo(100L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 60})
    void anAttemptThatCanNeverFitIsRefusedUnsentAndItsSetsWaitersHear(int parts) {
        SimulatedClient worker = clientOnlyOf(c);
        claim(worker, 2, 0);
        SimulatedClient driver = clientOnlyOf(b);
        CompletableFuture<?> waiting = tasksOf(driver, 2).awaitAsync();
        long[] sizes = new long[parts];
        Arrays.fill(sizes, parts == 1 ? 70_000_000 : 16_000_000);
        assertThat(resultOf(raw(worker, "hold", 2, 0, 0, "w", 60_000, sizes)).status())
                .isEqualTo(Status.TOO_LARGE);
        assertThat(resultOf(driver.follow(waiting)).status()).isEqualTo(Status.ABORTED);
        assertThat(waiting.exceptionNow())
                .hasMessageFindingMatch("task 0 .* " + parts * sizes[0] + " bytes, .* \\d{8}");
        assertThat(resultOf(raw(worker, "hold", 2, 0, 0, "w", 60_000, sizes)).status())
                .as("a copy, as after a lost answer")
                .isEqualTo(Status.TOO_LARGE);
        assertThat(resultOf(raw(worker, "hold", 2, 1, 1, "w", 60_000, new long[] {100}))
                        .status())
                .as("another task's")
                .isEqualTo(Status.ABORTED);
    }
}
