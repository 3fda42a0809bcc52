package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** A follower with a slow disk needs a snapshot that is larger than its backlog and the upload's window together. */
class SlowRefillTest {
    private static final String VALUE = "x".repeat(16 << 10);
    private static final int VALUES = 640;
    private static final long SNAPSHOT_BYTES = (long) VALUES * VALUE.length();
    private static final long LOG_LIMIT_BYTES = 2 * SNAPSHOT_BYTES;

    private abstract static class SlowRefill extends Story {
        private final SimulatedClient writer = clientOnlyOf(a);
        int restarts;
        long written;
        long longestLog;

        @Override
        Setup setup() {
            return new Setup(3).groups(1, 3).logBytes(1 << 20);
        }

        void beginRefill() {
            for (int i = 0; i < VALUES; i++) {
                set(i);
            }
            wipe(c);
            c.start();
            until(c, Moment.REFILL_BEGUN);
            c.drive().slowBy(200 * MILLISECOND);
            world.runFor(5 * SECOND); // The directory's own refill is not to be counted.
            cluster.onMoment((where, what) -> restarts += where.equals(c) && what == Moment.REFILL_BEGUN ? 1 : 0);
        }

        void write() {
            set(0);
            written += VALUE.length();
            world.runFor(20 * MILLISECOND);
            longestLog = Math.max(longestLog, a.running().store().logBytes());
        }

        private void set(int index) {
            assertReturns(writer.call(ModelRequest.of("value", "value" + index, "set", VALUE)), null);
        }
    }

    @Nested
    class WithMemoryToSpare extends SlowRefill {
        @Test
        void oneUploadOutlastsSeveralSaves() {
            beginRefill();
            long deadline = world.now() + 5 * MINUTE;
            while (replicaOn(c).objects() < VALUES && world.now() < deadline) {
                write();
            }
            assertThat(replicaOn(c).objects()).isEqualTo(VALUES);
            assertThat(restarts).isZero();
            assertThat(written).isGreaterThan(3 * LOG_LIMIT_BYTES);
            assertThat(longestLog).isLessThan(3 * LOG_LIMIT_BYTES / 2);

            c.drive().slowBy(0);
            untilHealthy();
        }
    }

    @Nested
    class ShortOfMemory extends SlowRefill {
        @Override
        Setup setup() {
            return super.setup().node(usual -> usual.withStateBytes(SNAPSHOT_BYTES + (2 << 20)));
        }

        @Test
        void theUploadGivesWayAndBeginsAgain() {
            beginRefill();
            c.drive().stall(60 * MINUTE);
            while (written < 4 * LOG_LIMIT_BYTES) {
                write();
            }
            assertThat(restarts).isPositive();
            assertThat(longestLog).isLessThan(5 * LOG_LIMIT_BYTES / 2);

            c.drive().endStall();
            c.drive().slowBy(0);
            untilHealthy();
        }
    }
}
