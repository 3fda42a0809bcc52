package io.muster.node.relay;

import io.muster.node.tasks.AttemptBatchers;
import io.muster.node.tasks.BatcherPort;
import io.muster.node.tasks.WorkerCalls;
import io.muster.objects.values.CommonResults;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.TurnCalls;
import io.muster.protocol.Values;
import io.muster.protocol.Versions;
import io.muster.protocol.eras.EraRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A relay's part in tasks: it hands workers' calls to the node's batchers, and makes the batchers' own calls. */
final class TaskPort implements BatcherPort {
    private final Relay relay;
    private final AttemptBatchers batchers;
    private final WorkerCalls workers;
    private final Executor thread;
    private final Deque<Runnable> due = new ArrayDeque<>();
    private final Set<Runnable> stuckAndDue = new HashSet<>();
    private final Deque<Outcome> answers = new ArrayDeque<>();
    private final LongAnswers longAnswers;
    private final List<LongSupplier> alarms = new ArrayList<>();

    /** Each has one call under way at most, so that a call that waits holds up the freeing of no other's result. */
    private final Deque<Identity> freeIdentities = new ArrayDeque<>();

    private long nanosUntilAlarm = Long.MAX_VALUE;

    private record Identity(long high, long low, long sequence) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Outcome(long tag, byte[] result) {}

    TaskPort(Relay relay, AttemptBatchers batchers, Executor thread) {
        this.relay = relay;
        this.batchers = batchers;
        this.thread = thread;
        longAnswers = new LongAnswers(relay.budget.bulk);
        workers = new WorkerCalls(
                batchers,
                this,
                relay.home::largestAttemptBytes,
                () -> relay.home.clusterVersion() >= Versions.VERSION_7);
    }

    /** Takes the call that the view is on, if it is for a batcher or about turns. It then waits without its bytes. */
    boolean takes(PendingCall call, CallView view) {
        Session session = call.session();
        if (TurnCalls.include(view)) {
            relay.pending.list(call, 0);
            call.taskSlots = relay.turns.accept(view, call.tag, session::isClosed);
            call.namesOnlyEras = true;
        } else if (!session.role().isNode() && WorkerCalls.takes(view)) {
            relay.pending.list(call, 0);
            boolean isAlone = !call.request.isChain && !session.isClosed();
            call.taskSlots = workers.accept(view, call.tag, session::isClosed, isAlone ? session::inlet : null);
        } else {
            return false;
        }
        keepAtHome(call);
        return true;
    }

    /** The call waits without its bytes for an {@link #answer}. */
    void keepAtHome(PendingCall call) {
        call.stayHome(relay.home.nowMillis());
        call.keepOnly(0);
        if (!call.request.hasEnded) {
            relay.shares.charge(call.request, Share.WAITING);
        }
        relay.pending.charge(call, Share.WAITING);
    }

    void turn() {
        runWhatIsDue();
        while (!answers.isEmpty() && relay.writes.hasRoom()) {
            Outcome next = answers.remove();
            send(next.tag, next.result);
        }
        while (!longAnswers.isEmpty() && relay.writes.hasRoomForBulkInTurn()) {
            longAnswers.takeOne(this::send);
        }
    }

    /** A large answer in a list is a final read, which a client that is behind with its reading makes by itself. */
    private void send(long tag, byte[] result) {
        PendingCall call = relay.pending.find(tag);
        boolean leftOut = result.length >= PendingCall.SMALL_BYTES
                && result[1] == Values.LIST
                && call != null
                && !call.session().hasRoomFor(result.length);
        relay.runner.onBatcherAnswer(tag, leftOut ? CommonResults.NULL : result);
    }

    private void runWhatIsDue() {
        while (!alarms.isEmpty() || !due.isEmpty()) {
            nanosUntilAlarm = Long.MAX_VALUE;
            int kept = 0;
            for (int i = 0; i < alarms.size(); i++) { // An alarm may add another.
                long left = alarms.get(i).getAsLong();
                if (left >= 0) {
                    nanosUntilAlarm = Math.min(nanosUntilAlarm, Math.max(1, left));
                    alarms.set(kept++, alarms.get(i));
                }
            }
            alarms.subList(kept, alarms.size()).clear();
            if (due.isEmpty()) {
                return;
            }
            while (!due.isEmpty()) {
                due.remove().run();
            }
        }
        nanosUntilAlarm = Long.MAX_VALUE;
    }

