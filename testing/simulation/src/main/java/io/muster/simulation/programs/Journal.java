package io.muster.simulation.programs;

import io.muster.protocol.Status;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What all the runs of one worker asked and were told, numbered as the manual says and not as the client did. Each number
 * must stand for one call with one result, and a run may be refused only if another really differed from it.
 */
final class Journal {
    private final List<Request> requests = new ArrayList<>();
    private final Map<Long, Told> told = new TreeMap<>();
    private final Map<String, ModelResult> toldOfSteps = new HashMap<>();
    private final List<Checkpoint> checkpoints = new ArrayList<>();
    private long highestCheckpointSaved;

    /** @param after the step keys, and the endings of loops, since the call before */
    record Call(long number, ModelRequest request, boolean besideNext, Set<String> after) {}

    record Checkpoint(int id, long nextNumber) {}

    private record Told(Call call, ModelResult result) {}

    /** One use of the client: a call or a chain. */
    static final class Request {
        private final String run;
        private final List<Call> calls;
        private boolean diverged;

        private Request(String run, List<Call> calls) {
            this.run = run;
            this.calls = calls;
        }

        /** A refused chain's earlier calls may have run, but then its caller is told of them. */
        private Stream<Call> callsThatMayHaveRun() {
            return diverged ? Stream.empty() : calls.stream();
        }
    }

    Request sent(String run, List<Call> calls) {
        requests.add(new Request(run, calls));
        return requests.getLast();
    }

    void told(Call call, ModelResult result) {
        Told now = new Told(call, result);
        Told first = told.computeIfAbsent(call.number, _ -> now);
        require(first.equals(now), "one number had two meanings", first, now);
    }

    void toldOfStep(String key, ModelResult result) {
        ModelResult first = toldOfSteps.computeIfAbsent(key, _ -> result);
        require(first.equals(result), "a step had two results", key, first, result);
    }

    void ended(Request request, Status status) {
        request.diverged = status == Status.DIVERGED;
    }

    Checkpoint checkpointSent(long nextNumber) {
        checkpoints.add(new Checkpoint(checkpoints.size(), nextNumber));
        return checkpoints.getLast();
    }

    void ended(Checkpoint checkpoint, Status status) {
        if (status == Status.OK) {
            highestCheckpointSaved = Math.max(highestCheckpointSaved, checkpoint.nextNumber);
        }
        require(
                status != Status.SUPERSEDED
                        || checkpoints.stream()
                                .anyMatch(other ->
                                        other.id != checkpoint.id && other.nextNumber >= checkpoint.nextNumber),
                "no checkpoint covers one that was SUPERSEDED",
                checkpoint);
    }

    /** No run that resumes from now on may begin below this. */
    long highestCheckpointSaved() {
        return highestCheckpointSaved;
    }

    void superseded(long number) {
        require(
                checkpoints.stream().anyMatch(checkpoint -> number < checkpoint.nextNumber),
                "no checkpoint covers a number that was SUPERSEDED",
                number);
    }

    /** The results of the answered calls of this kind, in order. */
    List<ModelResult> resultsOf(Predicate<ModelRequest> kind) {
        return told.values().stream()
                .filter(entry -> kind.test(entry.call.request))
                .map(Told::result)
                .toList();
    }

    /** How many calls of this kind may have run without any run's being told. */
    long inDoubt(Predicate<ModelRequest> kind) {
        return possibleCalls()
                .filter(call -> kind.test(call.request) && !told.containsKey(call.number))
                .map(Call::number)
                .distinct()
                .count();
    }

    /** Takes the changes whose effects were found once all runs had ended. No two calls make equal changes. */
    void check(Predicate<ModelRequest> isChange, Predicate<ModelRequest> tookEffect) {
        Map<Long, ModelRequest> ran = new HashMap<>();
        for (Request request : requests) {
            for (Call call : request.calls) {
                if (isChange.test(call.request) && tookEffect.test(call.request)) {
                    boolean mayHaveRun = possibleCalls().anyMatch(other -> other.request.equals(call.request));
                    require(mayHaveRun, "a call took effect that was refused, or lost its number", request.run, call);
                    ModelRequest first = ran.computeIfAbsent(call.number, _ -> call.request);
                    require(first.equals(call.request), "one number ran twice", first, call);
                }
            }
            require(
                    !request.diverged || request.calls.stream().anyMatch(this::hasRival),
                    "a run that did not differ was refused",
                    request.run,
                    request.calls);
        }
        for (Told entry : told.values()) {
            ModelRequest request = entry.call.request;
            require(!isChange.test(request) || tookEffect.test(request), "a change was lost", entry);
        }
    }

    private boolean hasRival(Call call) {
        return possibleCalls().anyMatch(other -> other.number == call.number && !other.equals(call));
    }

    private Stream<Call> possibleCalls() {
        return Stream.concat(
                told.values().stream().map(Told::call),
                requests.stream().flatMap(Request::callsThatMayHaveRun).filter(call -> !told.containsKey(call.number)));
    }

    static void require(boolean holds, String otherwise, Object... evidence) {
        if (!holds) {
            throw new Violation(otherwise + ": " + List.of(evidence));
        }
    }
}
