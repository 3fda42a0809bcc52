package io.muster.node.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.Arguments;
import io.muster.objects.tasks.Claim;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import io.muster.state.core.Slots;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** Reads the calls that one relay's workers make about tasks, and takes them to the node's batcher for their set. */
public final class WorkerCalls {
    private static final byte[] TYPE = TaskCalls.TYPE.getBytes(UTF_8);
    private static final Set<String> WORKERS_METHODS = Set.of("claim", "stage", "finish");
    private static final Set<String> NODES_METHODS =
            Set.of("grant", "grant-next", "watch", "decide", "applied", "settle", "is-won", "join", "commit");
    private static final long LONGEST_LIMIT_MILLIS = 1L << 40;

    private final AttemptBatchers batchers;
    private final BatcherPort port;

    public WorkerCalls(AttemptBatchers batchers, BatcherPort port) {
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

    /** Keeps none of the call's bytes. It is answered through the port. Returns the slots that it touches, in rising order. */
    public int[] accept(CallView call, long tag, BooleanSupplier gone) {
        IntArrayList slots = IntArrayList.of(Slots.of(call));
        String method = call.method().toString();
        try {
            if (!WORKERS_METHODS.contains(method)) {
                throw new Refusal(Status.DENIED, "only nodes may call tasks " + method);
            }
            if (call.isWithdrawal()) {
                throw new Refusal(Status.WITHDRAWN, "the call was taken back");
            }
            ByteReader in = new ByteReader(call.bytes(), call.argumentsOffset(), call.argumentsLength());
            Arguments arguments = new Arguments(method, in);
            SetAddress set = SetAddress.of(call.namespace(), call.name().toArray());
            int count = (int) arguments.integer("COUNT", 0, Integer.MAX_VALUE);
            long limit = call.waitLimitMillis();
            long deadline = limit < 0 || limit > LONGEST_LIMIT_MILLIS
                    ? WorkerCall.NO_DEADLINE
                    : batchers.nanos() + TimeUnit.MILLISECONDS.toNanos(limit);
            WorkerCall caller = new WorkerCall(port, tag, arguments.integer("WORKER"), call.isRetry(), deadline, gone);
            switch (method) {
                case "claim" -> {
                    readClaim(caller, arguments, in);
                    batchers.batcherOf(set, count, port).claim(caller);
                }
                case "stage" -> stage(set, caller, arguments, in, slots);
                default -> finish(batchers.batcherOf(set, count, port), caller, arguments, in, slots);
            }
            if (caller.finalRead != null) {
                slots.add(Slots.ofName(caller.finalRead.map()));
            }
        } catch (Refusal e) {
            port.answer(tag, e.result());
        } catch (MalformedException e) {
            port.answer(tag, Status.BAD_ARGUMENT.result("bad arguments for '" + method + "': " + e.getMessage()));
        }
        slots.unstableSort(null);
        return slots.toIntArray();
    }

    private void finish(AttemptBatcher batcher, WorkerCall caller, Arguments arguments, ByteReader in, IntList slots) {
        caller.task = (int) arguments.integer("TASK", 0, batcher.count - 1L);
        caller.overlaps = in.hasMore() && in.peek() == Values.TRUE && arguments.bool("OVERLAP");
        long[] staged = in.hasMore() && in.peek() == Values.LONGS ? readStaged(arguments) : null;
        if (staged == null) {
            Arguments writes = passWrites(arguments, in, slots);
            readAnyClaim(caller, arguments, in);
            batchers.finish(batcher, caller, List.of(writes), null);
        } else {
            readAnyClaim(caller, arguments, in);
            batcher.finishStaged(caller, staged[0], Arrays.copyOfRange(staged, 1, staged.length));
        }
    }

    /** The worker keeps the receipts, so no node has to remember a part, and the next may go to another. */
    private void stage(SetAddress set, WorkerCall caller, Arguments arguments, ByteReader in, IntList slots) {
        long given = arguments.integer("BATCH", 0, Long.MAX_VALUE);
        int part = (int) arguments.integer("PART", 0, TaskCalls.MAX_PARTS - 1);
        BatchWrites gathered = batchers.newWrites();
        Arguments writes = passWrites(arguments, in, slots);
        arguments.end();
        gathered.add(batchers.readWrites(List.of(writes)));
        long batch = given == 0 ? AttemptBatch.newId(caller.port) : given;
        List<WorkerCall> callers = List.of(caller);
        Upload.Label label = new Upload.Label(set, batch, caller.worker);
        long turn = BatchWrites.firstTurnOf(part, caller.port.random());
        caller.port.atEndOfTurn(() ->
                gathered.stage(caller.port, List.of(), label, turn, null, () -> WorkerCall.moveOn(callers), staged -> {
                    gathered.release();
                    byte[] failure = staged.failure();
                    if (failure == null) {
                        LongStream all = LongStream.concat(LongStream.of(batch), Arrays.stream(staged.receipts()));
                        WorkerCall.answer(callers, Values.result(all.toArray()));
                    } else {
                        WorkerCall.fail(callers, failure);
                    }
                }));
    }

    /** Steps over WRITES, noting the slots that they touch, and returns them to be read. */
    private static Arguments passWrites(Arguments arguments, ByteReader in, IntList slots) {
        int start = in.position();
        int count = arguments.expect("WRITES", Values.LIST).count();
        AttemptWrite.requireFewEnough(count);
        CallView write = new CallView();
        for (int i = 0; i < count; i++) {
            int length = arguments.expect("each of WRITES", Values.BYTES).count();
            slots.add(Slots.of(write.wrapOperation(in.array(), in.skip(length), length)));
        }
        return new Arguments("finish", new ByteReader(in.array(), start, in.position() - start));
    }

    private static void readAnyClaim(WorkerCall caller, Arguments arguments, ByteReader in) {
        if (in.hasMore()) {
            readClaim(caller, arguments, in);
        }
    }

    private static long[] readStaged(Arguments arguments) {
        long[] staged = arguments.longs("WRITES");
        boolean valid =
                staged.length % StagedPiece.LONGS == 1 && staged.length <= 1 + StagedPiece.LONGS * TaskCalls.MAX_WRITES;
        if (!valid
                || Arrays.stream(staged).anyMatch(number -> number < 0)
                || StagedPiece.listOf(Arrays.copyOfRange(staged, 1, staged.length)).stream()
                        .anyMatch(receipt -> receipt.slot() >= Slots.COUNT)) {
            throw arguments.bad("WRITES must be a list, or a batch and the receipts that 'stage' returned for it");
        }
        return staged;
    }

    /** It is checked here, since a bad one would spoil the call that it shares. */
    private static void readClaim(WorkerCall caller, Arguments arguments, ByteReader in) {
        int start = in.position();
        Claim claim = Claim.read(caller.worker, arguments);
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
        caller.hasMoreToDo = hint == null || hint.length > 0;
    }
}
