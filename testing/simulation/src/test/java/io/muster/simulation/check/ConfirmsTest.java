package io.muster.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallNumber;
import io.muster.protocol.Frames;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConfirmsTest {
    private final History history = new History(new ClusterTime(() -> 0));
    private final Confirms confirms = history.confirms;
    private final Confirms.Tap tap = confirms.newTap("ada");
    private final Exchange take = history.sent("ada", 0, null, ModelRequest.of("queue", "jobs", "take"));

    @BeforeEach
    void theTakeHasSentItsConfirm() {
        send("receive", "key");
        answer(List.of(1L, "job"));
        send("confirm", 1L);
    }

    @Test
    void aGivenUpTakesItemIsOwedUntilItIsBackInItsQueue() {
        history.answered(take, ModelResult.NO_ANSWER);
        answer(true);
        send("put", "job");
        assertThat(confirms.owedBy("ada")).containsExactly("job");
        answer(1L);
        assertThat(confirms.owedBy("ada")).isEmpty();
    }

    @Test
    void anItemWhosePutWasSeenReturnsOnce() {
        history.answered(
                history.sent("bob", 0, null, ModelRequest.of("queue", "jobs", "put", "job")), ModelResult.ok(1));
        history.answered(take, ModelResult.NO_ANSWER);
        call("size", 0);
        call("poll", "job");
        assertThatThrownBy(history::check).hasMessageContaining("not linearizable");
        send("put", "job");
        history.check();
        call("poll", "job");
        assertThatThrownBy(history::check).hasMessageContaining("not linearizable");
    }

    @Test
    void anItemIsNotOwedOnceTheCloserHasIt() {
        history.answered(take, ModelResult.NO_ANSWER);
        confirms.gaveCloser("ada", List.of("another"));
        assertThat(confirms.owedBy("ada")).containsExactly("job");
        confirms.gaveCloser("ada", List.of("job"));
        assertThat(confirms.owedBy("ada")).isEmpty();
    }

    @Test
    void anErrorsItemIsNotPutBack() {
        history.answered(take, new ModelResult(Status.NO_ANSWER, "job"));
        history.check();
        send("put", "job");
        assertThatThrownBy(history::check).hasMessageContaining("put back too");
    }

    @Test
    void norGivenToTheCloser() {
        history.answered(take, new ModelResult(Status.NO_ANSWER, "job"));
        confirms.gaveCloser("ada", List.of("job"));
        assertThatThrownBy(history::check).hasMessageContaining("closer too");
    }

    /** Seed 1200000509. */
    @Test
    void aGivenUpTakeIsNotHeldToTheItemOfATakeBesideIt() {
        Exchange beside = history.sent("ada", 0, null, ModelRequest.of("queue", "jobs", "poll"));
        List<String> items = List.of("job", "next");
        items.forEach(item -> history.answered(
                history.sent("bob", 0, null, ModelRequest.of("queue", "jobs", "put", item)),
                ModelResult.ok(items.indexOf(item) + 1)));
        send("receive", "another key");
        answer(List.of(2L, "next"));
        send("confirm", 2L);
        history.answered(take, ModelResult.NO_ANSWER);
        history.answered(beside, ModelResult.ok("next"));
        call("size", 0);
        history.check();
        assertThat(confirms.owedBy("ada")).containsExactly("job");
    }

    private void call(String method, Object result) {
        history.answered(
                history.sent("bob", 0, null, ModelRequest.of("queue", "jobs", method)), ModelResult.ok(result));
    }

    private void send(String method, Object argument) {
        ByteWriter frame = new ByteWriter().i32(0).u8(Frames.CALL).varint(1);
        CallHeader.numbered(
                frame,
                0,
                CallHeader.DEFAULT_NAMESPACE,
                CallHeader.NO_WAIT_LIMIT,
                new byte[] {'a'},
                new CallNumber(1, 1, 1, false, 0));
        Operation.begin(frame, "queue", "jobs", method);
        Values.write(frame, argument);
        tap.fromClient(frame.toArray());
    }

    private void answer(Object value) {
        ByteWriter reply = new ByteWriter().u8(Frames.REPLY).varint(1).varint(0).u8(0);
        Values.write(reply, value);
        tap.fromNode(new ByteWriter().i32(reply.size()).raw(reply.toArray()).toArray());
    }
}