    long nanosUntilDue() {
        boolean maySendLong = !longAnswers.isEmpty() && relay.writes.hasCreditForBulk();
        return due.isEmpty() && answers.isEmpty() && !maySendLong ? nanosUntilAlarm : 0;
    }

    boolean isIdle() {
        return due.isEmpty() && answers.isEmpty() && longAnswers.isEmpty() && alarms.isEmpty();
    }

    @Override
    public void execute(Runnable action) {
        thread.execute(action);
    }

    @Override
    public void atEndOfTurn(Runnable action) {
        due.add(action);
    }

    @Override
    public void poll(LongSupplier alarm) {
        alarms.add(alarm);
    }

    @Override
    public void answer(long tag, byte[] result) {
        if (result.length < Frames.BULK_BYTES || result[1] != Values.LIST) {
            answers.add(new Outcome(tag, result));
        } else if (!longAnswers.tryAdd(tag, result)) {
            answers.add(new Outcome(tag, CommonResults.NULL));
        }
    }

    /** Keeps them out of the answer to a call whose client knows them. */
    void leaveOutEras(long tag) {
        PendingCall call = relay.pending.find(tag);
        if (call != null) {
            call.taskSlots = null;
        }
    }

    @Override
    public void moveOn(long tag) {
        PendingCall call = relay.pending.find(tag);
        if (call != null) {
            relay.sessions.tellToMoveOn(call.session());
        }
    }

    @Override
    public void call(ByteWriter call, Runnable stuck, Consumer<byte[]> result) {
        due.add(() -> {
            relay.make(new Answer(stuck, result), Role.NODE, call);
        });
    }

    @Override
    public void callOnce(
            long namespace, long waitLimitMillis, ByteWriter operation, Runnable stuck, Consumer<byte[]> result) {
        Identity id = freeIdentities.isEmpty() ? new Identity(random(), random(), 1) : freeIdentities.pop();
        ByteWriter call = new ByteWriter(64 + operation.size());
        CallHeader.generated(
                call, 0, namespace, waitLimitMillis, id.high, id.low, id.sequence, id.sequence, relay.clusterTime());
        call(call.raw(operation.array(), 0, operation.size()), stuck, outcome -> {
            freeIdentities.push(new Identity(id.high, id.low, id.sequence + 1));
            result.accept(outcome);
        });
    }

    @Override
    public long random() {
        return relay.random.nextLong();
    }

    /** The connection of one of the batchers' calls. */
    private final class Answer implements Connection {
        private final Runnable stuck;
        private final Consumer<byte[]> result;

        Answer(Runnable stuck, Consumer<byte[]> result) {
            this.stuck = stuck;
            this.result = result;
        }

        @Override
        public void send(byte[] frames, int length) {
            ByteReader reply = new ByteReader(frames, Integer.BYTES, length - Integer.BYTES);
            if (reply.u8() == Frames.REPLY) {
                reply.varint(); // The request id.
                reply.varint(); // The cluster time.
                byte[] outcome = reply.raw(reply.remaining());
                due.add(() -> result.accept(outcome));
            }
        }

        /** The head is that of the reply, since the batchers make no chains. */
        @Override
        public void send(ByteWriter head, ByteReader longResult) {
            byte[] whole = longResult.array();
            byte[] outcome = whole.length == longResult.remaining() ? whole : longResult.raw(longResult.remaining());
            due.add(() -> result.accept(outcome));
        }

        @Override
        public void onSource(EraRange range, long index) {
            batchers.sources.onAnswer(range, index);
        }

        @Override
        public void onStuck() {
            if (stuckAndDue.add(stuck)) {
                due.add(() -> {
                    stuckAndDue.remove(stuck);
                    stuck.run();
                });
            }
        }

        @Override
        public void close() {}
    }
}
