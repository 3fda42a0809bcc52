package io.muster.node.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.node.bulk.HeldParts;
import io.muster.node.bulk.Inlet;
import io.muster.objects.core.Arguments;
import io.muster.objects.tasks.Claim;
import io.muster.objects.tasks.CountAndJob;
import io.muster.objects.tasks.TeamTerms;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import io.muster.protocol.Versions;
import io.muster.state.core.Slots;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the calls that one relay's workers make about tasks, and takes them to the node's batcher for their set. */
public final class WorkerCalls {
    private static final byte[] TYPE = TaskCalls.TYPE.getBytes(UTF_8);
    private static final Set<String> WORKERS_METHODS = Set.of("claim", "hold", "part", "finish", "finish-all");
    private static final Set<String> NODES_METHODS = Set.of(
            "grant",
            "grant-next",
            "watch",
            "decide",
            "applied",
            "settle",
            "is-won",
            "alive",
            "unwritten",
            "lease-staging",
            "end-staging",
            "join",
            "commit",
            "reserve",
            "attend",
            "await-rivals",
            "decide-wave",
            "give-up",
            "dismiss");
    private static final long LONGEST_LIMIT_MILLIS = 1L << 40;
    private static final byte[] LOST_ITS_TURN = Status.NOT_SENT.result("the attempt has lost its place in the line");
    private static final byte[] PARTS_GONE_MAY_COUNT = Values.result(TaskCalls.MAY_COUNT);

    private final AttemptBatchers batchers;
    private final BatcherPort port;
    private final LongSupplier largestAttemptBytes;
    private final BooleanSupplier isRaised;

    private record Loop(SetAddress set, long worker) {}

    public WorkerCalls(
            AttemptBatchers batchers, BatcherPort port, LongSupplier largestAttemptBytes, BooleanSupplier isRaised) {
        this.isRaised = isRaised;
        this.largestAttemptBytes = largestAttemptBytes;
        this.batchers = batchers;
        this.port = port;
    }

    /** Whether a client's call ends here, instead of going to the set. */
    public static boolean takes(CallView call) {
        if (!call.type().is(TYPE)) {
            return false;
        }
        String method = call.method().toString();
        return WORKERS_METHODS.contains(method) || NODES_METHODS.contains(method);
    }

    /**
     * Returns the slots that the call touches, in rising order. It is answered through the port.
     *
     * @param inlet null for a chain's call, whose frame is not its own to keep
     */
    public int[] accept(CallView call, long tag, BooleanSupplier gone, @Nullable Supplier<Inlet> inlet) {
        IntArrayList slots = IntArrayList.of(Slots.of(call));
        String method = call.method().toString();
        try {
            if (!WORKERS_METHODS.contains(method)) {
                throw new Refusal(Status.DENIED, "only nodes may call tasks " + method);
            }
            if (call.isWithdrawal()) {
                throw new Refusal(Status.WITHDRAWN, "the call was taken back");
            }
            ByteReader in = call.arguments();
            Arguments arguments = new Arguments(method, in);
            SetAddress set = SetAddress.of(call.namespace(), call.name().toArray());
            CountAndJob countAndJob = CountAndJob.read(arguments, in);
            long limit = call.waitLimitMillis();
            long deadline = limit < 0 || limit > LONGEST_LIMIT_MILLIS
                    ? WorkerCall.NO_DEADLINE
                    : batchers.nanos() + TimeUnit.MILLISECONDS.toNanos(limit);
            WorkerCall caller = new WorkerCall(port, tag, arguments.integer("WORKER"), call.isRetry(), deadline, gone);
            caller.isSinceRaise = isRaised.getAsBoolean();
            switch (method) {
                case "claim" -> {
                    readClaim(caller, arguments, in, countAndJob.count());
                    batchers.batcherOf(set, countAndJob, port).claim(caller);
                }
                case "hold" ->
                    hold(batchers.batcherOf(set, countAndJob, port), caller, arguments, required(inlet, arguments));
                case "finish-all" ->
                    finishAll(batchers.batcherOf(set, countAndJob, port), caller, arguments, in, slots);
                case "part" -> part(set, caller, arguments, in, required(inlet, arguments));
                default -> {
                    try {
                        finish(batchers.batcherOf(set, countAndJob, port), caller, arguments, in, slots, inlet);
                    } catch (Refusal e) {
                        if (!TaskCalls.TOO_MANY_WRITES.equals(e.getMessage())) {
                            throw e;
                        }
                        abortAsTooLarge(set, caller, caller.task, TaskCalls.TOO_MANY_WRITES);
                    }
                }
            }
            if (caller.finalRead != null) {
                slots.add(Slots.ofName(caller.finalRead.map()));
            }
        } catch (Refusal e) {
            port.answer(tag, e.result());
        } catch (MalformedException e) {
            port.answer(tag, Refusal.ofMalformed(method, e).result());
        }
        slots.unstableSort(null);
        return slots.toIntArray();
    }

