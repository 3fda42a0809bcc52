package io.muster.node.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.Status;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A worker's call that waits at a batcher. */
final class WorkerCall {
    static final long NO_DEADLINE = Long.MAX_VALUE;
    static final int NO_TASK = -1;
    static final byte[] SEND_AGAIN = Status.LATER.result("the node has not kept the call's arguments");

    /** Unlike {@link #SEND_AGAIN}, it leaves the worker sure that this copy will never count. */
    static final byte[] NO_ROOM_YET = Status.NOT_SENT.result("there is no room for the task's writes yet");

    private static final byte[] NO_ROOM_FOR_COPY =
            Status.NO_ROOM.result("there is no room for the task's writes, but they were sent before and may count");

    final BatcherPort port;
    final long tag;
    final long worker;

    /** Whether an earlier copy, or an earlier upload of its parts, may have got through. */
    boolean isRetry;

    /** When its wait limit passes, in nanoseconds. */
    final long deadline;

    /** Whether its connection has ended. It is only a hint on other threads than the port's. */
    final BooleanSupplier gone;

    /** The task that it finishes. */
    int task = NO_TASK;

    /** The worker's number and its claim, as the set reads them, if it wants tasks. */
    byte @Nullable [] claim;

    int tasksWanted;

    /** Whether the cluster was at version 7 when it came. */
    boolean isSinceRaise;

    @Nullable
    FinalRead finalRead;

    boolean isOfTeam;

    /** What takes its answer, if it is one of several attempts in one call. */
    @Nullable
    Consumer<byte[]> joint;

    /** Whether the next of those attempts comes at once, so that its batch is not yet complete. */
    boolean isFollowed;

    /** False once it has done all the tasks that it asked for. */
    boolean hasMoreToDo = true;

    /** Whether it would like its next task as soon as its home holds this attempt. */
    boolean overlaps;

    /** What it is told. It is set by whoever takes the caller from its batcher. */
    private byte[] result = SEND_AGAIN;

    WorkerCall(BatcherPort port, long tag, long worker, boolean isRetry, long deadline, BooleanSupplier gone) {
        this.port = port;
        this.tag = tag;
        this.worker = worker;
        this.isRetry = isRetry;
        this.deadline = deadline;
        this.gone = gone;
    }

    /** The set may have heard of its death already, so a task that it got now would wait for a whole lease. */
    boolean diedAfterFinishing() {
        return task != NO_TASK && gone.getAsBoolean();
    }

    static void answer(Collection<WorkerCall> callers, byte[] result) {
        answer(callers, _ -> result);
    }

    static void answer(Collection<WorkerCall> callers, Function<WorkerCall, byte[]> results) {
        callers.forEach(caller -> caller.result = results.apply(caller));
        onTheirThreads(callers, (_, caller) -> caller.tell(caller.result));
    }

    /** Only on its port's thread. */
    void tell(byte[] answer) {
        if (joint == null) {
            port.answer(tag, answer);
        } else {
            joint.accept(answer);
        }
    }

    /** Passes on the refusal of a call that was made for them. After any other failure, they must ask again. */
    static void fail(Collection<WorkerCall> callers, byte[] result) {
        Status status = Status.of(result[0]);
        if (status == Status.FULL) {
            // The workers did not make the call that it names.
            String message = new String(result, 1, result.length - 1, UTF_8);
            byte[] refusal = status.result(message.replaceFirst("'(grant|watch|decide)'", "tasks"));
            // No group records a finish, so nothing binds an earlier copy that a frozen node may still commit.
            answer(callers, caller -> caller.isRetry && caller.task != NO_TASK ? NO_ROOM_FOR_COPY : refusal);
            return;
        }
        answer(
                callers,
                status.outcome() == Status.Outcome.DID_NOT_HAPPEN || status == Status.DROPPED ? result : SEND_AGAIN);
    }

    static Map<Boolean, List<WorkerCall>> byTaskIn(long[] tasks, List<WorkerCall> callers) {
        var among = new LongOpenHashSet(tasks);
        return callers.stream().collect(Collectors.partitioningBy(caller -> among.contains(caller.task)));
    }

    static void moveOn(Collection<WorkerCall> callers) {
        onTheirThreads(callers, (port, caller) -> port.moveOn(caller.tag));
    }

    private static void onTheirThreads(Collection<WorkerCall> callers, BiConsumer<BatcherPort, WorkerCall> action) {
        Map<BatcherPort, List<WorkerCall>> byPort = new LinkedHashMap<>();
        callers.forEach(caller ->
                byPort.computeIfAbsent(caller.port, _ -> new ArrayList<>()).add(caller));
        byPort.forEach((port, own) -> port.execute(() -> own.forEach(caller -> action.accept(port, caller))));
    }
}
