package io.muster.server.redis;

import io.muster.ext.redis.RedisError;
import io.muster.ext.redis.RedisScript;
import io.muster.ext.redis.Resp;
import io.muster.ext.redis.Scalars;
import io.muster.node.flow.Credits;
import io.muster.node.flow.Credits.Fill;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Secrets;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one client's commands in order. Calls that are under way together may take effect in any order, so only one
 * is: it carries all the commands that are next in line for the same slot. Commands on many slots go in {@link ReadWaves}
 * or {@link WriteWaves}. A client that needs order only for each key can say so, and then they simply go together.
 */
final class RedisSession {
    private static final int MAX_RUN_COMMANDS = 256;
    private static final int MAX_RUN_BYTES = 256 << 10;

    /** A call that goes beside others may hold this much: its caller, and a reply that is not long. */
    private static final int BYTES_PER_LANE = 16 << 10;

    private static final int BYTES_PER_PEEK = 8 << 10;

    static final String TOKEN_WITHDRAWN = "NOAUTH the token has been withdrawn (the outcome is unknown)";

    private final String clusterId;
    private final Credits memory;
    private final Credits parked;
    private final Departure departure;
    private final RedisConnection connection;
    private final RedisCaller caller;
    private final Lanes lanes;
    private final ReadWaves waves;
    private final WriteWaves writeWaves;
    private final ConnectionCommands connectionCommands;
    private Deque<RedisRequest> queue = new ArrayDeque<>();
    private @Nullable Transaction transaction;
    private @Nullable AnyCall lastCall;
    private long queuedBytes;
    private int queuedWaits;
    private boolean ordersByKey;
    /** The next command is a read with a long reply, which its group will not record with the writes behind it. */
    private boolean readsApart;

    private boolean hasQuit;
    private @Nullable String whyNoTakes;
    private long sideBySideBytes;

    /** Of a {@code MUSTER.CALL} or a transaction that has left the queue and is under way. */
    private long callBytes;

    private long parkedBytes;

    RedisSession(
            RedisPort port,
            RedisCaller caller,
            ByteWriter replies,
            Runnable onAuthenticated,
            RedisConnection connection) {
        this.connection = connection;
        memory = port.memory();
        parked = port.parked();
        departure = port.departure();
        this.caller = caller;
        lanes = new Lanes(caller, replies);
        waves = new ReadWaves(caller);
        writeWaves = new WriteWaves(caller, port.pipelining());
        clusterId = port.clusterId();
        connectionCommands = new ConnectionCommands(port.authenticate(), replies, role -> {
            caller.actAs(role);
            closeOtherCallers(); // They have the former role.
            onAuthenticated.run();
        });
    }

    void add(RedisRequest request) {
        queue.add(request);
        queuedBytes += request.weight;
        queuedWaits += request.mayWait() ? 1 : 0;
    }

    /** Answers or sends off what is next. Returns false if there is nothing that it can do now. */
    boolean step() {
        if (lastCall != null && !isBusy()) {
            hasQuit |= lastCall.endsConnection();
            lastCall = null;
        }
        if (!isBusy()) {
            releaseCalls();
        }
        writeWaves.noteQueued(hasQuit || mayBeWaiting() ? 0 : queue.size());
        RedisRequest next = queue.peek();
        if (next == null || isBusy() || hasQuit) {
            return false;
        }
        if (next.step != null && transaction == null && isAuthenticated()) {
            if (!(ordersByKey ? sendOnDifferentSlots() : sendWave())) {
                sendRun(next);
            }
            return true;
        }
        try {
            answer(take());
        } catch (RedisError error) {
            lastCall = null;
            reply().error(Secrets.hiddenIn(error.reply()));
        }
        return true;
    }

    Resp reply() {
        return connectionCommands.reply();
    }

    boolean isAuthenticated() {
        return connectionCommands.isAuthenticated();
    }

    boolean isIdle() {
        return queue.isEmpty() && !isBusy();
    }

    /** Whether the call under way may go unanswered until other clients act. */
    boolean mayBeWaiting() {
        return lastCall != null && lastCall.target.mayWait() && isBusy();
    }

    /** Whether such a call is under way or in line. */
    boolean hasWaitAhead() {
        return queuedWaits > 0 || mayBeWaiting();
    }

    @Nullable
    AnyCall callUnderWay() {
        return lastCall != null && lastCall.isUnderWay() ? lastCall : null;
    }

    /** Whether it has a call that may take something under way, or in line behind a wait. */
    boolean mayTake() {
        AnyCall call = callUnderWay();
        return call != null
                && (call.target.takes()
                        || (call.target.mayWait() && queue.stream().anyMatch(RedisRequest::mayTake)));
    }

