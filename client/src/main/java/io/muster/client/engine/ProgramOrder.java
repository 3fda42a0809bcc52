package io.muster.client.engine;

import io.muster.client.DidNotHappenException;
import io.muster.protocol.Position;
import io.muster.protocol.Status;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Places a named client's calls so that every run of its program gives the same call the same position, whichever
 * calls went unanswered on the way and whichever checkpoint it started from.
 */
final class ProgramOrder {
    /** Added to the floor that a checkpoint stores. One without it is from version 1, and gives the floor 0, which groups refuse. */
    private static final long POSITIONAL = Position.LIMIT;

    private final @Nullable String name;
    private final byte[] nameBytes;

    /** Calls that ended without a recorded outcome, in order. Only repeating them lets the program go on. */
    private final NavigableMap<Long, Call> unsettled = new TreeMap<>();

    final StraySteps straySteps = new StraySteps();
    private CarriedChains carried = new CarriedChains();
    private Numbering numbering = new Numbering(1, 1, straySteps);

    /** The objects that were changed before the first resume, if that found no checkpoint. Null until then. */
    private @Nullable Set<String> changedBeforeResume;

    /** Follows the numbers of those changes, or a group would take them for a run that went past the first checkpoint. */
    private long firstChange = 1;

    private long callsMade;

    /** The number, among those made, of the latest settled call that has a change recorded. */
    private long lastChanged;

    private int underWay;
    private int taskLoops;

    /** A checkpoint or a resume, while it decides where the next call stands. */
    private @Nullable String deciding;

    ProgramOrder(@Nullable String name) {
        this.name = name;
        nameBytes = name == null ? new byte[0] : name.getBytes(StandardCharsets.UTF_8);
    }

    boolean isNamed() {
        return name != null;
    }

    byte[] name() {
        return nameBytes;
    }

    /**
     * Each run of a worker gets other tasks, so the calls that it makes for them have no place in its program. A read
     * on any thread may be a task's, and a rerun is free to skip reads.
     */
    boolean isForTask(Request<?> request) {
        return taskLoops > 0 && ((request.loop != null && request.loop.suspends(this)) || onlyReads(request));
    }

    private static boolean onlyReads(Request<?> request) {
        if (!(request.payload instanceof SingleOperation) || !request.kind.canBeChained()) {
            return false;
        }
        MethodEffect effect = request.payload.current().effect;
        return request.kind == Request.Kind.READ || effect == MethodEffect.READ || effect == MethodEffect.WATCH;
    }

    TaskLoop beginTasks() {
        taskLoops++;
        return new TaskLoop(this);
    }

    /** Takes the operation that waits for the whole set. */
    void endTasks(TaskLoop loop, byte[] wait, boolean allDone) {
        loop.end();
        taskLoops--;
        if (allDone) {
            inTurn(positions -> positions.waitedFor(wait));
        } else {
            diverged(wait);
        }
    }

    void diverged(byte[] wait) {
        inTurn(positions -> positions.diverged(wait));
    }

    /** As {@link Numbering#goesOnPastLimit}. */
    boolean goesOnPastLimit(Call call) {
        return numbering.goesOnPastLimit(call);
    }

    /** Takes note of a call that has a step key or a number. Returns null if it can alter no read. */
    @Nullable
    Step beginStep(Request<?> request) {
        if (!Positions.movesAnchor(request) || isForTask(request)) {
            return null;
        }
        Step step = new Step(request, placeOfStep());
        straySteps.begun(step);
        inTurn(positions -> positions.begun(step));
        return step;
    }

    void endStep(Step step, boolean hasOutcome) {
        inTurn(positions -> positions.ended(step, hasOutcome));
    }

    private long placeOfStep() {
        return numbering.hasOpenChain() ? Step.NO_PLACE : numbering.positions.place(changedBeforeResume != null);
    }

    /** Whether a call on a lease must go without a position, as others may be waiting for what it frees. */
    boolean stepsAside(Request<?> request) {
        if (!(request.payload instanceof SingleOperation)
                || request.kind != Request.Kind.CHANGE
                || !request.payload.current().effect.actsOnLease()) {
            return false;
        }
        if (!unsettled.isEmpty()) {
            return unsettled.values().stream().noneMatch(call -> call.payload.equals(request.payload));
        }
        if (numbering.hasOpenChain()) {
            inTurn(positions -> positions.take(request));
        }
        return numbering.hasOpenChain();
    }

