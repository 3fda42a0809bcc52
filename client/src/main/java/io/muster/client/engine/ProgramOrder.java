package io.muster.client.engine;

import io.muster.client.DidNotHappenException;
import io.muster.protocol.Status;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a named client's calls so that every run of its program gives the same call the same number, whichever
 * calls went unanswered on the way and whichever checkpoint it started from.
 */
final class ProgramOrder {
    private final @Nullable String name;
    private final byte[] nameBytes;

    /** Calls that ended without a recorded outcome, by number. Only repeating them lets the program go on. */
    private final NavigableMap<Long, Call> unsettled = new TreeMap<>();

    private long next = 1;
    private long floor;
    private int underWay;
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

    long floor() {
        return floor;
    }

    void requireName(String feature) {
        if (name == null) {
            throw new IllegalStateException(feature + " needs a named client: set clientName on the builder");
        }
    }

    /** The unsettled call that the request repeats, or else a call with the next number. */
    Call number(Request<?> request) {
        if (resuming) {
            throw new IllegalStateException("a named client cannot make calls until resume has returned");
        }
        Call call = unsettled.isEmpty() ? fresh(request) : repeated(request);
        underWay++;
        return call;
    }

    /** The save has a number like any call, and names the one after it, where a rerun goes on. */
    Call checkpoint(Request<?> request) {
        requireQuiet("checkpoint");
        long own = unsettled.isEmpty() ? next : unsettled.firstKey();
        request.payload = checkpointOperation("save", own + 1, request.payload.current());
        return number(request);
    }

    /** The read has no number: how often a worker resumed must not shift its calls. */
    Call resume(Request<?> request) {
        requireQuiet("resume");
        request.payload = checkpointOperation("get");
        resuming = true;
        return new Call(Call.Identity.NONE, request);
    }

    /** The checkpoint was read, or the read failed, in which case {@code saved} is null as well. */
    void resumed(@Nullable Object saved) {
        resuming = false;
        if (saved instanceof List<?> pair && pair.get(0) instanceof Long sequence) {
            unsettled.clear();
            next = sequence;
            floor = sequence;
        }
    }

    void recorded(Call call, Status status) {
        underWay--;
        if (call.kind == Request.Kind.CHECKPOINT && status == Status.OK) {
            floor = call.sequence + 1;
        }
    }

    void notRecorded(Call call) {
        underWay--;
        unsettled.put(call.sequence, call);
    }

    private Call fresh(Request<?> request) {
        Call call = new Call(Call.Identity.PROGRAM_ORDER, request);
        call.sequence = next;
        next += call.payload.length();
        return call;
    }

    private Call repeated(Request<?> request) {
        for (Call call : unsettled.values()) {
            if (call.payload.equals(request.payload)) {
                unsettled.remove(call.sequence);
                return call;
            }
        }
        throw new DidNotHappenException(
                Status.CONFLICT,
                "call " + unsettled.firstKey() + " of client " + name + ", "
                        + unsettled.firstEntry().getValue().payload.describe()
                        + ", has no recorded outcome: make that call again before any other, or start the worker again");
    }

    private void requireQuiet(String feature) {
        requireName(feature);
        if (underWay > 0 || resuming) {
            throw new IllegalStateException(feature + " must wait until the client's earlier calls have finished");
        }
    }

    private Payload checkpointOperation(String method, Object... arguments) {
        return new SingleOperation(Operations.encode("checkpoint", "$checkpoint/" + name, method, arguments));
    }
}
