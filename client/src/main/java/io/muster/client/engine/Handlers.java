package io.muster.client.engine;

import io.muster.client.DidNotHappenException;
import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses how each of a client's requests is made, and under which identity. */
final class Handlers {
    private final Calls calls;
    private final OpenRequests open;
    private final OwnLeases leases;
    private final UnwantedItems unwanted;
    private final GivenUpArrivals arrivals;

    // Both are null if the client has no name.
    private final @Nullable NamedClient named;
    private final @Nullable ReceivedItems received;

    Handlers(Calls calls, OpenRequests open, OwnLeases leases, UnwantedItems unwanted, @Nullable NamedClient named) {
        this.calls = calls;
        this.open = open;
        this.leases = leases;
        this.unwanted = unwanted;
        this.named = named;
        arrivals = new GivenUpArrivals(calls);
        received = named == null ? null : new ReceivedItems(named, leases, open);
    }

    void begin(Request<?> request, long now) {
        open.add(request, now);
        try {
            Handler handler = choose(request);
            if (handler == null) {
                open.succeed(request, true);
            } else {
                request.handler = handler;
                handler.begin(now);
            }
        } catch (DidNotHappenException | IllegalStateException refusal) {
            open.fail(request, refusal);
        }
    }

    boolean mayRepeatAnArrival(Request<?> request) {
        return arrivals.mayRepeatOneThatCounts(request.payload.current());
    }

    /** Null if there is nothing to do. */
    private @Nullable Handler choose(Request<?> request) {
        return switch (request.kind) {
            case READY, UNRECORDED -> unnamed(request, false);
            case CHECKPOINT -> requireName("checkpoint").checkpoint(request);
            case RESUME -> requireName("resume").resume(request);
            default -> chooseForCall(request);
        };
    }

    private @Nullable Handler chooseForCall(Request<?> request) {
        EncodedOperation operation = request.payload.current();
        boolean isExplicit = request.options.isExplicit() && !request.isAnonymous;
        if (isExplicit) {
            requireName("a step key or a sequence number");
        }
        if (request.payload instanceof Chain) {
            return recorded(request, requireName("a chain"));
        } else if (operation.effect.beginsLease()) {
            return forNewLease(request, LeaseTerms.of(operation));
        } else if (operation.effect.actsOnLease()) {
            return forLease(request, operation);
        } else if (named == null || request.isAnonymous || (operation.isSystem && !isExplicit)) {
            // The system's objects are outside every namespace, where a named client's records would never be freed.
            return unnamed(request, request.kind != Request.Kind.READ);
        } else if (isExplicit || (named.numbersCalls() && request.options.recordsReads())) {
            return recorded(request, named);
        }
        // A node refuses a deployed method that turns out to be a change, under either identity.
        if (request.kind == Request.Kind.READ
                || request.kind == Request.Kind.DEPLOYED
                || operation.effect == MethodEffect.READ) {
            return unnamed(request, false);
        }
        boolean mayWatch = operation.effect == MethodEffect.WATCH
                || (request.kind.waits() && BuiltInMethods.isDeployed(operation.type));
        return mayWatch ? unnamed(request, true) : recorded(request, named);
    }

    private Handler forNewLease(Request<?> request, LeaseTerms terms) {
        if (named == null || received == null) {
            return terms.isForCaller()
                    ? new Acquisition(request, terms, leases, calls, open)
                    : new Take(request, terms, leases, calls, open, unwanted);
        }
        if (terms.effect() == MethodEffect.ACQUIRE) {
            throw new DidNotHappenException(Status.BAD_ARGUMENT, LeaseCalls.NAMED_ACQUIRE);
        }
        Place place = named.placeOf(request, terms.namedConfirm());
        return new NamedTake(request, terms, place, leases, calls, open, received);
    }

    /** Arguments that are wrong are left for the object to refuse. */
    private @Nullable Handler forLease(Request<?> request, EncodedOperation operation) {
        List<@Nullable Object> arguments = Operations.argumentsOf(operation.bytes());
        if (arguments.isEmpty() || !(arguments.get(0) instanceof Long number)) {
            return unnamed(request, true);
        }
        if (received != null && operation.effect == MethodEffect.CONFIRM) {
            return received.confirm(request, operation.object, number);
        }
        boolean releasesItem = operation.effect == MethodEffect.RELEASE && operation.type.equals(LeaseCalls.QUEUE);
        if (received != null && releasesItem && !received.release(operation.object, number)) {
            return null;
        }
        if (operation.effect != MethodEffect.RENEW || (arguments.size() > 1 && LeaseTerms.isTerm(arguments.get(1)))) {
            leases.stopRenewing(operation.type, operation.object, number);
        }
        return unnamed(request, true);
    }

    private Handler unnamed(Request<?> request, boolean isRecorded) {
        EncodedOperation operation = request.payload.current();
        return isRecorded && operation.effect == MethodEffect.DELETE_BARRIER && arrivals.isInDoubt(operation.object)
                ? new BarrierDeletion(request, calls, open, arrivals)
                : new UnnamedCall(request, isRecorded, calls, open, arrivals);
    }

    private Handler recorded(Request<?> request, NamedClient client) {
        return new NamedCall(request, client.placeOf(request, request.payload), open);
    }

    private NamedClient requireName(String feature) {
        if (named == null) {
            throw new IllegalStateException(feature + " needs a named client: set clientName on the builder");
        }
        return named;
    }
}