    /** The operation as it goes under a generated id. Without its name, a release would pass for another client's. */
    EncodedOperation signed(EncodedOperation operation) {
        if (name == null || operation.effect != MethodEffect.RELEASE) {
            return operation;
        }
        List<@Nullable Object> arguments = Operations.argumentsOf(operation.bytes());
        return arguments.size() == 1
                ? Operations.of(operation.type, operation.object, "release", arguments.get(0), name)
                : operation;
    }

    private void inTurn(Consumer<Positions> move) {
        Positions positions = numbering.positions;
        numbering.inTurn(() -> move.accept(positions));
    }

    void requireName(String feature) {
        if (name == null) {
            throw new IllegalStateException(feature + " needs a named client: set clientName on the builder");
        }
    }

    /** The unsettled call that the request repeats, or else a call at the next position. */
    Call number(Request<?> request) {
        if (deciding != null) {
            throw new IllegalStateException("a named client cannot make calls until " + deciding + " has returned");
        }
        Call call = unsettled.isEmpty() ? fresh(request) : repeated(request);
        underWay++;
        return call;
    }

    /** The save, or the first call of the fence that must come before it. */
    Call checkpoint(Request<?> request) {
        requireQuiet("checkpoint");
        // A state that says to go on from the refused call would have a rerun make the later changes again.
        if (unsettled.isEmpty()
                || lastChanged > unsettled.firstKey()
                || !unsettled.values().stream().allMatch(ProgramOrder::canBeGivenUp)) {
            return save(request);
        }
        long changes = numbering.recordedChanges();
        for (Call call : unsettled.values()) {
            changes += IntStream.range(0, call.positions.length)
                    .filter(i -> call.payload.isDone(i) && call.changesAt(i))
                    .count();
        }
        deciding = "checkpoint";
        return new Fence(Objects.requireNonNull(name), numbering.positions.floor, changes).nextCall();
    }

    /** No run will ever make the calls that found no room, so the checkpoint takes their place. */
    Call saveBehind(Fence fence, Request<?> request) {
        deciding = null;
        CarriedChains more = carried.copy();
        for (Call call : unsettled.values()) {
            if (call.payload instanceof Chain chain && hasMadeChange(call)) {
                more.add(chain);
            }
        }
        long sequence = numbering.nextSequence();
        request.payload = saving(request, sequence + 1, more); // It throws, if it must, while nothing has changed.
        carried = more;
        unsettled.clear();
        numbering = new Numbering(numbering.positions.floor, sequence, straySteps);
        Call save = number(request);
        save.beginAttempt(fence.ballot());
        return beginFloor(save, sequence + 1);
    }

    void fenceFailed() {
        deciding = null;
    }

    /** The save is a change like any other, and names the number after its own, where a rerun goes on. */
    private Call save(Request<?> request) {
        Call refused = unsettled.isEmpty() ? null : unsettled.firstEntry().getValue();
        boolean repeated = refused != null && refused.kind == Request.Kind.CHECKPOINT;
        long floor = repeated ? numbering.positions.floor : numbering.positions.sequence() + 1;
        request.payload = saving(request, floor, carried);
        if (repeated) {
            replaceRefusedCheckpoint(request);
        }
        return repeated ? number(request) : beginFloor(number(request), floor);
    }

    private Payload saving(Request<?> request, long floor, CarriedChains chains) {
        return checkpointOperation("save", POSITIONAL + floor, chains.savedWith(Objects.requireNonNull(request.state)));
    }

    private Call beginFloor(Call save, long floor) {
        straySteps.checkpointBegun();
        numbering = new Numbering(floor, floor, straySteps);
        numbering.follow(save);
        return save;
    }

    /** The read has no position: how often a worker resumed must not shift its calls. */
    Call resume(Request<?> request) {
        requireQuiet("resume");
        request.payload = checkpointOperation("get");
        deciding = "resume";
        return new Call(Call.Identity.NONE, request);
    }

