package io.muster.client.engine;

import io.muster.client.DidNotHappenException;
import io.muster.client.engine.calls.Chain;
import io.muster.client.engine.calls.EncodedOperation;
import io.muster.client.engine.calls.Handler;
import io.muster.client.engine.calls.MethodEffect;
import io.muster.client.engine.calls.OpenRequests;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.leases.LeaseTerms;
import io.muster.client.engine.named.NamedClient;
import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Chooses how each of a client's requests is made, and under which identity. */
final class Handlers {
    private final OpenRequests open;
    private final @Nullable NamedClient named;
    private final Supplier<Leasing> leasing;
    private final GivenUpArrivals arrivals;

    Handlers(OpenRequests open, @Nullable NamedClient named, Supplier<Leasing> leasing) {
        this.open = open;
        this.named = named;
        this.leasing = leasing;
        arrivals = new GivenUpArrivals(open.calls);
    }

    void begin(Request<?> request, long now) {
        try {
            open.begin(choose(request), now);
        } catch (DidNotHappenException | IllegalStateException refusal) {
            open.fail(request, refusal);
        }
    }

    boolean mayRepeatAnArrival(Request<?> request) {
        return arrivals.mayRepeatOneThatCounts(request.body.current());
    }

    private Handler choose(Request<?> request) {
        return switch (request.kind) {
            case READY, UNRECORDED -> unnamed(request, false);
            case CHECKPOINT -> requireName("checkpoint").checkpoint(request);
            case RESUME -> requireName("resume").resume(request);
            default -> chooseForCall(request);
        };
    }

    private Handler chooseForCall(Request<?> request) {
        EncodedOperation operation = request.body.current();
        boolean isExplicit = request.options.isExplicit() && !request.isAnonymous;
        if (isExplicit) {
            requireName("a step key or a sequence number");
        }
        if (request.body instanceof Chain) {
            return requireName("a chain").call(request);
        } else if (named != null && LeaseCalls.isForHolders(operation.type, operation.method)) {
            throw new DidNotHappenException(Status.BAD_ARGUMENT, LeaseCalls.NAMED_HOLDER_ADVICE);
        } else if (operation.effect.beginsLease()) {
            return leasing.get().begin(request, LeaseTerms.of(operation));
        } else if (operation.effect.actsOnLease()) {
            return leasing.get().actOn(request, operation).orElseGet(() -> unnamed(request, true));
        } else if (named != null && request.isAnonymous && operation.type.equals(TaskCalls.TYPE)) {
            return new NamedLoopCall(request, open, arrivals);
        } else if (named == null || request.isAnonymous || (operation.isSystem && !isExplicit)) {
            // The system's objects are outside every namespace, where a named client's records would never be freed.
            return unnamed(request, request.kind != Request.Kind.READ);
        } else if (isExplicit || (named.numbersCalls() && request.options.recordsReads())) {
            return named.call(request);
        }
        // A node refuses a deployed method that turns out to be a change, under either identity.
        if (request.kind == Request.Kind.READ
                || request.kind == Request.Kind.DEPLOYED
                || operation.effect == MethodEffect.READ) {
            return unnamed(request, false);
        }
        boolean mayWatch = operation.effect == MethodEffect.WATCH
                || (request.kind.waits() && BuiltInMethods.isDeployed(operation.type));
        return mayWatch ? unnamed(request, true) : named.call(request);
    }

    private Handler unnamed(Request<?> request, boolean isRecorded) {
        EncodedOperation operation = request.body.current();
        return isRecorded && operation.effect == MethodEffect.DELETE_BARRIER && arrivals.isInDoubt(operation.object)
                ? new BarrierDeletion(request, open, arrivals)
                : new UnnamedCall(request, isRecorded, open, arrivals);
    }

    private NamedClient requireName(String feature) {
        if (named == null) {
            throw new IllegalStateException(feature + " needs a named client: set clientName on the builder");
        }
        return named;
    }
}