    /** Counts a long call that may be waiting among the parked. Returns false if they have no room for it. */
    boolean tryPark() {
        if (!mayBeWaiting() || callBytes < RedisConnection.UNCOUNTED_BYTES) {
            return true;
        }
        long bytes = Objects.requireNonNull(lastCall).heapBytes();
        boolean room = parked.tryTake(bytes, Fill.ALL);
        if (room) {
            memory.take(bytes);
            parkedBytes = bytes;
            callBytes = 0;
        }
        return room;
    }

    /** The client may have gone. A take that is under way is withdrawn, and none begins. */
    void takeNoMore(String reason) {
        whyNoTakes = reason;
        withdraw(reason);
    }

    /** The same, and no other command begins either. */
    void beginNoMore(String reason) {
        hasQuit = true;
        takeNoMore(reason);
    }

    void withdraw(String reason) {
        if (lastCall != null) {
            lastCall.withdraw(reason);
        }
    }

    /** Whether it runs no more commands, and has answered all that it began. */
    boolean hasQuit() {
        return hasQuit && !isBusy();
    }

    /** Lets go of what only a pipeline needs. It must be idle. */
    void shrink() {
        queue = new ArrayDeque<>();
        closeOtherCallers();
    }

    private void closeOtherCallers() {
        lanes.close();
        waves.close();
        writeWaves.renew();
    }

    long queuedBytes() {
        return queuedBytes + callBytes;
    }

    long heldBytes() {
        return queuedBytes() + transactionBytes();
    }

    boolean isInTransaction() {
        return transaction != null;
    }

    long transactionBytes() {
        return transaction == null ? 0 : transaction.weight();
    }

    /** Whether the next step would send off a transaction that is long enough to count. */
    boolean isAtLongExec() {
        RedisRequest next = queue.peek();
        return transactionBytes() > RedisConnection.UNCOUNTED_BYTES && next != null && next.keyword.equals("exec");
    }

    void refuseTransaction() {
        if (transaction != null) {
            transaction.refuse();
        }
    }

    void close() {
        hasQuit = true;
        takeNoMore("the connection has closed");
        releaseCalls();
        caller.close();
        lanes.close();
        waves.close();
        writeWaves.close();
    }

    private boolean isBusy() {
        return caller.isBusy() || callUnderWay() != null || lanes.isBusy() || waves.isBusy() || writeWaves.isBusy();
    }

    private void answerNext(byte[] reply) {
        take();
        reply().out().raw(reply);
        hasQuit |= Arrays.equals(reply, WriteWaves.UNKNOWN);
    }

    private void answer(RedisRequest request) {
        switch (request.keyword) {
            case "quit" -> {
                reply().ok();
                hasQuit = true;
            }
            // An HTTP request, which a web page can make a browser send here with commands in its body.
            case "post", "host:" -> hasQuit = true;
            case "multi" -> begin(request);
            case "exec" -> send(end(request), request);
            case "discard" -> {
                end(request);
                reply().ok();
            }
            default -> answerOther(request);
        }
    }

    private void answerOther(RedisRequest request) {
        if (transaction != null) {
            transaction.add(request);
            reply().status("QUEUED");
        } else if (request.keyword.equals(CallTarget.KEYWORD)) {
            connectionCommands.requireAuthentication();
            lastCall = new AnyCall(request, clusterId, caller, reply(), connection);
            callBytes = request.weight;
            String refusal = departure.isLeaving() ? Departure.LEAVING : whyNoTakes;
            boolean looksForRecord = lastCall.isNumbered() && !departure.isLeaving();
            if (refusal == null || !lastCall.target.takes() || looksForRecord) {
                lastCall.send();
            }
            if (refusal != null) {
                withdraw(refusal);
            }
        } else if (request.keyword.equals("muster.order")) {
            chooseOrder(request);
        } else {
            connectionCommands.answer(request);
        }
    }

    private void chooseOrder(RedisRequest request) {
        request.needWords(2, 2);
        connectionCommands.requireAuthentication();
        ordersByKey = switch (Scalars.keyword(request.words[1])) {
            case "key" -> true;
            case "all" -> false;
            default -> throw RedisError.syntax();
        };
        reply().ok();
    }

    private void begin(RedisRequest request) {
        request.needWords(1, 1);
        connectionCommands.requireAuthentication();
        if (transaction != null) {
            throw new RedisError("ERR MULTI calls can not be nested");
        }
        transaction = new Transaction();
        reply().ok();
    }

    private Transaction end(RedisRequest request) {
        request.needWords(1, 1);
        Transaction ended = transaction;
        if (ended == null) {
            throw new RedisError(
                    request.keyword.equals("exec") ? "ERR EXEC without MULTI" : "ERR DISCARD without MULTI");
        }
        transaction = null;
        connectionCommands.requireAuthentication();
        return ended;
    }

