package io.muster.client.engine;

import io.muster.client.DidNotHappenException;
import io.muster.client.MusterException;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a client needs once it takes items or permits. It chooses the handlers of those requests. */
final class Leasing {
    final OwnLeases leases;
    private final UnwantedItems unwanted;
    private final OpenRequests open;
    private final OwedCalls owed;

    // Both are null if the client has no name.
    private final @Nullable NamedClient named;
    private final @Nullable ReceivedItems received;

    Leasing(OpenRequests open, OwnLeases leases, OwedCalls owed, @Nullable NamedClient named) {
        this.owed = owed;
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
        LeaseName lease = new LeaseName(operation.type, operation.object, number);
        if (received != null) {
            received.requireNoOtherNumber(request, lease);
        }
        if (received != null && operation.effect == MethodEffect.CONFIRM) {
            return Optional.of(received.confirm(request, lease));
        }
        boolean renews = operation.effect == MethodEffect.RENEW;
        boolean givesTerm = renews && arguments.size() == 2 && LeaseTerms.isTerm(arguments.get(1));
        if (arguments.size() > 1 && !givesTerm) {
            return Optional.empty();
        }

        Result replayed = received == null ? null : received.replayedAnswer(lease, operation.effect);
        UnconfirmedItem item = received == null || renews ? null : received.release(lease);
        if (replayed != null) {
            return Optional.of(new Replay(request, replayed, open));
        } else if (givesTerm) {
            long termMillis = (Long) Objects.requireNonNull(arguments.get(1));
            return Optional.of(new TermCall(request, lease, termMillis, open, leases));
        }
        return renews ? Optional.empty() : Optional.of(new LeaseEnding(request, lease, item, open, leases, owed));
    }

    boolean isGivingBack() {
        return unwanted.isPuttingBack();
    }

    /** What the closer must be told, once nothing more will be sent. */
    @Nullable
    MusterException leftOver(String whyUnanswered) {
        return received == null ? unwanted.failure(whyUnanswered) : received.failure();
    }

    /** A call on an item from an earlier run's record, which has no lease. */
    private static final class Replay extends Handler {
        private final Result answer;

        Replay(Request<?> request, Result answer, OpenRequests open) {
            super(request, open);
            this.answer = answer;
        }

        @Override
        void begin(long now) {
            end(answer);
        }

        @Override
        boolean abandon(long now) {
            return true;
        }
    }
}
