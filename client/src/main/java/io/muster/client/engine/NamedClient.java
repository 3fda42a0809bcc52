package io.muster.client.engine;

import io.muster.protocol.eras.SeenEras;
import java.util.OptionalLong;

/** Gives a named client's requests their places, and knows when it numbers none. */
final class NamedClient {
    private final OpenRequests open;
    private final Series series;
    private final Line line;
    private final Steps steps;
    private final SeenEras seenEras;

    // Each run gets other tasks and items, so the calls that it makes for them have no place in its series.
    private int taskLoops;
    private int heldItems;
    /** Those of them whose confirms are numbered, and so must have the keys that their receives had. */
    private int numberedItems;

    NamedClient(String name, OpenRequests open, SeenEras seenEras, Environment environment) {
        this.open = open;
        this.seenEras = seenEras;
        series = new Series(name, open.calls, environment);
        line = new Line(open);
        steps = new Steps(series, line, open.calls);
    }

    long queuedBytes() {
        return line.queuedBytes();
    }

    /** Whether a caller has been left without the outcome of a call that it may repeat to find out. */
    boolean isInDoubt() {
        return series.isInDoubt() || steps.isAnyGivenUp();
    }

    boolean numbersCalls() {
        return taskLoops == 0 && heldItems == 0;
    }

    void beginTasks() {
        taskLoops++;
    }

    /** The key, if any, stands for how the loop ended. An item's confirm must have the keys that its receive had. */
    void endTasks(OptionalLong key) {
        taskLoops--;
        if (heldItems == 0) {
            line.latestKeys().addLoop(key);
        }
    }

    void beginItem(CallOptions identity) {
        numberedItems += identity.isExplicit() ? 0 : 1;
        heldItems++;
    }

    void endItem(CallOptions identity) {
        numberedItems -= identity.isExplicit() ? 0 : 1;
        heldItems--;
    }

    Handler call(Request<?> request) {
        return new NamedCall(request, placeOf(request, request.body), open);
    }

    /** A later request that asks for the same resumes this one, if it is left in doubt. */
    Place placeOf(Request<?> request, CallBody asked) {
        if (!request.options.isExplicit() && !numbersCalls()) {
            throw new IllegalStateException(refusalOfChange(request));
        }
        return placeOf(request, asked, request.options);
    }

    /** For a request that takes its identity from other options than its own, whatever loop it is in. */
    Place placeOf(Request<?> request, CallBody asked, CallOptions options) {
        if (options.isExplicit()) {
            boolean receives = request.body.current().effect == MethodEffect.RECEIVE;
            return steps.placeOf(request, options, (receives ? numberedItems : heldItems) == 0, taskLoops > 0);
        }
        steps.requireNoneGivenUp(request);
        return new NumberedPlace(request, asked, series, line, steps.attempts, open.calls);
    }

    Handler checkpoint(Request<?> request) {
        return new CheckpointCall(request, series, line, steps, seenEras, open);
    }

    Handler resume(Request<?> request) {
        if (!numbersCalls()) {
            throw new IllegalStateException("resume must wait until "
                    + (taskLoops > 0 ? "the loop over tasks has ended" : "the item has been confirmed or released"));
        }
        return checkpoint(request);
    }

    private String refusalOfChange(Request<?> request) {
        if (taskLoops == 0) {
            return request.describe() + " is a change between a receive and its confirm, where a named client numbers "
                    + "no calls: give the call a step key, or use take";
        }
        return request.body instanceof Chain
                ? "a task cannot make a chain: write through the task"
                : request.describe() + " is a change during a loop over tasks, where a named client numbers no calls: "
                        + "write through the task, or give the call a step key";
    }
}
