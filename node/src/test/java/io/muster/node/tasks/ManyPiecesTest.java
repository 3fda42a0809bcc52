package io.muster.node.tasks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.pile.Adders;
import io.muster.node.pile.PileMemory;
import io.muster.objects.tasks.CountAndJob;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.api.AbandonedBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A batch of many pieces has only some of their calls under way at once. */
class ManyPiecesTest {
    private static final int PIECES = 10_000;
    private static final SetAddress SET = SetAddress.of(0, new byte[] {'s'});

    private final Port port = new Port();

    @Test
    void allAreStagedAndAppliedAFewAtATime() {
        long[] receipts = stage(Values.result(7L)).receipts();
        assertThat(StagedPiece.listOf(receipts)).hasSize(PIECES);

        List<byte[]> results = new ArrayList<>();
        new StagedBatch(port, SET, 1, receipts, () -> {}).apply(results::add);
        port.answerAll(Values.result(null));
        assertThat(results).hasSize(1);
        assertThat(port.calls).isEqualTo(2 * PIECES + 1);
        assertThat(port.mostAtOnce).isLessThan(PIECES / 4);
    }

    @Test
    void stagingStopsAtARefusal() {
        assertThat(stage(Status.FULL.result("")).failure()).isNotNull();
        assertThat(port.calls).isLessThan(PIECES / 4);
    }

    @Test
    void aPieceThatIsTooLargeAbortsTheSetBeforeItsWorkerIsTold() {
        AttemptBatchers node = new AttemptBatchers(() -> 0, new PileMemory(0), null);
        AttemptBatch batch =
                new AttemptBatch(new AttemptBatcher(node, SET, new CountAndJob(1, ""), 1), manyWrites(), false, 0);
        WorkerCall worker = new WorkerCall(port, 1, 1, false, WorkerCall.NO_DEADLINE, () -> false);
        worker.task = 0;
        batch.add(worker, 0);
        batch.send(port, new Adders(port::execute, port::execute, 0));

        port.answerUntil("await-rivals", Status.TOO_LARGE.result("why"));
        port.answerUntil("abort", Values.result(new long[0]));
        assertThat(port.lastCall).contains("abort", "task 0 is too large: why");
        assertThat(port.answers).isEmpty();
        port.answerAll(Values.result(null));
        assertThat(port.answers).containsExactly(Status.TOO_LARGE);
    }

    @Test
    void writesThatWaitForGoodKeepNoOtherSetsBatchFromBeingRecovered() {
        List<AbandonedBatch> found = new ArrayList<>();
        IntStream.range(0, 1000)
                .forEach(batch -> found.add(new AbandonedBatch.Unapplied(0, SET.nameBytes(), batch, new long[3])));
        BatchRecovery recovery =
                new BatchRecovery(new AttemptBatchers(() -> 0, new PileMemory(0), null), port, () -> found);
        recovery.tick(0);
        int stuck = port.calls;
        assertThat(stuck).isLessThan(found.size());

        found.add(new AbandonedBatch.Unapplied(1, SET.nameBytes(), 1, new long[3]));
        recovery.tick(1000);
        assertThat(port.calls).isEqualTo(stuck + 1);
    }

    private static PiledWrites manyWrites() {
        PiledWrites writes = new PiledWrites(new PileMemory(0), new AtomicLong());
        byte[] put = new ByteWriter().text("queue").text("q").text("put").toArray();
        writes.add(IntStream.range(0, PIECES)
                .mapToObj(slot -> new AttemptWrite(0, slot, "", put, 0, put.length, put.length, null, true))
                .toList());
        return writes;
    }

    private Stager stage(byte[] answer) {
        List<Stager> staged = new ArrayList<>();
        Stager stager = new Stager(port, SET, 1, 1, () -> {});
        stager.stageAll(manyWrites(), new Adders(port::execute, port::execute, 0), () -> staged.add(stager));
        port.answerAll(answer);
        assertThat(staged).hasSize(1);
        return staged.getFirst();
    }

    private static final class Port implements BatcherPort {
        final Queue<Runnable> due = new ArrayDeque<>();
        final Queue<Consumer<byte[]>> unanswered = new ArrayDeque<>();
        final List<Status> answers = new ArrayList<>();
        String lastCall = "";
        int calls;
        int mostAtOnce;

        void answerAll(byte[] result) {
            answerWhile(() -> true, result);
        }

        void answerUntil(String method, byte[] result) {
            answerWhile(() -> !lastCall.contains(method), result);
        }

        private void answerWhile(BooleanSupplier goesOn, byte[] result) {
            while (goesOn.getAsBoolean() && (!due.isEmpty() || !unanswered.isEmpty())) {
                if (due.isEmpty()) {
                    unanswered.remove().accept(result);
                } else {
                    due.remove().run();
                }
            }
        }

        @Override
        public void call(ByteWriter call, Runnable stuck, Consumer<byte[]> result) {
            calls++;
            lastCall = new String(call.toArray(), ISO_8859_1);
            unanswered.add(result);
            mostAtOnce = Math.max(mostAtOnce, unanswered.size());
        }

        @Override
        public void callOnce(
                long namespace, long limit, ByteWriter operation, Runnable stuck, Consumer<byte[]> result) {
            call(operation, stuck, result);
        }

        @Override
        public void execute(Runnable action) {
            due.add(action);
        }

        @Override
        public void atEndOfTurn(Runnable action) {
            due.add(action);
        }

        @Override
        public void poll(LongSupplier alarm) {}

        @Override
        public void answer(long tag, byte[] result) {
            answers.add(Status.of(result[0]));
        }

        @Override
        public void moveOn(long tag) {}

        @Override
        public long random() {
            return 1;
        }
    }
}
