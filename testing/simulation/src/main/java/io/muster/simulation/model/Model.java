package io.muster.simulation.model;

import io.muster.protocol.Status;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/**
 * An object as one lock would guard it, written from docs/objects.md and sharing no code with the real one. A model is
 * an immutable state that compares by value. Calls are known to it by number.
 */
public interface Model {
    static Model of(String type) {
        return switch (type) {
            case "counter" -> new CounterModel(0);
            case "map" -> MapModel.EMPTY;
            case "latch" -> LatchModel.UNSET;
            case "barrier" -> BarrierModel.UNUSED;
            case "allreduce" -> AllreduceModel.UNUSED;
            case "value" -> ValueModel.UNSET;
            case "queue" -> QueueModel.EMPTY;
            case "turn" -> new TurnModel(0, List.of(), new TreeSet<>());
            default -> throw new IllegalArgumentException("no model of " + type);
        };
    }

    /** The state after a call to any method, including those that every type has. */
    default Model apply(int call, ModelRequest request, Answers answers) {
        if (!request.method().equals("delete")) {
            return run(call, request, answers);
        }
        Model fresh = of(request.type());
        // Whether an object exists can't be told from a state that is the same as a new one's.
        answers.expect(call, result -> result.isOk() && (equals(fresh) || result.equals(ModelResult.ok(true))));
        answers.wake(waiters(), ModelResult.error(Status.DELETED));
        return fresh;
    }

    /** The state after a call to one of the type's own methods. */
    Model run(int call, ModelRequest request, Answers answers);

    default Collection<Integer> waiters() {
        return List.of();
    }

    /** The state after a waiter's limit has passed. */
    default Model withdraw(int waiter) {
        return this;
    }

    static IllegalArgumentException notModelled(ModelRequest request) {
        return new IllegalArgumentException("no model of " + request);
    }
}
