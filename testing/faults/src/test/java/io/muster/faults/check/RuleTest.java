package io.muster.faults.check;

import static io.muster.faults.check.Rule.EXACT_SUMS;
import static io.muster.faults.check.Rule.LINEARIZABLE;
import static io.muster.faults.check.Rule.NOTHING_STALE;
import static io.muster.faults.check.Rule.NO_EARLY_RELEASE;
import static io.muster.faults.check.Rule.NO_VALUE_SKIPPED;
import static io.muster.faults.check.Rule.NO_VALUE_TWICE;
import static io.muster.faults.check.Rule.SAME_RESULT;
import static io.muster.faults.check.Rule.SAME_ROUND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Status;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.model.Shape;
import io.muster.simulation.model.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each rule accepts an honest record, and catches a doctored one. */
class RuleTest {
    private static final ModelRequest ADD = Shape.increment("trees");
    private static final ModelRequest GET = Shape.count("trees");
    private static final ModelRequest ARRIVE = Shape.arrive("step", 2);
    private static final ModelRequest MERGE = Shape.merge("stats", "root", Vector.of(1, 10));
    private static final ModelRequest TOTAL = Shape.total("stats", "root");

    @Test
    void overlappingIncrementsMayTakeEitherOrder() {
        assertThat(broken(call(0, 9, ADD, 2), call(1, 8, ADD, 1), call(2, 3, GET, 1), call(10, 11, GET, 2)))
                .isEmpty();
    }

    @Test
    void aValueHandedOutTwiceIsCaught() {
        assertThat(broken(call(0, 9, ADD, 1), call(1, 8, ADD, 1))).containsExactly(NO_VALUE_TWICE);
    }

    @Test
    void anIncrementThatRanTwiceIsCaught() {
        assertThat(broken(call(0, 1, ADD, 1), call(2, 3, ADD, 3))).containsExactly(NO_VALUE_SKIPPED);
        assertThat(broken(call(0, 1, ADD, 1), call(2, 3, GET, 2))).containsExactly(NO_VALUE_SKIPPED);
    }

    @Test
    void onlyAnUnknownOutcomeExplainsAGap() {
        assertThat(broken(call(0, 1, ADD, Status.NO_ANSWER), call(2, 3, ADD, 2)))
                .isEmpty();
        assertThat(broken(call(0, 1, ADD, Status.NO_ANSWER), call(2, 3, ADD, 1), call(4, 5, GET, 2)))
                .isEmpty();
        assertThat(broken(call(0, 1, ADD, Status.NOT_SENT), call(2, 3, ADD, 2))).containsExactly(NO_VALUE_SKIPPED);
    }

    @Test
    void aStaleReadIsCaught() {
        assertThat(broken(call(0, 1, ADD, 1), call(2, 3, GET, 0))).containsExactly(NOTHING_STALE);
        assertThat(broken(call(0, 9, ADD, 1), call(1, 2, GET, 1), call(3, 4, GET, 0)))
                .containsExactly(NOTHING_STALE);
    }

    @Test
    void aLostIncrementIsCaught() {
        assertThat(broken(call(0, 1, ADD, 1), call(2, 3, ADD, 1))).containsExactly(NO_VALUE_TWICE, NOTHING_STALE);
    }

    @Test
    void aRerunCountsOnceAndMustGetTheOriginalResult() {
        assertThat(broken(step(0, 1, ADD, 1), call(2, 3, ADD, 2), step(4, 5, ADD, 1)))
                .isEmpty();
        assertThat(broken(step(0, 1, ADD, 1), step(4, 5, ADD, 2))).containsExactly(SAME_RESULT);
        assertThat(broken(step(0, 1, ADD, Status.NO_ANSWER), step(4, 5, ADD, 2)))
                .containsExactly(NO_VALUE_SKIPPED);
    }

    @Test
    void aReleaseBeforeTheLastArrivalIsCaught() {
        assertThat(broken(by("ada", 0, 5, ARRIVE, 0), by("bob", 3, 4, ARRIVE, 0)))
                .isEmpty();
        assertThat(broken(by("ada", 0, 2, ARRIVE, 0), by("bob", 3, 4, ARRIVE, 0)))
                .containsExactly(NO_EARLY_RELEASE);
    }

