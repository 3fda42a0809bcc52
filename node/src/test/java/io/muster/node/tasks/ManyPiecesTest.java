package io.muster.node.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.pile.Adders;
import io.muster.node.pile.PileMemory;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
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

    private Stager stage(byte[] answer) {
        PiledWrites writes = new PiledWrites(new PileMemory(0), new AtomicLong());
        byte[] put = new ByteWriter().text("queue").text("q").text("put").toArray();
        writes.add(IntStream.range(0, PIECES)
                .mapToObj(slot -> new AttemptWrite(0, slot, "", put, 0, put.length, put.length, null, true))
                .toList());
        List<Stager> staged = new ArrayList<>();
        Stager stager = new Stager(port, SET, 1, 1, () -> {});
        stager.stageAll(writes, new Adders(port::execute, port::execute, 0), () -> staged.add(stager));
        port.answerAll(answer);
        assertThat(staged).hasSize(1);
        return staged.getFirst();
    }

    private static final class Port implements BatcherPort {
        final Queue<Runnable> due = new ArrayDeque<>();
        final Queue<Consumer<byte[]>> unanswered = new ArrayDeque<>();
        int calls;
        int mostAtOnce;

        void answerAll(byte[] result) {
            while (!due.isEmpty() || !unanswered.isEmpty()) {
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
        public void answer(long tag, byte[] result) {}

        @Override
        public void moveOn(long tag) {}

        @Override
        public long random() {
            return 1;
        }
    }
}