    private static Inlet required(@Nullable Supplier<Inlet> inlet, Arguments arguments) {
        if (inlet == null) {
            throw arguments.bad("a chain cannot send an attempt in parts");
        }
        return inlet.get();
    }

    /**
     * An attempt gets no place while its task is reserved for another, and none if it has lost. It needs a lease, or the
     * set would not keep its staged writes.
     */
    private void hold(AttemptBatcher batcher, WorkerCall caller, Arguments arguments, Inlet inlet) {
        int task = (int) arguments.integer("TASK", 0, batcher.count - 1L);
        ByteWriter lease = batcher.set.operation(
                "hold", caller.worker, task, arguments.text("HOLDER"), arguments.integer("LEASE_MILLIS"));
        long[] sizes = arguments.longs("SIZES");
        arguments.end();
        LongSummaryStatistics parts = Arrays.stream(sizes).summaryStatistics();
        if (sizes.length == 0
                || sizes.length > TaskCalls.MAX_PARTS
                || parts.getMin() < 1
                || parts.getMax() > Integer.MAX_VALUE) {
            throw arguments.bad("SIZES must be the lengths of 1 to " + TaskCalls.MAX_PARTS + " parts");
        }
        Consumer<byte[]> onLeased = isOpen -> {
            String objection = inlet.limits().objectionTo(parts);
            if (Arrays.equals(isOpen, CommonResults.of(false))) {
                batcher.afterWinnersWrites(port, List.of(caller), () -> port.answer(caller.tag, isOpen));
            } else if (objection != null) {
                abortAsTooLarge(batcher.set, caller, task, objection);
            } else {
                lineUp(batcher, caller, sizes, inlet);
            }
        };
        ByteWriter awaitRivals = batcher.set.operation("await-rivals", batcher.count, new long[] {task});
        ask(batcher.set, caller, task, awaitRivals, _ -> ask(batcher.set, caller, task, lease, onLeased));
    }

    private void lineUp(AttemptBatcher batcher, WorkerCall caller, long[] sizes, Inlet inlet) {
        Loop loop = new Loop(batcher.set, caller.worker);
        long id = port.random();
        long bytes = Arrays.stream(sizes).sum();
        inlet.hold(loop, id, sizes, placed -> {
            if (placed && bytes > largestAttemptBytes.getAsLong()) {
                inlet.drop(loop);
                putOffOrRefuse(batcher, caller, bytes);
            } else {
                port.answer(caller.tag, placed ? Values.result(id) : LOST_ITS_TURN);
            }
        });
    }

    /** The heap may hold only other attempts' staged writes, which pass. */
    private void putOffOrRefuse(AttemptBatcher batcher, WorkerCall caller, long bytes) {
        batcher.checkProgress(port, () -> port.moveOn(caller.tag), phase -> {
            if (phase == AttemptBatcher.Phase.ENDED) {
                tellEnding(batcher.set, caller);
            } else if (batcher.shortage.mayPass()) {
                port.answer(caller.tag, WorkerCall.NO_ROOM_YET);
            } else {
                port.answer(
                        caller.tag,
                        Status.FULL.result("a node's heap is too short of room for writes of " + bytes + " bytes"));
            }
        });
    }

