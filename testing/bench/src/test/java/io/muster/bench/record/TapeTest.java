package io.muster.bench.record;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.bench.record.Tape.Call;
import io.muster.bench.record.Tape.Method;
import io.muster.bench.record.Timebase.Sighting;
import io.muster.faults.check.Finding;
import io.muster.faults.check.Rule;
import io.muster.simulation.check.Exchange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TapeTest {
    private static final long HOUR = 3_600_000_000_000L;

    @Test
    void aReadThatMissesAnotherPartsEarlierAddIsFound() {
        assertThat(violations(seen(HOUR, 0), seen(-HOUR, 0))).isOne();
    }

    @Test
    void butNotIfTheirOrderIsInDoubt() {
        assertThat(violations(seen(HOUR, 0), seen(-HOUR, 3 * HOUR))).isZero();
        assertThat(violations(seen(-HOUR, 0), seen(HOUR, 0))).isZero();
    }

    @Test
    void clocksThatRunAtDifferentSpeedsAgreeOnTheMiddle() {
        Timebase slow = new Timebase(new Sighting(100, 100), new Sighting(900, 900), 1000);
        Timebase fast = new Timebase(new Sighting(5000, 5010), new Sighting(7000, 7010), 1000);

        assertThat(slow.earliest(500)).isEqualTo(500);
        assertThat(List.of(fast.earliest(6000), fast.latest(6000))).containsExactly(495L, 500L);
    }

    /** For a machine that saw the common time begin at about that reading of its own clock. */
    private static Timebase seen(long at, long doubt) {
        long length = 100 * HOUR;
        return new Timebase(new Sighting(at, at + doubt), new Sighting(at + length, at + length + doubt), length);
    }

    private static int violations(Timebase adder, Timebase reader) {
        List<Exchange> record = new ArrayList<>(played(Method.INCREMENT, 1, adder));
        record.addAll(played(Method.COUNT, 0, reader));
        return Rule.judgeAll(record).stream().mapToInt(Finding::violations).sum();
    }

    private static List<Exchange> played(Method method, long answer, Timebase timebase) {
        Tape tape = new Tape(1);
        tape.record(new Call(0, method, "c", null), () -> completedFuture(answer))
                .join();
        return Tape.play(tape.take(0).getFirst(), 0, timebase);
    }
}
