package io.muster.faults.record;

import io.muster.client.MusterException;
import io.muster.protocol.Status;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * One use of the client library and what came back. Instants are nanoseconds, taken before the call was made and after
 * its answer came, so the true span lies within them.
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
    private static final Set<Status> OBJECTS_ANSWERS =
            EnumSet.of(Status.OK, Status.FAILED, Status.WAIT_LIMIT, Status.DELETED, Status.ABORTED);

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

    @Override
    public String toString() {
        return "[%.6f s, %.6f s] %s: %s -> %s".formatted(sent / 1e9, answered / 1e9, caller, request, result);
    }
}
