package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.status.NodeStatus;
import io.muster.protocol.NdArray;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.workload.Bulky;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** C is offered more than its heap or its disk can take. */
class FollowerRoomTest {
    private static final int MIB = 1 << 20;

    private abstract static class Writing extends Story {
        final SimulatedClient writer = clientOnlyOf(a);

        void set(String name, int bytes) {
            assertReturns(writer.call(ModelRequest.of("value", name, "set", new byte[bytes])), null);
        }
    }

    @Nested
    class WhileItsDiskHangs extends Writing {
        private static final int GROUPS = 8;

        @Override
        Setup setup() {
            return new Setup(3).groups(GROUPS, 3).queuedBytes(MIB).logBytes(16 * MIB);
        }

        @Test
        void oneGroupSendsItOneWindow() {
            assertThat(unsyncedAfterWritingTo(1)).isLessThan(5 * MIB);
        }

        @Test
        void manyGroupsShareOneBound() {
            assertThat(unsyncedAfterWritingTo(GROUPS)).isLessThan(17 * MIB);
        }

        private long unsyncedAfterWritingTo(int groups) {
            List<String> names = IntStream.range(0, groups)
                    .mapToObj(i -> tagIn(i * Slots.COUNT / GROUPS, (i + 1) * Slots.COUNT / GROUPS))
                    .toList();
            c.drive().stall(60 * MINUTE);
            world.runFor(5 * SECOND);
            for (int i = 0; i < 400; i++) {
                set(names.get(i % groups), 100_000);
                world.runFor(10 * MILLISECOND);
            }
            long unsynced = c.running().store().unsyncedBytes();
            c.drive().endStall();
            untilHealthy();
            return unsynced;
        }
    }

    @Nested
    class WithASmallDisk extends Writing {
        @Override
        Setup setup() {
            return new Setup(3)
                    .groups(4, 3)
                    .logBytes(4 * MIB)
                    .segmentBytes(MIB / 8)
                    .diskReserveBytes(MIB);
        }

        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void itStaysBehindUntilDataIsDeleted(boolean wiped) {
            if (wiped) {
                wipe(c);
            } else {
                c.crash();
            }
            IntStream.range(0, 100).forEach(i -> set("v" + i, 32 << 10));
            c.drive().disk().setCapacity(5 * MIB / 2);
            c.start();
            world.runFor(30 * SECOND);
            assertThat(c.drive().disk().freeBytes()).isGreaterThan(MIB / 2);
            assertThat(NodeStatus.warningsOf(List.of(c.running().status())))
                    .anyMatch(warning -> warning.contains("its disk has no room"));
            assertThat(cluster.health().isHealthy()).isFalse();

            IntStream.range(5, 100)
                    .forEach(i -> assertReturns(writer.call(ModelRequest.of("value", "v" + i, "delete")), true));
            untilHealthy();
        }
    }

    @Nested
    class AfterManyEqualCalls extends Writing {
        private Setup setup;

        @Override
        Setup setup() {
            setup = new Setup(3).groups(8, 3).stateBytes(8 * MIB);
            return setup;
        }

        @Test
        void aListCountsAsAllItsMembers() {
            c.crash();
            byte[] item = new byte[220];
            for (int burst = 0; burst < 24; burst++) {
                IntStream.range(0, 500)
                        .mapToObj(_ -> writer.muster().callAsync("queue", "jobs", "put", (Object) item))
                        .toList()
                        .forEach(this::valueOf);
            }
            assertThat(bytesOn(a)).isGreaterThan(WithASmallHeap.BEARABLE_BYTES);
            assertThat(a.running().store().writtenBytes())
                    .as("they were logged as lists")
                    .isLessThan(MIB / 2);

            setup.stateBytes(MIB);
            c.start();
            world.runFor(5 * SECOND);
            assertThat(bytesOn(c)).isLessThan(WithASmallHeap.BEARABLE_BYTES);

            valueOf(writer.muster().callAsync("queue", "jobs", "delete"));
            untilHealthy();
        }
    }

    @Nested
    class WithASmallHeap extends Writing {
        private static final NdArray BULKY = Bulky.taking(32 << 10);
        private static final long BEARABLE_BYTES = 3 * MIB / 2;

        private Setup setup;

        @Override
        Setup setup() {
            setup = new Setup(3)
                    .groups(1, 3)
                    .logBytes(MIB)
                    .segmentBytes(MIB / 16)
                    .stateBytes(64 * MIB);
            return setup;
        }

