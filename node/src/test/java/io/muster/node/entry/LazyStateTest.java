package io.muster.node.entry;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.wire.Envelopes;
import io.muster.objects.BuiltInTypes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.replication.Entry;
import io.muster.state.GroupStates;
import io.muster.state.core.Replies;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A state passes between two real threads, which the simulator never runs at once. The test's is the node thread. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LazyStateTest {
    private static final int STEPS = 20_000;

    private final ExecutorService otherThread = Executors.newSingleThreadExecutor();
    private final Semaphore wakeUps = new Semaphore(0);
    private final LazyState state = new LazyState(
            new GroupStates(BuiltInTypes.all(), 1000).empty(0, Slots.COUNT),
            new CallRuns(),
            new LazyState.Worker(otherThread, new CallRuns(), 128, Long.MAX_VALUE, _ -> wakeUps.release()),
            new ApplyCost(System::nanoTime, Long.MAX_VALUE));
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Answer> answers = new ArrayList<>();
    private final List<Answer> expected = new ArrayList<>();
    private long increments;

    private record Answer(long tag, Object value, Thread thread) {}

    private final Replies replies = new Replies() {
        @Override
        public void send(int origin, long tag, byte[] result) {
            ByteReader in = new ByteReader(result);
            assertThat(Status.of(in.u8())).isEqualTo(Status.OK);
            answers.add(new Answer(tag, Values.read(in), Thread.currentThread()));
        }

        @Override
        public void send(int origin, long tag, long value) {
            answers.add(new Answer(tag, value, Thread.currentThread()));
        }
    };

    @AfterEach
    void stopTheOtherThread() {
        otherThread.shutdownNow();
    }

    @Test
    void entriesAreAppliedOnceAndInOrderAndAnsweredOnTheNodeThread() {
        for (int step = 0; step < STEPS; step++) {
            switch (random.nextInt(6)) {
                case 0 -> state.applyNow(answeredIncrement(), replies);
                case 1 -> state.applyAside(answeredIncrement(), replies, Runnable::run);
                case 2 -> state.handOver();
                default -> state.defer(increment());
            }
        }
        state.applyNow(answeredIncrement(), replies);

        assertThat(answers).isEqualTo(expected);
    }

    /** The node thread does not help here, so one wake-up that is lost, either way, would end all progress. */
    @Test
    void eachThreadWakesTheOther() throws InterruptedException {
        for (int step = 0; step < STEPS / 4; step++) {
            for (int deferred = random.nextInt(8); deferred > 0; deferred--) {
                state.defer(increment());
            }
            state.applyAside(answeredIncrement(), replies, Runnable::run);
            wakeUps.acquire();
            assertThat(state.isBusy()).isFalse();
        }
        state.get();

        assertThat(answers).isEqualTo(expected);
    }

    private Entry answeredIncrement() {
        Entry entry = increment();
        expected.add(new Answer(increments, increments, Thread.currentThread()));
        return entry;
    }

    /** Its tag is the value that it must return. */
    private Entry increment() {
        increments++;
        ByteWriter call = new ByteWriter();
        CallHeader.named(call, 0, 0, CallHeader.NO_WAIT_LIMIT, new byte[] {'a'}, increments, increments);
        Operation.begin(call, "counter", "c", "add");
        Values.write(call, 1);
        ByteWriter envelope = new ByteWriter()
                .i32(call.size())
                .i32(Envelopes.origin(1, 0))
                .i64(increments)
                .i64(Envelope.fingerprintOf(new CallView().wrap(call.array(), 0, call.size())))
                .raw(call.toArray());
        return new Entry(1, Commands.calls(0, 0, Room.UNLIMITED, envelope.takePayload()));
    }
}