    private void tellEnding(SetAddress set, WorkerCall caller) {
        port.call(set.reading("unwritten"), () -> port.moveOn(caller.tag), result -> {
            if (!SetAddress.isOk(result)) {
                WorkerCall.fail(List.of(caller), result);
            } else if (SetAddress.valueOf(result) == null) {
                // It has lost, which a finish is told by true, and a hold by false.
                port.answer(caller.tag, CommonResults.of(caller.task != WorkerCall.NO_TASK));
            } else {
                port.answer(caller.tag, WorkerCall.NO_ROOM_YET); // The set has been reopened.
            }
        });
    }

    private void abortAsTooLarge(SetAddress set, WorkerCall caller, int task, String objection) {
        String reason = tooLarge(task) + objection;
        ask(
                set,
                caller,
                task,
                set.operation("abort", reason),
                _ -> port.answer(caller.tag, Status.TOO_LARGE.result(reason)));
    }

    static String tooLarge(int task) {
        return "task " + task + " is too large: ";
    }

    /**
     * A want of room is left for {@code finish} to judge, since it may pass. A hold whose earlier copy has aborted the set
     * gets that copy's answer.
     */
    private void ask(SetAddress set, WorkerCall caller, int task, ByteWriter operation, Consumer<byte[]> then) {
        set.ask(port, operation, () -> port.moveOn(caller.tag), result -> {
            if (SetAddress.isOk(result) || result[0] == Status.FULL.code()) {
                then.accept(result);
                return;
            }
            String message = new String(result, 1, result.length - 1, UTF_8);
            boolean isOwnAbort = result[0] == Status.ABORTED.code() && message.contains(tooLarge(task));
            WorkerCall.fail(List.of(caller), isOwnAbort ? Status.TOO_LARGE.result(message) : result);
        });
    }

    private void part(SetAddress set, WorkerCall caller, Arguments arguments, ByteReader in, Inlet inlet) {
        long id = arguments.integer("ID");
        long number = arguments.integer("PART", 0, TaskCalls.MAX_PARTS - 1);
        HeldParts attempt = inlet.attemptOf(new Loop(set, caller.worker));
        if (attempt == null || attempt.id != id || number > attempt.parts().size()) {
            port.answer(caller.tag, CommonResults.of(false));
        } else if (number < attempt.parts().size()) {
            port.answer(caller.tag, CommonResults.of(true));
        } else if (!in.hasMore() || in.remaining() > attempt.nextSize()) {
            throw arguments.bad("WRITES take " + in.remaining() + " bytes, but 'hold' was told " + attempt.nextSize());
        } else {
            inlet.addPart(attempt, in, mayGoOn -> port.answer(caller.tag, CommonResults.of(mayGoOn)));
        }
    }

    private void finish(
            AttemptBatcher batcher,
            WorkerCall caller,
            Arguments arguments,
            ByteReader in,
            IntList slots,
            @Nullable Supplier<Inlet> inlet) {
        caller.task = (int) arguments.integer("TASK", 0, batcher.count - 1L);
        caller.overlaps = in.hasMore() && in.peek() == Values.TRUE && arguments.bool("OVERLAP");
        if (in.hasMore() && in.peek() == Values.LONG) {
            finishHeld(batcher, caller, arguments, in, slots, required(inlet, arguments));
            return;
        }
        int bytes = in.remaining();
        List<AttemptWrite> writes = readWrites(List.of(in), slots);
        readAnyClaim(caller, arguments, in, batcher.count);
        if (bytes > largestAttemptBytes.getAsLong() && !caller.isRetry) {
            putOffOrRefuse(batcher, caller, bytes);
            return;
        }
        Runnable free = inlet == null ? null : inlet.get().keep(in.array());
        freeIfItThrows(free, () -> batchers.finish(batcher, caller, writes, free));
    }

