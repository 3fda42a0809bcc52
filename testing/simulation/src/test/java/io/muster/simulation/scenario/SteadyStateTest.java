package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writers that never rest, and that could log ten times as fast as the disks save snapshots. */
class SteadyStateTest extends Story {
    private static final String VALUE = "x".repeat(64 << 10);
    private static final int VALUES = 96;
    private static final int WRITERS = 8;
    private static final long LOG_LIMIT_BYTES = 24 << 20;

    private final List<Machine> refilled = new ArrayList<>();
    private boolean stopped;
    private int writes;
    private long longestLog;
    private long longestWait;

    @Override
    Setup setup() {
        return new Setup(3)
                .groups(1, 3)
                .logBytes(LOG_LIMIT_BYTES)
                .segmentBytes(1 << 20)
                .stateBytes(24 << 20);
    }

    @BeforeEach
    void startWriting() {
        for (int i = 0; i < WRITERS; i++) {
            keepWriting(clientOnlyOf(a), i);
        }
        runUntil(() -> writes > 2 * VALUES);
        cluster.onMoment((where, what) -> {
            if (what == Moment.REFILL_BEGUN) {
                refilled.add(where);
            }
        });
    }

    @AfterEach
    void theLogsKeptToTheirLimit() {
        stopped = true;
        untilHealthy();
        assertThat(longestLog).isBetween(LOG_LIMIT_BYTES / 2, LOG_LIMIT_BYTES);
    }

    @Test
    void theWritersAreSlowedAndNoneWaitsLong() {
        write(4 * LOG_LIMIT_BYTES);

        assertThat(longestWait).isLessThan(2 * SECOND);
    }

    @Test
    void smallCallsPassTheBulkThatASlowFollowerHoldsBack() {
        c.drive().slowBy(20 * MILLISECOND);
        write(2 * LOG_LIMIT_BYTES);
        SimulatedClient adder = clientOnlyOf(a);

        int adds = 0;
        for (int end = writes + 20 * WRITERS; writes < end; adds++) {
            resultOf(adder.call(ADD));
        }

        assertThat(adds).as("while each writer made 20 calls").isGreaterThan(5 * 20);
    }

    @Test
    void aFollowerThatWasDownNeedsOneSnapshot() {
        c.crash();
        write(2 * LOG_LIMIT_BYTES);
        c.drive().slowBy(5 * MILLISECOND);
        c.start();

        runUntil(this::hasCaughtUp);

        assertThat(refilled).containsExactly(c);
    }

    @Test
    void aFollowerWithASlowDiskNeedsNone() {
        c.drive().slowBy(20 * MILLISECOND);

        write(4 * LOG_LIMIT_BYTES);

        assertThat(refilled).isEmpty();
    }

    @Test
    void aRefillThatHangsDoesNotHoldTheWritersBack() {
        c.crash();
        long usualTime = write(2 * LOG_LIMIT_BYTES);
        c.start();
        runUntil(() -> !refilled.isEmpty());
        world.runFor(100 * MILLISECOND);
        c.drive().stall(60 * MINUTE);
        world.runFor(3 * SECOND);

        assertThat(write(2 * LOG_LIMIT_BYTES)).isLessThan(2 * usualTime);
        c.drive().endStall();
    }

    private boolean hasCaughtUp() {
        return c.replica(GROUP).isPresent()
                && replicaOn(a).appliedIndex() - replicaOn(c).appliedIndex() < 4 * WRITERS;
    }

    /** Returns the time that it took. */
    private long write(long bytes) {
        long began = world.now();
        long goal = writes + bytes / VALUE.length();
        runUntil(() -> writes >= goal);
        return world.now() - began;
    }

    private void runUntil(BooleanSupplier goal) {
        assertThat(world.pollUntil(goal, 5 * MILLISECOND, 2 * MINUTE)).isTrue();
    }

    private void keepWriting(SimulatedClient writer, int number) {
        long sent = world.now();
        writer.call(ModelRequest.of("value", "value" + number, "set", VALUE)).then(result -> {
            assertThat(result.isOk()).as("%s", result).isTrue();
            writes++;
            longestWait = Math.max(longestWait, world.now() - sent);
            for (Machine machine : List.of(a, b, c)) {
                if (machine.running() != null) {
                    longestLog = Math.max(longestLog, machine.running().store().logBytes());
                }
            }
            if (!stopped) {
                keepWriting(writer, (number + WRITERS) % VALUES);
            }
        });
    }
}