        @Test
        void entriesThatWaitedInItsLinksAreScreenedToo() {
            startSmall();
            untilHealthy();
            SimulatedNetwork.Cut pause = network.hold(SimulatedNetwork.around(c));
            world.runFor(600 * MILLISECOND);
            mergeMuch();
            pause.heal();
            world.runFor(5 * SECOND);
            assertThat(bytesOn(c)).isLessThan(BEARABLE_BYTES);
        }

        @Test
        void soAreThoseThatItCopiesWhileThereIsNoPrimary() {
            set("model", 40_000);
            world.runFor(10 * SECOND); // Until a snapshot has put the commit on its disk, so that it asks for no other.
            c.cutPower();
            mergeMuch();
            SimulatedNetwork.Cut apart = network.drop(SimulatedNetwork.between(a, b));
            world.runFor(2 * SECOND);
            startSmall();
            world.runFor(5 * SECOND);
            assertThat(bytesOn(c)).isLessThan(BEARABLE_BYTES);
            apart.heal();
        }

        @Test
        void itTakesAnEntryThatTheGroupCannotCommitWithoutIt() {
            startSmall();
            untilHealthy();
            SimulatedNetwork.Cut pause = network.hold(SimulatedNetwork.around(c));
            world.runFor(600 * MILLISECOND);
            b.crash();
            Answer add = writer.call(ADD);
            world.runFor(50 * MILLISECOND);
            pause.heal();
            assertReturns(add, 1L);
        }

        @Test
        void soItDoesWhileThePrimaryKeepsProposingASplit() {
            startSmall();
            untilHealthy();
            SimulatedNetwork.Cut pause = network.hold(SimulatedNetwork.around(c));
            world.runFor(600 * MILLISECOND);
            b.crash();
            Answer add = writer.call(ADD);
            world.runFor(50 * MILLISECOND);
            pause.heal();
            for (int i = 0; i < 200 && !add.isGiven(); i++) {
                a.running().execute(() -> a.running().node().replicas().forEach(one -> one.split(Slots.COUNT - 1)));
                world.runFor(37 * MILLISECOND);
            }
            assertThat(add.isGiven()).isTrue();
        }

        @Test
        void refusedEntriesAreNotSentAgainAsFastAsTheLinkAllows() {
            startSmall();
            untilHealthy();
            SimulatedNetwork.Cut pause = network.hold(SimulatedNetwork.around(c));
            world.runFor(600 * MILLISECOND);
            b.crash();
            IntStream.range(0, 8).forEach(_ -> writer.call(ModelRequest.of("value", "v", "set", new byte[100_000])));
            world.runFor(50 * MILLISECOND);
            long before = a.bytesSent();
            pause.heal();
            world.runFor(300 * MILLISECOND);
            assertThat(a.bytesSent() - before).isLessThan(10 * MIB);
        }

        private void startSmall() {
            c.crash();
            setup.stateBytes(MIB);
            c.start();
        }

        private void mergeMuch() {
            IntStream.range(0, 100)
                    .forEach(i ->
                            assertReturns(writer.call(ModelRequest.of("map", "v" + i, "merge", "key", BULKY)), null));
        }
    }

    @Nested
    class BehindInOneGroup extends Writing {
        private Setup setup;

        @Override
        Setup setup() {
            setup = new Setup(3).groups(2, 3).logBytes(MIB).segmentBytes(MIB / 16);
            return setup;
        }

        @Test
        void itsLastEntriesDoNotHoldTheSharedLog() {
            add(1);
            c.crash();
            IntStream.range(0, 100).forEach(i -> set(TAG + i, 32 << 10));
            String other = tagIn(0, Slots.COUNT / 2);
            setup.stateBytes(MIB);
            c.start();
            world.runFor(5 * SECOND);
            for (int i = 0; i < 400; i++) {
                set(other, 8 << 10);
                world.runFor(20 * MILLISECOND);
            }
            assertThat(cluster.health().isHealthy()).isFalse();
            assertThat(c.running().store().writtenBytes()).isGreaterThan(2 * MIB);
            assertThat(c.running().store().logBytes()).isLessThan(MIB);
        }
    }

    @Nested
    class OverASlowLink extends Writing {
        @Test
        void aRefillEndsThoughOneItemTakesSecondsToCross() {
            wipe(c);
            assertReturns(writer.call(ModelRequest.of("queue", "models", "put", new byte[4 * MIB])), 1L);
            world.runFor(10 * SECOND);
            network.limitBulk(MIB);
            c.start();
            untilHealthy();
            assertThat(bytesOn(c)).isGreaterThan(4 * MIB);
        }
    }
}