    private void send(Transaction ended, RedisRequest exec) {
        List<RedisScript.Step> steps = ended.steps();
        if (steps.isEmpty()) {
            ended.writeReplies(new ByteReader(new byte[0]), reply(), connectionCommands::answer);
            return;
        }
        callBytes = ended.weight() + exec.weight; // Holding any less would end the turn.
        caller.call(new RedisScript(reply().version(), true, steps), RedisScript.METHOD, (status, result) -> {
            if (status == Status.OK) {
                readCount(result);
                ended.writeReplies(repliesIn(result), reply(), connectionCommands::answer);
            } else {
                fail(status, result, reply());
            }
        });
    }

    private void sendRun(RedisRequest first) {
        List<RedisScript.Step> steps = new ArrayList<>();
        int weight = 0;
        for (RedisRequest request : queue) {
            weight += request.weight;
            boolean fits = steps.isEmpty() || (steps.size() < MAX_RUN_COMMANDS && weight <= MAX_RUN_BYTES);
            if (request.step == null || request.slot != first.slot || !fits) {
                break;
            }
            if (readsApart && !steps.isEmpty() && !request.step.command().onlyReads()) {
                break;
            }
            steps.add(request.step);
        }
        readsApart = false;
        caller.call(new RedisScript(reply().version(), false, steps), RedisScript.METHOD, (status, result) -> {
            if (status == Status.OK) {
                long ran = copyReplies(result, reply());
                readsApart = ran == 0;
                for (; ran > 0; ran--) {
                    take();
                }
                return;
            }
            for (int left = steps.size(); left > 0; left--) {
                take();
                fail(status, result, reply());
            }
        });
    }

    private boolean sendWave() {
        Consumer<List<byte[]>> then = replies -> replies.forEach(this::answerNext);
        List<RedisScript.Step> reads = waves.choose(queue);
        List<RedisRequest> writes = reads.isEmpty() ? writeWaves.choose(queue) : List.of();
        if (!reads.isEmpty() && tryBeginSideBySide(reads.size() * BYTES_PER_PEEK)) {
            waves.run(reads, reply().version(), then);
        } else if (!writes.isEmpty()) {
            writeWaves.run(writes, reply().version(), then);
        }
        return isBusy();
    }

    private boolean sendOnDifferentSlots() {
        int apart = countOnDifferentSlots();
        boolean together = apart > 1 && tryBeginSideBySide(apart * BYTES_PER_LANE);
        if (together) {
            sendTogether(apart);
        }
        return together;
    }

    /** Without room, the commands go one after another. */
    private boolean tryBeginSideBySide(int bytes) {
        boolean room = memory.tryTake(bytes, Fill.HALF);
        sideBySideBytes += room ? bytes : 0;
        return room;
    }

    private void releaseCalls() {
        memory.giveBack(sideBySideBytes + parkedBytes);
        parked.giveBack(parkedBytes);
        sideBySideBytes = parkedBytes = callBytes = 0;
    }

    private int countOnDifferentSlots() {
        Set<Integer> slots = new HashSet<>();
        int weight = 0;
        for (RedisRequest request : queue) {
            weight += request.weight;
            if (request.step == null
                    || slots.size() == Lanes.MAX
                    || weight > MAX_RUN_BYTES
                    || !slots.add(request.slot)) {
                break;
            }
        }
        return slots.size();
    }

    private void sendTogether(int count) {
        for (int i = 0; i < count; i++) {
            Lanes.Lane lane = lanes.add();
            Resp reply = new Resp(lane.reply(), reply().version());
            RedisScript script = new RedisScript(reply.version(), false, List.of(Objects.requireNonNull(take().step)));
            lane.caller().call(script, RedisScript.METHOD, (status, result) -> {
                if (status == Status.OK) {
                    copyReplies(result, reply);
                } else {
                    fail(status, result, reply);
                }
                lane.done().run();
            });
        }
    }

    /** Whether a change with this answer may be missing, or take effect after the commands behind it. */
    static boolean mayYetRun(Status status) {
        return status.outcome() == Status.Outcome.UNKNOWN && status != Status.DROPPED;
    }

    private void fail(Status status, ByteReader message, Resp reply) {
        String error = AnyCall.failure(status, message);
        reply.error(status == Status.FULL ? error.replaceFirst(status.name(), "OOM") : error);
        hasQuit |= mayYetRun(status);
    }

    /** Returns how many commands ran. */
    private static long copyReplies(ByteReader result, Resp reply) {
        long ran = readCount(result);
        reply.out().raw(repliesIn(result));
        return ran;
    }

    private static long readCount(ByteReader result) {
        result.skip(2); // The list's tag and length.
        return (Long) Objects.requireNonNull(Values.read(result));
    }

    /** They follow the count, and may be too long to be worth a copy of their own. */
    private static ByteReader repliesIn(ByteReader result) {
        result.skip(1); // Their tag.
        return result.slice(result.count());
    }

    private RedisRequest take() {
        RedisRequest request = queue.remove();
        queuedBytes -= request.weight;
        queuedWaits -= request.mayWait() ? 1 : 0;
        return request;
    }
}
