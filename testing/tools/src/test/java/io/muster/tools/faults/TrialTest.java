package io.muster.tools.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Status;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrialTest {
    private static final ModelResult OK = ModelResult.ok(null);

    @Test
    void aFullDiskExcusesARefusedPollOnlyIfItsQueueMayBeAbsent() {
        Exchange put = call("put", 10, OK);
        Exchange poll = call("poll", 30, ModelResult.error(Status.FULL));

        assertThat(Trial.isRightlyRefused(poll, List.of(poll))).isTrue();
        assertThat(Trial.isRightlyRefused(poll, List.of(put, call("delete", 20, OK), poll)))
                .isTrue();
        assertThat(Trial.isRightlyRefused(poll, List.of(put, poll))).isFalse();
        assertThat(Trial.isRightlyRefused(poll, List.of(call("delete", 0, OK), put, poll, call("delete", 40, OK))))
                .isFalse();
    }

    @Test
    void itExcusesAnUnknownOutcomeOnlyIfThatIsFullForAnArrivalThatStillCounts() {
        Exchange first = arrival("ada", 0, 10, ModelResult.error(Status.WAIT_LIMIT));
        Exchange repeat = arrival("ada", 0, 30, ModelResult.unknownAfter(Status.FULL));

        assertThat(Trial.isRightlyRefused(repeat, List.of(first, repeat))).isTrue();
        assertThat(Trial.isRightlyRefused(repeat, List.of(repeat))).isFalse();
        Exchange delete = new Exchange(
                "ada", false, null, ModelRequest.of("allreduce", first.request().name(), "delete"), 20, 21, OK);
        assertThat(Trial.isRightlyRefused(repeat, List.of(first, delete, repeat)))
                .isFalse();
        assertThat(Trial.isRightlyRefused(repeat, List.of(first, arrival("ada", 0, 20, OK), repeat)))
                .isFalse();
        assertThat(List.of(
                        arrival("ada", 0, 30, ModelResult.NO_ANSWER),
                        arrival("ada", 0, 30, ModelResult.unknownAfter(Status.DENIED)),
                        arrival("ada", 0, 0, repeat.result()),
                        arrival("ada", 1, 30, repeat.result()),
                        arrival("bob", 0, 30, repeat.result())))
                .noneMatch(other -> Trial.isRightlyRefused(other, List.of(first, other)));
    }

    private static Exchange arrival(String caller, int round, long sent, ModelResult result) {
        ModelRequest request = ModelRequest.of("allreduce", "table-0/0/allreduce-1-1", "allgather", 2, 0, round, 7);
        return new Exchange(caller, false, null, request, sent, sent + 1, result);
    }

    private static Exchange call(String method, long sent, ModelResult result) {
        return new Exchange(
                "caller", false, null, ModelRequest.of("queue", "table-0/0/queue-1-1", method), sent, sent + 1, result);
    }
}
