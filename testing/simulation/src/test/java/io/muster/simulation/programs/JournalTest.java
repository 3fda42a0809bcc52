package io.muster.simulation.programs;

import static io.muster.simulation.model.ModelResult.ok;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.protocol.Status;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.programs.Journal.Call;
import io.muster.simulation.programs.Scenery.Mark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each check of a worker's runs catches a doctored record. */
class JournalTest {
    private static final ModelRequest READ = ModelRequest.lookAt("map", "m");
    private static final ModelRequest TAKE = ModelRequest.of("queue", "jobs", "take");
    private static final Call CHANGE = call(1, change("1 a"));
    private static final Call OTHER_CHANGE = call(1, change("1 b"));

    private final Journal journal = new Journal();

    @Test
    void aNumberHasOneCallAndOneResult() {
        journal.told(call(1, READ), ok(5));
        journal.told(call(1, READ), ok(5));
        assertCaught(() -> journal.told(call(1, READ), ok(6)), "two meanings");
        assertCaught(() -> journal.told(CHANGE, ok(5)), "two meanings");
        assertCaught(() -> journal.told(new Call(1, READ, true, Set.of()), ok(5)), "two meanings");
        assertCaught(() -> journal.told(new Call(1, READ, false, Set.of("step")), ok(5)), "two meanings");
    }

    @Test
    void aStepHasOneResult() {
        journal.toldOfStep("key", ok(1));
        assertCaught(() -> journal.toldOfStep("key", ok(2)), "two results");
    }

    @Test
    void onlyARunThatHasARivalMayBeRefused() {
        send(CHANGE, Status.NO_ANSWER);
        send(CHANGE, Status.DIVERGED);
        send(OTHER_CHANGE, Status.DIVERGED);
        assertCaught(this::find, "did not differ");
        send(OTHER_CHANGE, Status.NO_ANSWER);
        find(OTHER_CHANGE);
    }

    @Test
    void aRefusedCallChangesNothing() {
        send(CHANGE, Status.NO_ANSWER);
        send(OTHER_CHANGE, Status.DIVERGED);
        find(CHANGE);
        assertCaught(() -> find(OTHER_CHANGE), "took effect");
    }

    @Test
    void oneOfTwoCallsInDoubtRunsAtMost() {
        send(CHANGE, Status.NO_ANSWER);
        send(OTHER_CHANGE, Status.NO_ROOM);
        assertCaught(() -> find(CHANGE, OTHER_CHANGE), "ran twice");
    }

    @Test
    void aLateCopyDoesNotRunOnceAnotherCallHasItsNumber() {
        send(CHANGE, Status.NO_ANSWER);
        journal.told(call(1, READ), ok(Map.of()));
        assertCaught(() -> find(CHANGE), "took effect");
    }

    @Test
    void aChangeIsMadeExactlyOnce() {
        journal.told(CHANGE, ok(1));
        find(CHANGE);
        assertCaught(this::find, "was lost");
        assertCaught(() -> Scenery.checkMarks(journal, Set.of(), Map.of(Mark.of(CHANGE.request()), 2L)), "twice");
        assertCaught(() -> Scenery.checkMarks(new Journal(), Set.of(new Mark("m", "step")), Map.of()), "was lost");
    }

    @Test
    void anItemIsTakenOrLeft() {
        journal.told(call(1, TAKE), ok(1));
        Set<Object> put = Set.of(1L, 2L);
        Scenery.checkItems(journal, put, List.of(2L));
        assertCaught(() -> Scenery.checkItems(journal, put, List.of(1L, 2L)), "twice");
        assertCaught(() -> Scenery.checkItems(journal, put, List.of()), "was lost");
    }

    @Test
    void onlyACheckpointSupersedes() {
        Journal.Checkpoint only = journal.checkpointSent(3);
        journal.superseded(2);
        assertCaught(() -> journal.superseded(3), "no checkpoint covers");
        assertCaught(() -> journal.ended(only, Status.SUPERSEDED), "no checkpoint covers");
    }

    @Test
    void aReadShowsItsRunsPastAndNotItsFuture() {
        PlaceInProgram place = PlaceInProgram.START.knowing(new Mark("m", "step"));
        place.checkRead(READ, ok(Map.of("step", 1)), 2);
        assertCaught(() -> place.checkRead(READ, ok(Map.of()), 2), "from before");
        assertCaught(() -> place.checkRead(READ, ok(Map.of("step", 1, "2 a", 1)), 2), "later change");
    }

    private void send(Call call, Status ending) {
        journal.ended(journal.sent("a run", List.of(call)), ending);
    }

    private void find(Call... effects) {
        Map<Mark, Object> marks = new HashMap<>();
        Stream.of(effects).forEach(call -> marks.put(Mark.of(call.request()), 1L));
        Scenery.checkMarks(journal, Set.of(), marks);
    }

    private static Call call(long number, ModelRequest request) {
        return new Call(number, request, false, Set.of());
    }

    private static ModelRequest change(String key) {
        return ModelRequest.of("map", "m", "merge-and-get", key, 1);
    }

    private static void assertCaught(Runnable doctored, String complaint) {
        assertThatThrownBy(doctored::run).isInstanceOf(Violation.class).hasMessageContaining(complaint);
    }
}
