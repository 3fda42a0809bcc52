package io.muster.client.engine.named;

import io.muster.client.engine.calls.CallBody;
import io.muster.client.engine.calls.EncodedOperation;
import io.muster.client.engine.calls.MethodEffect;
import io.muster.client.engine.calls.Request;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The numbered requests that a timeout or an interrupt has parted from their callers, without giving them up. A caller who
 * repeated one would make it a second time, under the next number.
 */
final class UnreadCalls {
    /** With more than these, every numbered request is refused, so that no more can come. */
    private static final int MOST_COMPARED = 1024;

    private final Set<Request<?>> requests = new LinkedHashSet<>(0);

    void add(Request<?> request) {
        if (isUnread(request)) {
            requests.add(request);
        }
    }

    /** Throws if the request may be meant as the repeat of one, or is a checkpoint, whose state may lack its outcome. */
    void check(Request<?> request) {
        if (requests.isEmpty()) {
            return;
        }
        requests.removeIf(earlier -> !isUnread(earlier));
        // A chain's call may be repeated by itself, and a lone call in a chain.
        Set<EncodedOperation> asked = operationsOf(request.body).collect(Collectors.toSet());
        for (Request<?> earlier : requests) {
            if (request.kind == Request.Kind.CHECKPOINT
                    || requests.size() > MOST_COMPARED
                    || operationsOf(earlier.whole.body).anyMatch(asked::contains)) {
                throw new IllegalStateException(request.describe() + " cannot follow " + earlier.describe()
                        + ", which a timeout or an interrupt did not stop, and which might then run twice: read that call's future, "
                        + "or resume. To limit a call's time, use withDeadline");
            }
        }
    }

    void clear() {
        requests.clear();
    }

    /** Those of its operations that may change something. */
    static Stream<EncodedOperation> changesOf(Request<?> request) {
        return request.kind == Request.Kind.READ
                ? Stream.empty()
                : operationsOf(request.body)
                        .filter(each -> each.effect != MethodEffect.READ && each.effect != MethodEffect.WATCH);
    }

    private static Stream<EncodedOperation> operationsOf(CallBody body) {
        return IntStream.range(0, body.count()).mapToObj(body::operation);
    }

    private static boolean isUnread(Request<?> request) {
        boolean isInItsCallback = Thread.currentThread().equals(request.whole.deliveredBy) || request.isInLaterStage();
        return request.whole.holdsNumber && !request.isRead && !request.whole.isRead && !isInItsCallback;
    }
}