    /** Goes back to the checkpoint, or without one to the beginning. The result is null if the caller gave up. */
    void resumed(@Nullable Result result) {
        deciding = null;
        if (result != null && result.status() == Status.OK) {
            List<?> saved = (List<?>) result.value();
            long number = saved != null && saved.get(0) instanceof Long found ? found : 1;
            if (changedBeforeResume == null) {
                changedBeforeResume = number == 1 ? numbering.positions.changedObjects() : Set.of();
                firstChange = number == 1 ? numbering.nextSequence() : 1;
            }
            long floor = number == 1 ? 1 : Math.max(0, number - POSITIONAL);
            straySteps.resumed();
            numbering = new Numbering(floor, number == 1 ? firstChange : floor, straySteps);
            carried.restore(saved == null ? null : saved.get(1));
            unsettled.clear();
        }
    }

    void ended(Call call, boolean settled) {
        underWay--;
        if (settled) {
            long before = numbering.recordedChanges();
            numbering.settled(call);
            lastChanged = numbering.recordedChanges() > before ? Math.max(lastChanged, call.sequence) : lastChanged;
        } else {
            unsettled.put(call.sequence, call);
        }
    }

    /** A smaller state may fit. It has the same position, so only one of the two can be saved. */
    private void replaceRefusedCheckpoint(Request<?> request) {
        Call refused = unsettled.firstEntry().getValue();
        if (unsettled.size() == 1 && refused.foundNoRoom && !refused.payload.equals(request.payload)) {
            Call call = new Call(Call.Identity.PROGRAM_ORDER, request);
            call.sequence = refused.sequence;
            call.positions = refused.positions;
            call.continueAttemptOf(refused);
            numbering.follow(call);
            unsettled.put(call.sequence, call);
        }
    }

    /** One that has no positions was behind a chain. */
    private static boolean canBeGivenUp(Call call) {
        return (call.foundNoRoom || call.positions.length == 0)
                && call.kind != Request.Kind.CHECKPOINT
                && !(hasMadeChange(call) && hasShownLease(call.payload));
    }

    private static boolean hasMadeChange(Call call) {
        return IntStream.range(0, call.payload.length())
                .filter(call.payload::isDone)
                .anyMatch(i -> call.positions.length == 0 || call.positions[i] == null || call.changesAt(i));
    }

    /** A result that a checkpoint carries is never confirmed, so it must not say that a lease is held. */
    private static boolean hasShownLease(Payload payload) {
        return IntStream.range(0, payload.length())
                .filter(payload::isDone)
                .mapToObj(i -> payload.operation(i).effect)
                .anyMatch(effect -> effect == MethodEffect.ACQUIRE || effect == MethodEffect.RENEW);
    }

    private Call fresh(Request<?> request) {
        if (changedBeforeResume != null && !changedBeforeResume.isEmpty()) {
            requireUnchanged(request, changedBeforeResume);
        }
        Call call = new Call(Call.Identity.PROGRAM_ORDER, request);
        call.sequence = ++callsMade;
        if (call.payload instanceof Chain chain) {
            carried.resume(chain);
        }
        numbering.add(call, request.parts());
        return call;
    }

    /** Nothing tells whether those changes were a first attempt, which is now repeated, or were setting up. */
    private static void requireUnchanged(Request<?> request, Set<String> changed) {
        for (Request<?> part : request.parts()) {
            String object = part.payload.current().object;
            if (changed.contains(object) && Positions.isChange(part)) {
                throw new IllegalStateException(
                        "'" + object + "' was changed before the first resume, so this call may "
                                + "or may not repeat that change: call resume before a worker's other calls");
            }
        }
    }

    private Call repeated(Request<?> request) {
        for (Call call : unsettled.values()) {
            if (call.payload.equals(request.payload)
                    && call.prerequisites.stream().noneMatch(unsettled::containsValue)) {
                unsettled.remove(call.sequence);
                return call;
            }
        }
        throw new DidNotHappenException(
                Status.CONFLICT,
                "a call of client " + name + ", "
                        + unsettled.firstEntry().getValue().payload.describe()
                        + ", has no recorded outcome: make that call again before any other, or start the worker again");
    }

    private void requireQuiet(String feature) {
        requireName(feature);
        if (taskLoops > 0) {
            throw new IllegalStateException(feature + " must wait until the loop over tasks has ended");
        }
        if (underWay > 0 || deciding != null) {
            throw new IllegalStateException(feature + " must wait until the client's earlier calls have finished");
        }
    }

    private Payload checkpointOperation(String method, @Nullable Object... arguments) {
        return new SingleOperation(Operations.of("checkpoint", "$checkpoint/" + name, method, arguments));
    }
}
