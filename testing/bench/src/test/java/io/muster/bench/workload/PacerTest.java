package io.muster.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.bench.measure.MeasuredTime;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long INTERVAL_NANOS = 1_000_000;

    @Test
    void tasksHeldUpByAStallKeepTheirIntendedTimes() throws InterruptedException {
        MeasuredTime window = new MeasuredTime(new PrintWriter(Writer.nullWriter()), false);
        Pacer pacer = new Pacer(window, 1e9 / INTERVAL_NANOS, 1);
        List<Long> due = new ArrayList<>();
        pacer.start(0, dueNanos -> {
            due.add(dueNanos);
            if (due.size() > 1) {
                pacer.taskEnded();
            }
        });

        window.run(0, 0.2);
        pacer.taskEnded(); // The first task took the whole window.

        assertThat(pacer.finish()).isZero();
        assertThat(due).hasSizeGreaterThanOrEqualTo(200);
        assertThat(due.getLast() - due.getFirst()).isEqualTo((due.size() - 1) * INTERVAL_NANOS);
    }
}
