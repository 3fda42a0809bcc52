package io.muster.objects.leases;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An object that hands something out under leases, first come, first served. A lease begins with its request, so a client
 * that vanishes loses its place in line just as it would lose its grant, and nobody need guess whether it lives.
 */
public abstract sealed class Lessor implements LiveObject permits LiveQueue, LiveSemaphore, RunCalls {
    private static final int MAX_LEASES = 1_000_000;
    private static final byte[] WAIT_ENDED =
            Status.LEASE_LOST.result("the lease expired or was released while it waited");

    final LeaseTable leases = new LeaseTable();

    Lessor() {}

    /** Whether this release wrote a saved queue or semaphore, given any of its parts. */
    public static boolean hasSaved(ByteReader part) {
        return part.peek() >= LeaseTable.LAST_NUMBER;
    }

    public static Refusal leaseLost() {
        return new Refusal(
                Status.LEASE_LOST, "the lease has expired or has been ended, so another client may have what it held");
    }

    public static Refusal deleted() {
        return new Refusal(Status.DELETED, "the object was deleted");
    }

    /** Whether these arguments begin with a lease that it has. Throws {@link Refusal} if they name no lease. */
    public final boolean hasLease(Arguments arguments) {
        return find(arguments) != null;
    }

    /** The answer to a copy of the request that was given this number. A grant is never repeated once it has ended. */
    public final byte[] answerAgain(long number) {
        if (number <= leases.lastDeleted) {
            return deleted().result();
        }
        return leases.withNumber(number) == null ? leaseLost().result() : resultOfGrant(number);
    }

    /** For one that has just been made: the numbers that it skips are those of deleted objects. */
    public final void rememberStart() {
        leases.lastDeleted = leases.lastNumber();
    }

    @Override
    public int tableBytes() {
        return 640;
    }

    abstract boolean hasFree(long amount);

    /** Sets aside what the lease has just been granted. */
    abstract void handOut(LeaseEntry lease);

    abstract void takeBack(LeaseEntry lease);

    abstract byte[] resultOfGrant(long number);

    /** Its holder is renewing or ending it. */
    void heardFrom(long number, Context context) {}

    /** Reads the KEY of a new request. */
    final UUID newKey(Arguments arguments) {
        UUID key = readKey(arguments);
        if (leases.withKey(key) != null) {
            throw new Refusal(Status.CONFLICT, "another request has this KEY: draw a new one");
        } else if (leases.size() >= MAX_LEASES) {
            throw new Refusal(
                    Status.TOO_LARGE, "a " + type().name() + " has at most " + MAX_LEASES + " leases and waiters");
        }
        return key;
    }

    /** Reads a request's optional last argument. Its caller has waited since that grant, so a delete since then ends the wait. */
    final void endAfterLostGrant(Arguments arguments, Invocation call) {
        boolean isRepeat = call.rules().knowsDeletedLeases() && arguments.hasMore();
        long lost = isRepeat ? arguments.integer("LOST", 1, Long.MAX_VALUE) : 0;
        arguments.end();
        if (isRepeat && lost <= leases.lastDeleted) {
            throw deleted();
        }
    }

    final void request(UUID key, long amount, Invocation call) {
        long expiry = call.now() + LeaseCalls.TERM_MILLIS;
        if (leases.firstInLine() == null && hasFree(amount)) {
            long number = grant(key, amount, expiry);
            call.completeWithGrant(number, resultOfGrant(number));
        } else {
            leases.add(new LeaseEntry(key, call.park(), 0, amount, expiry, false));
        }
        setTimer(call);
    }

    final void renew(Arguments arguments, Invocation call) {
        boolean isAutomatic = namesKey(arguments);
        LeaseEntry found = find(arguments);
        boolean hasTerm = arguments.hasMore();
        long term = hasTerm ? arguments.integer("TERM_MILLIS", 1, LeaseCalls.MAX_TERM_MILLIS) : LeaseCalls.TERM_MILLIS;
        arguments.end();
        LeaseEntry lease = required(found);
        if (hasTerm && !lease.isGranted()) {
            throw new Refusal(Status.FAILED, "a lease can be given a term only once it has been granted");
        }
        heardFrom(lease.number(), call);
        if (hasTerm) {
            leases.setExpiry(lease, call.now() + term, true);
        } else if (!isAutomatic || !lease.hasTerm()) {
            leases.setExpiry(lease, Math.max(lease.expiry(), call.now() + term), lease.hasTerm());
        }
        setTimer(call);
        call.complete(CommonResults.of(true));
    }

