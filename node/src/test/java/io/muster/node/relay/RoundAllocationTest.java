package io.muster.node.relay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.muster.node.entry.CallRuns;
import io.muster.node.wire.ReplyBatch;
import io.muster.objects.BuiltInTypes;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallNumber;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import io.muster.state.GroupStates;
import io.muster.state.api.GroupState;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One relay and one group serve named workers' rounds on this thread, whose allocations are counted. */
class RoundAllocationTest {
    private static final int WORKERS = 1000;
    private static final int ROUNDS_PER_CHECKPOINT = 20;
    private static final int CALLS_PER_ROUND = 3;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final ScriptedHome home = new ScriptedHome(64 << 20);
    private final GroupState state = new GroupStates(BuiltInTypes.all(), 60_000).empty(0, Slots.COUNT);
    private final CallRuns runs = new CallRuns();
    private final ReplyBatch answers = new ReplyBatch();
    private final List<Session> sessions = new ArrayList<>();
    private long writes;
    private long bytesWritten;

    private final Replies replies = new Replies() {
        @Override
        public void send(int origin, long tag, byte[] result) {
            answers.add(tag, result);
        }

        @Override
        public void send(int origin, long tag, long value) {
            answers.add(tag, value);
        }
    };

    private final Connection socket = new Connection() {
        @Override
        public void send(byte[] frames, int length) {
            writes++;
            bytesWritten += length;
        }

        @Override
        public void close() {}
    };

    @Test
    void aWorkersWaitReadAndClaimTakeOneWriteAndLittleGarbage() {
        byte[] model = new byte[600];
        ByteWriter put = call("driver", 1, false, "value", "model", "set", (Object) model);
        state.apply(new Envelope(new CallView().wrap(put.array(), 0, put.size()), 0, 0), false, Replies.NONE);
        for (int worker = 0; worker < WORKERS; worker++) {
            sessions.add(home.relay.openTrusted(socket, Role.CLIENT));
        }

        long allocated = 0;
        for (int round = 0; round < 2 * ROUNDS_PER_CHECKPOINT; round++) {
            long bytes = bytesAllocatedBy(round);
            allocated += round < ROUNDS_PER_CHECKPOINT ? 0 : bytes;
        }

        assertThat(writes).isEqualTo(2L * ROUNDS_PER_CHECKPOINT * WORKERS);
        assertThat(bytesWritten / writes).isBetween((long) model.length, model.length + 50L);
        assertThat(allocated / ROUNDS_PER_CHECKPOINT / WORKERS)
                .as("bytes for each worker")
                .isLessThan(2100);
    }

    private long bytesAllocatedBy(int round) {
        List<byte[]> frames = IntStream.range(0, WORKERS)
                .mapToObj(worker -> chain("worker-" + worker, round))
                .toList();
        long before = THREADS.getCurrentThreadAllocatedBytes();
        for (int worker = 0; worker < WORKERS; worker++) {
            sessions.get(worker).receive(frames.get(worker), 0, frames.get(worker).length);
        }
        while (home.relay.turn() || !home.sections.isEmpty()) {
            if (!home.sections.isEmpty() && answers.bytes().isEmpty()) {
                home.sections.forEach(calls -> runs.run(state, calls.bytes(), calls.offset(), calls.length(), replies));
                home.sections.clear();
                home.relay.onReplies(answers.bytes().array(), 0, answers.bytes().size(), answers::clear);
            }
        }
        home.forwarded.clear();
        return THREADS.getCurrentThreadAllocatedBytes() - before;
    }

    private static byte[] chain(String worker, int round) {
        long number = 1L + (long) CALLS_PER_ROUND * round;
        ByteWriter out = new ByteWriter().u8(Frames.CHAIN).varint(round);
        append(out, 0, call(worker, number, false, "barrier", "step", "await", WORKERS));
        append(out, Frames.BESIDE_NEXT, call(worker, number + 1, true, "value", "model", "get"));
        append(out, 0, call(worker, number + 2, false, "counter", "indices", "add", 1));
        return out.toArray();
    }

    private static void append(ByteWriter chain, int flag, ByteWriter call) {
        chain.i32(call.size() | flag).raw(call.toArray());
    }

    private static ByteWriter call(
            String client,
            long number,
            boolean besideNext,
            String type,
            String name,
            String method,
            Object... arguments) {
        ByteWriter out = new ByteWriter();
        long floor = number - (number - 1) % (CALLS_PER_ROUND * ROUNDS_PER_CHECKPOINT);
        CallHeader.numbered(
                out,
                0,
                0,
                CallHeader.NO_WAIT_LIMIT,
                client.getBytes(UTF_8),
                new CallNumber(number, floor, 1, besideNext, 0));
        Operation.begin(out, type, name, method);
        for (Object argument : arguments) {
            Values.write(out, argument);
        }
        return out;
    }
}