    @Test
    void aRerunIsNotASecondParty() {
        assertThat(broken(step(0, 1, ARRIVE, Status.NO_ANSWER), step(2, 3, ARRIVE, 0)))
                .containsExactly(NO_EARLY_RELEASE);
    }

    @Test
    void partiesOfOneRoundMustSeeItsNumber() {
        assertThat(broken(by("ada", 0, 5, ARRIVE, 0), by("bob", 3, 4, ARRIVE, 1)))
                .containsExactly(SAME_ROUND);
    }

    @Test
    void aLostOrDoubledMergeIsCaught() {
        Exchange merged = call(0, 1, MERGE, null);
        assertThat(broken(merged, call(2, 3, TOTAL, Vector.of(1, 10)))).isEmpty();
        assertThat(broken(merged, call(2, 3, TOTAL, null))).containsExactly(EXACT_SUMS);
        assertThat(broken(merged, call(2, 3, TOTAL, Vector.of(2, 20)))).containsExactly(EXACT_SUMS);
        assertThat(broken(merged, call(2, 3, TOTAL, Vector.of(1, 9)))).containsExactly(EXACT_SUMS);
    }

    @Test
    void aMergeUnderWayMayShowOrNot() {
        assertThat(broken(call(0, 9, MERGE, null), call(1, 2, TOTAL, null), call(3, 4, TOTAL, Vector.of(1, 10))))
                .isEmpty();
    }

    @Test
    void aQueueItemTakenTwiceIsCaught() {
        Exchange put = call(0, 1, ModelRequest.of("queue", "jobs", "put", 7), 1);
        ModelRequest poll = ModelRequest.of("queue", "jobs", "poll");
        assertThat(broken(put, call(2, 5, poll, null), call(3, 4, poll, 7))).isEmpty();
        assertThat(broken(put, call(2, 5, poll, 7), call(3, 4, poll, 7))).containsExactly(LINEARIZABLE);
    }

    @Test
    void anyOneWrongIncrementInABusyRecordIsCaught() {
        Random random = new Random(1);
        List<Exchange> honest = new ArrayList<>();
        for (int value = 1; value <= 2000; value++) {
            honest.add(call(value - random.nextInt(500), value + random.nextInt(500), ADD, value));
        }
        assertThat(broken(honest.toArray(Exchange[]::new))).isEmpty();
        for (int i = 0; i < 100; i++) {
            Exchange[] doctored = honest.toArray(Exchange[]::new);
            int index = random.nextInt(doctored.length);
            Exchange right = doctored[index];
            doctored[index] = call(right.sent(), right.answered(), ADD, index + (random.nextBoolean() ? 0 : 2));
            assertThat(broken(doctored)).isNotEmpty();
        }
    }

    @Test
    void aCopyThatStandsForNoOneInstantIsCaught() {
        List<Exchange> record = List.of(call(2, 3, ADD, 1), call(4, 5, Shape.increment("later"), 1));
        ToLongFunction<String> onlyFirst = name -> name.equals(ADD.name()) ? 1 : 0;

        assertThat(Cut.findBreach(record, 0, 9, onlyFirst)).isEmpty();
        assertThat(Cut.findBreach(record, 0, 9, name -> 1 - onlyFirst.applyAsLong(name)))
                .isPresent();
        assertThat(Cut.findBreach(record, 6, 9, onlyFirst)).isPresent();
        assertThat(Cut.findBreach(record, 0, 1, onlyFirst)).isPresent();
    }

    private static List<Rule> broken(Exchange... record) {
        List<String> failed = Rule.judgeAll(List.of(record)).stream()
                .filter(finding -> finding.violations() > 0)
                .map(Finding::check)
                .toList();
        return Stream.of(Rule.values())
                .filter(rule -> failed.contains(rule.demand()))
                .toList();
    }

    private static Exchange call(long sent, long answered, ModelRequest request, Object outcome) {
        return by("someone", sent, answered, request, outcome);
    }

    private static Exchange by(String caller, long sent, long answered, ModelRequest request, Object outcome) {
        return new Exchange(caller, false, null, request, sent, answered, result(outcome));
    }

    private static Exchange step(long sent, long answered, ModelRequest request, Object outcome) {
        return new Exchange("worker-1", true, "worker-1/step", request, sent, answered, result(outcome));
    }

    private static ModelResult result(Object outcome) {
        return outcome instanceof Status status ? ModelResult.error(status) : ModelResult.ok(outcome);
    }
}
