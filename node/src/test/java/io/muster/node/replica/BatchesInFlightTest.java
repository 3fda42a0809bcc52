package io.muster.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchesInFlightTest {
    private static final long MILLI = 1_000_000;

    private final BatchesInFlight batches = new BatchesInFlight();
    private long index;
    private long now;

    @Test
    void aSlowLogThatHasRestedTakesOneBoundedBurst() {
        fillAndCommitAfter(10 * MILLI);
        now += 20 * MILLI;
        assertThat(fillAndCommitAfter(10 * MILLI)).isBetween(100, 300);
        assertThat(fillAndCommitAfter(10 * MILLI)).isEqualTo(2);
    }

    @Test
    void aQuickLogTakesNoneThoughOneCommitWasSlow() {
        fillAndCommitAfter(MILLI);
        fillAndCommitAfter(10 * MILLI);
        now += 20 * MILLI;
        assertThat(fillAndCommitAfter(MILLI)).isEqualTo(2);
    }

    private int fillAndCommitAfter(long nanos) {
        int proposed = 0;
        for (; batches.hasRoom() && proposed < 1000; proposed++) {
            batches.onProposed(++index, now);
        }
        now += nanos;
        batches.onCommitted(index, () -> now);
        return proposed;
    }
}
