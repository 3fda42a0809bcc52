package io.muster.client.engine;

import io.muster.client.DidNotHappenException;
import io.muster.client.MusterException;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a client needs once it takes items or permits. It chooses the handlers of those requests. */
final class Leasing {
    final OwnLeases leases;
    private final UnwantedItems unwanted;
    private final OpenRequests open;

    // Both are null if the client has no name.
    private final @Nullable NamedClient named;
    private final @Nullable ReceivedItems received;

    Leasing(OpenRequests open, OwnLeases leases, @Nullable NamedClient named) {
        this.open = open;
        this.leases = leases;
        this.named = named;
        unwanted = new UnwantedItems(open.calls);
        received = named == null ? null : new ReceivedItems(named, leases, open);
    }

    Handler begin(Request<?> request, LeaseTerms terms) {
        if (named == null || received == null) {
            return terms.isForCaller()
                    ? new LeaseRequest(request, terms, open, leases)
                    : new Take(request, terms, open, leases, unwanted);
        }
        if (terms.effect() == MethodEffect.ACQUIRE) {
            throw new DidNotHappenException(Status.BAD_ARGUMENT, LeaseCalls.NAMED_ACQUIRE);
        }
        return new NamedTake(request, terms, named.placeOf(request, terms.namedConfirm()), open, leases, received);
    }

    /** Empty if the request is now a plain call under a generated id. Wrong arguments are left for the object to refuse. */
    Optional<Handler> actOn(Request<?> request, EncodedOperation operation) {
        List<@Nullable Object> arguments = Operations.argumentsOf(operation.bytes());
        if (arguments.isEmpty() || !(arguments.get(0) instanceof Long number)) {
            return Optional.empty();
        }
        if (received != null && operation.effect == MethodEffect.CONFIRM) {
            return Optional.of(received.confirm(request, operation.object, number));
        }
        boolean releasesItem = operation.effect == MethodEffect.RELEASE && operation.type.equals(LeaseCalls.QUEUE);
        if (received != null && releasesItem && !received.release(operation.object, number)) {
            return Optional.of(new NeedlessRelease(request, open));
        }
        if (operation.effect != MethodEffect.RENEW || (arguments.size() > 1 && LeaseTerms.isTerm(arguments.get(1)))) {
            leases.stopRenewing(operation.type, operation.object, number);
        }
        return Optional.empty();
    }

    boolean isGivingBack() {
        return unwanted.isPuttingBack() || leases.hasUnreleased();
    }

    /** What the closer must be told. Items come first, since only the error holds them. */
    @Nullable
    MusterException leftOver(String whyUnanswered) {
        MusterException items = unwanted.failure(whyUnanswered);
        return items != null ? items : leases.failure();
    }

    private static final class NeedlessRelease extends Handler {
        NeedlessRelease(Request<?> request, OpenRequests open) {
            super(request, open);
        }

        @Override
        void begin(long now) {
            succeed(true);
        }

        @Override
        boolean abandon(long now) {
            return true;
        }
    }
}
