package io.muster.simulation.check;

import io.muster.client.MusterException;
import io.muster.protocol.Status;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.model.Shape;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * One use of the client library and what came back: the unit of every record of calls, simulated or real. The library's
 * own retries are inside it, and its true span lies within its instants. Those are nanoseconds on a real cluster, and
 * positions in the {@link History} in a simulation.
 *
 * @param probe whether the caller was put in harm's way, so that it may fail or wait. Its answers must still be right.
 * @param identity what all the runs of a named client call this step, or null if nobody can make the call again
 */
public record Exchange(
        String caller,
        boolean probe,
        @Nullable String identity,
        ModelRequest request,
        long sent,
        long answered,
        ModelResult result) {
    /** The instant of an answer that never came. */
    static final long NEVER = Long.MAX_VALUE;

    private static final Set<Status> OBJECTS_ANSWERS =
            EnumSet.of(Status.OK, Status.FAILED, Status.WAIT_LIMIT, Status.DELETED, Status.ABORTED);

    /** It may take effect at any time after it was sent, or never. */
    static Exchange unanswered(String caller, @Nullable String identity, ModelRequest request, long sent) {
        return new Exchange(caller, false, identity, request, sent, NEVER, ModelResult.NO_ANSWER);
    }

    /** What a future of the client library ended with. The rules take a call that did not happen at its word. */
    public static ModelResult resultOf(@Nullable Object value, @Nullable Throwable failure, boolean namedArrival) {
        return switch (failure) {
            case null -> ModelResult.ok(value);
            case CompletionException wrapper
            when wrapper.getCause() != null -> resultOf(value, wrapper.getCause(), namedArrival);
            case MusterException refusal -> ModelResult.of(refusal, namedArrival);
            default -> ModelResult.NO_ANSWER;
        };
    }

    public boolean isOk() {
        return result.isOk();
    }

    public boolean isUnknown() {
        return result.status().outcome() == Status.Outcome.UNKNOWN;
    }

    /** Whether the caller got something other than its object's answer. */
    public boolean hasFailed() {
        if (result.status() == Status.OVERFLOW) { // Random sums may overflow, and their model checks that each one did.
            return Shape.of(request.name()) != Shape.FREE;
        }
        return !OBJECTS_ANSWERS.contains(result.status());
    }

    boolean ended(Status status) {
        return result.status() == status;
    }

    /** Whether the caller was told that this attempt left its object as it was. A wait may end with its namespace. */
    boolean wasTurnedAway() {
        return ended(Status.NOT_SENT)
                || ended(Status.FULL)
                || ended(Status.WITHDRAWN)
                || (ended(Status.NO_NAMESPACE) && !request.isWait());
    }

    /** Whether the result says what became of the call, so that the object's model must agree with it. */
    boolean isConclusive() {
        return !isUnknown() && !wasTurnedAway() && !ended(Status.NO_NAMESPACE);
    }

    /** Whether every other attempt at the call must get this result too. A named party may wait again. */
    boolean isFinal() {
        return isConclusive() && !(ended(Status.WAIT_LIMIT) && request.isNamedArrival());
    }

    Exchange answeredAt(long instant, ModelResult answer) {
        return new Exchange(caller, probe, identity, request, sent, instant, answer);
    }

    Exchange asking(ModelRequest other) {
        return new Exchange(caller, probe, identity, other, sent, answered, result);
    }

    Exchange during(long from, long to) {
        return new Exchange(caller, probe, identity, request, from, to, result);
    }

    /** The same call, given that whatever it did came before the instant. */
    Exchange endingBy(long instant) {
        return isUnknown() || answered < instant ? this : during(sent, instant);
    }

    @Override
    public String toString() {
        String end = answered == NEVER ? "?" : "%,d".formatted(answered);
        return "[%,d to %s] %s: %s -> %s".formatted(sent, end, caller, request, result);
    }
}
