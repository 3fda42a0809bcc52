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
    void itExcusesNoUnknownOutcome() {
        Exchange put = call("put", 10, ModelResult.NO_ANSWER);

        assertThat(Trial.isRightlyRefused(put, List.of(put))).isFalse();
    }

    private static Exchange call(String method, long sent, ModelResult result) {
        return new Exchange(
                "caller", false, null, ModelRequest.of("queue", "table-0/0/queue-1-1", method), sent, sent + 1, result);
    }
}
