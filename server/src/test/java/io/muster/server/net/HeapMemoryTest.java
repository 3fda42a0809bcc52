package io.muster.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Inflow;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HeapMemoryTest {
    private static final long MIB = 1 << 20;

    private long used;
    private long garbage;
    private long now;
    private int collections;
    private long collectingMillis = 40;
    private HeapMemory heap = heapOf(256 * MIB);

    @Test
    void whatHasJustBeenLetInCountsBeforeItIsAllocated() {
        used = 120 * MIB;
        assertThat(admitted(Inflow.CLIENTS_CALL, 10 * MIB)).isEqualTo(2);
        assertThat(admitted(Inflow.OWN_RESULT, 10 * MIB)).isZero();
        assertThat(admitted(Inflow.CLIENTS_CALL, MIB)).isEqualTo(100);
        now += 100;
        assertThat(admitted(Inflow.OWN_RESULT, 10 * MIB)).isEqualTo(2);
        assertThat(collections).isZero();
    }

    @Test
    void garbageKeepsNothingOut() {
        used = 120 * MIB;
        garbage = 100 * MIB;
        assertThat(admitted(Inflow.CLIENTS_CALL, 10 * MIB)).isEqualTo(2);
    }

    @Test
    void aHeapThatStaysPastItsTotalStillLetsEveryInflowPass() {
        used = 170 * MIB;
        now += 1000;
        for (Inflow inflow : Inflow.values()) {
            assertThat(admitted(inflow, 16 * MIB)).isEqualTo(1);
            now += 100;
        }
        assertThat(collections).isEqualTo(1);
        assertThat(admitted(Inflow.CLIENTS_CALL, 16 * MIB)).isZero();
        assertThat(collections).isEqualTo(2);
        now += 100;
        assertThat(admitted(Inflow.CLIENTS_CALL, 16 * MIB)).isEqualTo(1);
    }

    /** The sizes are those of a full node, and the collections as long as a starved core makes them. */
    @Test
    @ExpectedToFail("garbage counts as used, and is collected for only a tenth of the time")
    void fortyEightMergesEnterAFullHeapWithinTheirDeadline() {
        used = 126 * MIB;
        collectingMillis = 500;
        int admitted = 0;
        for (; now < 25_000; now += 10) {
            if (heap.tryAdmit(Inflow.CLIENTS_CALL, 2 * MIB)) {
                admitted++;
                garbage += 12 * MIB;
            }
        }
        assertThat(admitted).isGreaterThanOrEqualTo(48);
    }

    @Test
    void aLargeHeapIsNeitherHeldBackNorCollected() {
        heap = heapOf(512 * MIB);
        used = 500 * MIB;
        assertThat(admitted(Inflow.CLIENTS_CALL, 16 * MIB)).isEqualTo(100);
        assertThat(collections).isZero();
    }

    private long admitted(Inflow inflow, long bytes) {
        return IntStream.range(0, 100).filter(_ -> heap.tryAdmit(inflow, bytes)).count();
    }

    private HeapMemory heapOf(long bytes) {
        return new HeapMemory(bytes, () -> used + garbage, this::collect, () -> now);
    }

    private void collect() {
        garbage = 0;
        collections++;
        now += collectingMillis;
    }
}