    /** Reads {@code (TASK WRITES)...}. */
    private void finishAll(
            AttemptBatcher batcher, WorkerCall caller, Arguments arguments, ByteReader in, IntList slots) {
        if (!isRaised.getAsBoolean()) { // Its worker has come from a node that heard of the raise sooner.
            throw new Refusal(Status.NOT_SENT, Versions.needsRaise("finishing tasks together"));
        }
        if (in.remaining() > TaskCalls.MAX_JOINT_BYTES) {
            throw arguments.bad("the attempts take more than " + TaskCalls.MAX_JOINT_BYTES + " bytes");
        }
        boolean fits = in.remaining() <= largestAttemptBytes.getAsLong();
        SequencedMap<Integer, List<AttemptWrite>> attempts = new LinkedHashMap<>();
        do {
            int task = (int) arguments.integer("TASK", 0, batcher.count - 1L);
            if (attempts.put(task, readWrites(List.of(in), slots)) != null || attempts.size() > TaskCalls.MAX_BATCH) {
                throw arguments.bad("it takes " + TaskCalls.MAX_BATCH + " tasks at most, each once");
            }
        } while (in.hasMore());
        JointFinish joint = new JointFinish(caller, attempts.size());
        int last = attempts.lastEntry().getKey();
        attempts.forEach((task, writes) -> {
            WorkerCall attempt = joint.attemptAt(task, task != last);
            freeIfItThrows(null, () -> {
                if (!fits || !batchers.tryAdd(batcher, attempt, writes, null)) {
                    attempt.tell(WorkerCall.NO_ROOM_YET);
                }
            });
        });
    }

    private void finishHeld(
            AttemptBatcher batcher, WorkerCall caller, Arguments arguments, ByteReader in, IntList slots, Inlet inlet) {
        long id = arguments.integer("ID");
        long[] sizes = arguments.longs("SIZES");
        caller.isRetry |= arguments.bool("MAY_COUNT");
        readAnyClaim(caller, arguments, in, batcher.count);
        Loop loop = new Loop(batcher.set, caller.worker);
        HeldParts attempt = inlet.attemptOf(loop);
        if (attempt == null || attempt.id != id || !attempt.hasAll(sizes)) {
            port.answer(caller.tag, caller.isRetry ? PARTS_GONE_MAY_COUNT : CommonResults.of(false));
            return;
        }
        inlet.remove(loop);
        freeIfItThrows(
                attempt::free,
                () -> batchers.finish(batcher, caller, readWrites(attempt.parts(), slots), attempt::free));
    }

    private static void freeIfItThrows(@Nullable Runnable free, Runnable handOver) {
        try {
            handOver.run();
        } catch (Refusal | MalformedException e) {
            if (free != null) {
                free.run();
            }
            throw e;
        } catch (RuntimeException e) {
            throw new AssertionError("a total that holds part of an attempt must never be logged", e);
        }
    }

    /** Reads each part's WRITES, and notes the slots that they touch. */
    private List<AttemptWrite> readWrites(List<ByteReader> parts, IntList slots) {
        List<AttemptWrite> writes = batchers.readWrites(
                parts.stream().map(part -> new Arguments("finish", part)).toList());
        writes.forEach(write -> slots.add(write.slot()));
        return writes;
    }

    private void readAnyClaim(WorkerCall caller, Arguments arguments, ByteReader in, int count) {
        if (in.hasMore()) {
            readClaim(caller, arguments, in, count);
        }
    }

    /** It is checked here, since a bad one would spoil the call that it shares. */
    private void readClaim(WorkerCall caller, Arguments arguments, ByteReader in, int count) {
        int start = in.position();
        Claim claim = Claim.read(caller.worker, arguments, count, true);
        TeamTerms team = claim.team();
        if (team != null && !isRaised.getAsBoolean()) {
            // A worker that has had a task comes from a node that heard of the raise sooner, so it should try again.
            throw new Refusal(
                    caller.task == WorkerCall.NO_TASK ? Status.FAILED : Status.NOT_SENT, Versions.needsRaise("a team"));
        }
        int length = in.position() - start;
        if (in.hasMore()) {
            caller.finalRead = new FinalRead(arguments.text("MAP"), arguments.text("KEY"));
        }
        arguments.end();
        ByteWriter out = new ByteWriter(16 + length);
        Values.write(out, caller.worker);
        caller.claim = out.raw(in.array(), start, length).toArray();
        caller.tasksWanted = claim.tasks();
        long[] hint = claim.hint();
        caller.isOfTeam = team != null;
        caller.hasMoreToDo = team != null ? team.wantsMore() : hint == null || hint.length > 0;
    }
}
