package io.muster.client.engine;

import io.muster.client.DidNotHappenException;
import io.muster.protocol.Position;
import io.muster.protocol.Status;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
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

    private Positions positions = new Positions(1);

    private Prerequisites prerequisites = new Prerequisites();

    /** The objects that were changed before the first resume, if that found no checkpoint. Null until then. */
    private @Nullable Set<String> changedBeforeResume;

    /** Follows the numbers of those changes, or a group would take them for a run that went past the first checkpoint. */
    private long firstChange = 1;

    private long callsMade;
    private int underWay;
    private int taskLoops;
    private boolean resuming;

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
            positions.waitedFor(wait);
        } else {
            diverged(wait);
        }
    }

    void diverged(byte[] wait) {
        positions.diverged(wait);
    }

    void requireName(String feature) {
        if (name == null) {
            throw new IllegalStateException(feature + " needs a named client: set clientName on the builder");
        }
    }

    /** The unsettled call that the request repeats, or else a call at the next position. */
    Call number(Request<?> request) {
        if (resuming) {
            throw new IllegalStateException("a named client cannot make calls until resume has returned");
        }
        Call call = unsettled.isEmpty() ? fresh(request) : repeated(request);
        underWay++;
        return call;
    }

    /** Whether the request would be refused because another call must be repeated first. */
    boolean isBlocked(Request<?> request) {
        return !unsettled.isEmpty()
                && unsettled.values().stream().noneMatch(call -> call.payload.equals(request.payload));
    }

    /** The save is a change like any other, and names the number after its own, where a rerun goes on. */
    Call checkpoint(Request<?> request) {
        requireQuiet("checkpoint");
        giveUpRefusedCalls();
        boolean repeated = unsettled.values().stream().anyMatch(call -> call.kind == Request.Kind.CHECKPOINT);
        long floor = repeated ? positions.floor : positions.sequence() + 1;
        request.payload = checkpointOperation("save", POSITIONAL + floor, request.state);
        if (repeated) {
            replaceRefusedCheckpoint(request);
        }
        Call call = number(request);
        if (!repeated) {
            positions = new Positions(floor);
        }
        return call;
    }

    /** The read has no position: how often a worker resumed must not shift its calls. */
    Call resume(Request<?> request) {
        requireQuiet("resume");
        request.payload = checkpointOperation("get");
        resuming = true;
        return new Call(Call.Identity.NONE, request);
    }

    /** Goes back to the checkpoint, or without one to the beginning. The result is null if the caller gave up. */
    void resumed(@Nullable Result result) {
        resuming = false;
        if (result != null && result.status() == Status.OK) {
            long number = result.value() instanceof List<?> pair && pair.get(0) instanceof Long saved ? saved : 1;
            if (changedBeforeResume == null) {
                changedBeforeResume = number == 1 ? positions.changedObjects() : Set.of();
                firstChange = number == 1 ? positions.sequence() : 1;
            }
            positions = new Positions(number == 1 ? 1 : Math.max(0, number - POSITIONAL));
            if (number == 1) {
                positions.continueFrom(firstChange);
            }
            prerequisites = new Prerequisites();
            unsettled.clear();
        }
    }

    void ended(Call call, boolean settled) {
        underWay--;
        if (settled) {
            prerequisites.settled(call);
        } else {
            unsettled.put(call.sequence, call);
        }
    }

    /**
     * A checkpoint may be what makes room, so it takes the place of the last calls if those found none. Should another
     * run make one of them after all, its group sees the checkpoint's number used twice, and refuses to go on.
     */
    private void giveUpRefusedCalls() {
        if (unsettled.isEmpty() || !unsettled.values().stream().allMatch(ProgramOrder::canBeGivenUp)) {
            return;
        }
        List<Position> changes = unsettled.values().stream()
                .map(call -> call.positions.get(0))
                .filter(Position::isChange)
                .toList();
        long first = positions.sequence() - changes.size();
        if (changes.stream().allMatch(change -> change.sequence() >= first)) {
            positions.continueFrom(first);
            prerequisites = new Prerequisites();
            unsettled.clear();
        }
    }

    /** A smaller state may fit. It has the same position, so only one of the two can be saved. */
    private void replaceRefusedCheckpoint(Request<?> request) {
        Call refused = unsettled.firstEntry().getValue();
        if (unsettled.size() == 1 && refused.foundNoRoom && !refused.payload.equals(request.payload)) {
            Call call = new Call(Call.Identity.PROGRAM_ORDER, request);
            call.sequence = refused.sequence;
            call.positions = refused.positions;
            prerequisites = new Prerequisites();
            prerequisites.add(call, request.parts());
            unsettled.put(call.sequence, call);
        }
    }

    private static boolean canBeGivenUp(Call call) {
        return call.foundNoRoom && call.kind != Request.Kind.CHECKPOINT && call.payload instanceof SingleOperation;
    }

    private Call fresh(Request<?> request) {
        if (changedBeforeResume != null && !changedBeforeResume.isEmpty()) {
            requireUnchanged(request, changedBeforeResume);
        }
        Call call = new Call(Call.Identity.PROGRAM_ORDER, request);
        call.sequence = ++callsMade;
        call.positions = new ArrayList<>(call.payload.length());
        List<Request<?>> parts = request.parts();
        int done = call.payload.doneCount();
        parts = done == 0 ? parts : parts.subList(done, parts.size());
        for (int i = 0; i < parts.size(); i++) {
            call.positions.add(positions.take(parts.get(i)));
        }
        prerequisites.add(call, parts);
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
        if (underWay > 0 || resuming) {
            throw new IllegalStateException(feature + " must wait until the client's earlier calls have finished");
        }
    }

    private Payload checkpointOperation(String method, @Nullable Object... arguments) {
        return new SingleOperation(Operations.of("checkpoint", "$checkpoint/" + name, method, arguments));
    }
}