    final void release(Arguments arguments, Invocation call) {
        LeaseEntry lease = onlyArgument(arguments);
        heardFrom(lease.number(), call);
        end(lease, call);
        serve(call);
        call.complete(CommonResults.of(true));
    }

    final void letGo(Arguments arguments, Invocation call) {
        LeaseEntry lease = onlyArgument(arguments);
        heardFrom(lease.number(), call);
        if (!lease.hasTerm()) {
            end(lease, call);
            serve(call);
        }
        call.complete(CommonResults.of(true));
    }

    /** Ends a dead holder's leases as their expiry would, but for those with terms. Without a holder it does nothing. */
    final void forfeit(Arguments arguments, Invocation call) {
        List<LeaseEntry> ofHolder = arguments.hasMore() ? leases.ofHolder(arguments.integer("HOLDER")) : List.of();
        arguments.end();
        ofHolder.stream().filter(lease -> !lease.hasTerm()).forEach(lease -> end(lease, call));
        serve(call);
        call.complete(CommonResults.NULL);
    }

    final LeaseEntry onlyArgument(Arguments arguments) {
        LeaseEntry found = find(arguments);
        arguments.end();
        return required(found);
    }

    /** Grants requests in order up to the first that must wait, so that small ones cannot starve a large one. */
    void serve(Context context) {
        for (LeaseEntry next; (next = leases.firstInLine()) != null && hasFree(next.amount()); ) {
            leases.remove(next);
            long number = grant(next.key(), next.amount(), next.expiry());
            context.wakeWithGrant(next.waiter(), number, resultOfGrant(number));
        }
        setTimer(context);
    }

    @Override
    public final void onTime(Context context) {
        while (leases.nextExpiry() <= context.now()) {
            end(leases.nextToExpire(), context);
        }
        serve(context);
    }

    @Override
    public boolean withdraw(long waiter, Context context) {
        leases.remove(Objects.requireNonNull(leases.ofWaiter(waiter)));
        serve(context);
        return true;
    }

    @Override
    public void shiftTimes(long millis) {
        leases.shiftTimes(millis);
    }

    @Override
    public final long highestNumber() {
        return leases.lastNumber();
    }

    @Override
    public final void startAbove(long number) {
        leases.startAbove(number);
    }

    final long grant(@Nullable UUID key, long amount, long expiry) {
        LeaseEntry lease = leases.grant(key, amount, expiry);
        handOut(lease);
        return lease.number();
    }

    final void end(LeaseEntry lease, Context context) {
        leases.remove(lease);
        if (lease.isGranted()) {
            takeBack(lease);
        } else {
            context.wake(lease.waiter(), WAIT_ENDED);
        }
    }

    private void setTimer(Context context) {
        long expiry = leases.nextExpiry();
        context.wakeAt(expiry == LeaseEntry.NEVER ? -1 : expiry);
    }

    private @Nullable LeaseEntry find(Arguments arguments) {
        return namesKey(arguments) ? leases.withKey(readKey(arguments)) : leases.withNumber(arguments.integer("LEASE"));
    }

    static boolean namesKey(Arguments arguments) {
        return arguments.at("LEASE").peek() == Values.BYTES;
    }

    private static LeaseEntry required(@Nullable LeaseEntry lease) {
        if (lease == null) {
            throw leaseLost();
        }
        return lease;
    }

    static UUID readKey(Arguments arguments) {
        ByteReader key = new ByteReader(arguments.bytes("KEY"));
        if (key.remaining() != LeaseCalls.KEY_BYTES) {
            throw arguments.bad("KEY must have " + LeaseCalls.KEY_BYTES + " bytes, not " + key.remaining());
        }
        return new UUID(key.i64(), key.i64());
    }
}
