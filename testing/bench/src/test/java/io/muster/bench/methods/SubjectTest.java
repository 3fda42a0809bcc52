package io.muster.bench.methods;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.bench.check.Findings;
import io.muster.bench.measure.Row;
import io.muster.bench.methods.Subject.Sheet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SubjectTest {
    private final List<Row> rows = new ArrayList<>();
    private final Findings findings = new Findings();
    private final Subject<AtomicLong> five = new Subject<>(
            new Sheet(rows::add, findings, 0),
            "counter",
            "",
            List.of(new AtomicLong(), new AtomicLong()),
            counter -> counter.set(5),
            AtomicLong::get);

    @Test
    void aRightMethodGetsARow() {
        five.time("add", AtomicLong::incrementAndGet, it -> completedFuture(it.incrementAndGet()), 6L, 6L);

        assertThat(findings.examples()).isEmpty();
        assertThat(rows).extracting(Row::method).containsExactly("counter add");
    }

    @Test
    void aStaleAnswerIsFound() {
        five.time("add", AtomicLong::getAndIncrement, it -> completedFuture(it.incrementAndGet()), 6L, 6L);

        assertThat(findings.examples()).isNotEmpty().allMatch(example -> example.endsWith("a wrong answer"));
    }

    @Test
    void aDoubledEffectIsFound() {
        five.time("add", AtomicLong::incrementAndGet, it -> completedFuture(it.addAndGet(2) - 1), 6L, 6L);

        assertThat(findings.examples()).isNotEmpty().allMatch(example -> example.endsWith("a wrong effect"));
    }

    @Test
    void aFailedCallIsCountedAndGetsNoRow() {
        five.time("add", AtomicLong::incrementAndGet, _ -> failedFuture(new IllegalStateException("full")), 6L, 6L);

        assertThat(findings.failed()).isOne();
        assertThat(rows).isEmpty();
    }
}
