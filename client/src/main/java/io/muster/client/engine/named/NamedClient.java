package io.muster.client.engine.named;

import io.muster.client.engine.calls.CallBody;
import io.muster.client.engine.calls.Chain;
import io.muster.client.engine.calls.Environment;
import io.muster.client.engine.calls.Handler;
import io.muster.client.engine.calls.OpenRequests;
import io.muster.client.engine.calls.Request;
import io.muster.protocol.eras.SeenEras;
import java.util.OptionalLong;

/** Gives a named client's requests their places, and knows when it numbers none. */
public final class NamedClient {
    private final OpenRequests open;
    private final Series series;
    private final Line line;
    private final Steps steps;
    private final SeenEras seenEras;

    /** Each run gets other tasks, so the calls that it makes for them have no place in its series. */
    private int taskLoops;

    public NamedClient(String name, OpenRequests open, SeenEras seenEras, Environment environment) {
        this.open = open;
        this.seenEras = seenEras;
        series = new Series(name, open.calls, environment);
        line = new Line(open);
        steps = new Steps(series.nameBytes, line, open.calls);
    }

    public long queuedBytes() {
        return line.queuedBytes();
    }

    /** Whether a caller has been left without the outcome of a call that it may repeat to find out. */
    public boolean isInDoubt() {
        return series.isInDoubt() || steps.isAnyGivenUp();
    }

    public void noteUnread(Request<?> request) {
        series.unread.add(request);
    }

    public boolean numbersCalls() {
        return taskLoops == 0;
    }

    public void beginTasks() {
        taskLoops++;
    }

    /** The key, if any, stands for how the loop ended. */
    public void endTasks(OptionalLong key) {
        taskLoops--;
        line.latestKeys().addLoop(key);
    }

    public Handler call(Request<?> request) {
        return new NamedCall(request, placeOf(request, request.body), open);
    }

    /** A later request that asks for the same resumes this one, if it is left in doubt. */
    public Place placeOf(Request<?> request, CallBody asked) {
        if (request.options.isExplicit()) {
            return steps.placeOf(request, !numbersCalls());
        } else if (!numbersCalls()) {
            throw new IllegalStateException(refusalOfChange(request));
        }
        steps.requireNoneGivenUp(request);
        return new NumberedPlace(request, asked, series, line, open.calls);
    }

    public Handler checkpoint(Request<?> request) {
        series.unread.check(request);
        return new CheckpointCall(request, series, line, steps, seenEras, open);
    }

    public Handler resume(Request<?> request) {
        if (!numbersCalls()) {
            throw new IllegalStateException("resume must wait until the loop over tasks has ended");
        }
        return new CheckpointCall(request, series, line, steps, seenEras, open);
    }

    private static String refusalOfChange(Request<?> request) {
        return request.body instanceof Chain
                ? "a task cannot make a chain: write through the task"
                : request.describe() + " is a change during a loop over tasks, where a named client numbers no calls: "
                        + "write through the task, or give the call a step key";
    }
}
