package io.muster.objects.simple;

import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.UPDATES;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A fair semaphore. Permits are held as numbered leases, so a release that is made twice frees them once. */
public final class LiveSemaphore implements LiveObject {
    public static final DeclaredType TYPE = new DeclaredType(
            "semaphore",
            LiveSemaphore::new,
            Map.ofEntries(
                    Map.entry("init", UPDATES),
                    Map.entry("available", READS),
                    Map.entry("acquire", UPDATES),
                    Map.entry("reacquire", UPDATES),
                    Map.entry("release", UPDATES),
                    Map.entry("renew", UPDATES)));

    private static final int MAX_CLAIMS = 1_000_000;
    private static final long MAX_TTL_MILLIS = 1L << 40;
    private static final long UNSET = -1;
    private static final long FOREVER = Long.MAX_VALUE;
    private static final int COUNTS = 1;
    private static final int LEASE = 2;
    private static final int REQUEST = 3;
    private static final int REQUEST_FOR_LEASE = 4;
    private static final long NEW_LEASE = 0;

    /** Both are in the order in which their entries were made. */
    private final Map<Long, Lease> leases = new LinkedHashMap<>();

    private final Map<Long, Request> requests = new LinkedHashMap<>();
    private final TreeSet<Lease> expiring =
            new TreeSet<>(Comparator.comparingLong(Lease::expiry).thenComparingLong(Lease::number));
    private long permits = UNSET;
    private long held;
    private long lastLease;

    private record Lease(long number, long permits, long expiry) {}

    private record Request(long waiter, long permits, long ttlMillis, long lease) {}

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public void apply(Invocation call) {
        Arguments arguments = new Arguments(call);
        switch (call.method()) {
            case "init" -> call.complete(CommonResults.of(init(arguments, call)));
            case "available" -> {
                arguments.end();
                call.complete(available());
            }
            case "acquire" -> acquire(NEW_LEASE, arguments, call);
            case "reacquire" -> acquire(arguments.integer("LEASE", 1, Long.MAX_VALUE), arguments, call);
            case "release" -> {
                long number = arguments.integer("LEASE");
                arguments.end();
                boolean wasHeld = release(number) != null;
                serve(call);
                call.complete(CommonResults.of(wasHeld));
            }
            case "renew" -> call.complete(CommonResults.of(renew(arguments, call)));
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    private long available() {
        return Math.max(0, permits - held);
    }

    private boolean init(Arguments arguments, Context context) {
        long count = arguments.integer("PERMITS", 1, Long.MAX_VALUE);
        arguments.end();
        if (permits == count) {
            return false;
        }
        if (permits != UNSET) {
            throw new Refusal(Status.FAILED, "the semaphore already has " + permits + " permits, not " + count);
        }
        permits = count;
        for (Request request : List.copyOf(requests.values())) {
            if (request.permits > permits) {
                requests.remove(request.waiter);
                context.wake(request.waiter, tooMany(request.permits).result());
            }
        }
        serve(context);
        return true;
    }

    /** Given a lease, as by a worker's rerun, it takes that one over, or waits to be granted it again. */
    private void acquire(long lease, Arguments arguments, Invocation call) {
        long wanted = arguments.integer("N", 1, Long.MAX_VALUE);
        long ttlMillis = arguments.hasMore() ? arguments.integer("TTL_MILLIS", 1, MAX_TTL_MILLIS) : FOREVER;
        arguments.end();
        if (lease != NEW_LEASE && permits == UNSET) {
            call.complete(lease); // Its semaphore has been deleted, so there are no such permits for anybody to hold.
            return;
        }
        if (lease > lastLease) {
            throw new Refusal(Status.FAILED, "the semaphore has never granted lease " + lease);
        }
        if (permits != UNSET && wanted > permits) {
            throw tooMany(wanted);
        }
        if (leases.size() + requests.size() == MAX_CLAIMS) {
            throw new Refusal(Status.TOO_LARGE, "a semaphore has at most " + MAX_CLAIMS + " leases and waiters");
        }
        if (leases.containsKey(lease) || (requests.isEmpty() && wanted <= available())) {
            long number = grant(lease, wanted, ttlMillis, call);
            scheduleExpiry(call);
            call.complete(number);
        } else {
            long waiter = call.park();
            requests.put(waiter, new Request(waiter, wanted, ttlMillis, lease));
        }
    }

    private Refusal tooMany(long wanted) {
        return new Refusal(Status.FAILED, "the semaphore has only " + permits + " permits, so never " + wanted);
    }

    private boolean renew(Arguments arguments, Context context) {
        long number = arguments.integer("LEASE");
        long ttlMillis = arguments.integer("TTL_MILLIS", 1, MAX_TTL_MILLIS);
        arguments.end();
        Lease lease = leases.get(number);
        if (lease == null) {
            return false;
        }
        forget(lease);
        hold(new Lease(number, lease.permits, context.now() + ttlMillis));
        scheduleExpiry(context);
        return true;
    }

    private long grant(long lease, long count, long ttlMillis, Context context) {
        long number = lease == NEW_LEASE ? ++lastLease : lease;
        Lease earlier = release(number);
        long expiry = ttlMillis == FOREVER ? FOREVER : context.now() + ttlMillis;
        hold(new Lease(number, earlier == null ? count : earlier.permits, expiry));
        return number;
    }

    private void hold(Lease lease) {
        leases.put(lease.number, lease);
        held += lease.permits;
        if (lease.expiry != FOREVER) {
            expiring.add(lease);
        }
    }

    private void forget(Lease lease) {
        held -= lease.permits;
        expiring.remove(lease);
    }

    private @Nullable Lease release(long number) {
        Lease lease = leases.remove(number);
        if (lease != null) {
            forget(lease);
        }
        return lease;
    }

    /** Grants requests in order up to the first that must wait, so that small ones cannot starve a large one. */
    private void serve(Context context) {
        for (Iterator<Request> queue = requests.values().iterator(); queue.hasNext(); ) {
            Request request = queue.next();
            if (request.permits > available() && !leases.containsKey(request.lease)) {
                break;
            }
            queue.remove();
            context.wake(
                    request.waiter, Values.result(grant(request.lease, request.permits, request.ttlMillis, context)));
        }
        scheduleExpiry(context);
    }

    private void scheduleExpiry(Context context) {
        context.wakeAt(expiring.isEmpty() ? -1 : expiring.first().expiry);
    }

    @Override
    public void onTime(Context context) {
        while (!expiring.isEmpty() && expiring.first().expiry <= context.now()) {
            release(expiring.first().number);
        }
        serve(context);
    }

    @Override
    public boolean withdraw(long waiter, Context context) {
        requests.remove(waiter);
        serve(context);
        return true;
    }

    @Override
    public void shiftTimes(long millis) {
        for (Lease lease : List.copyOf(expiring)) {
            forget(lease);
            hold(new Lease(lease.number, lease.permits, Math.max(0, lease.expiry + millis)));
        }
    }

    @Override
    public long highestNumber() {
        return lastLease;
    }

    @Override
    public void startAbove(long number) {
        lastLease = number;
    }

    @Override
    public Saved save() {
        Lease[] granted = leases.values().toArray(Lease[]::new);
        Request[] waiting = requests.values().toArray(Request[]::new);
        Request[] returning = requests.values().stream()
                .filter(request -> request.lease != NEW_LEASE)
                .toArray(Request[]::new);
        return new RecordRuns()
                .add(COUNTS, new ByteWriter().signed(permits).varint(lastLease))
                .add(
                        LEASE,
                        granted.length,
                        (out, i) -> out.varint(granted[i].number)
                                .varint(granted[i].permits)
                                .varint(granted[i].expiry))
                .add(
                        REQUEST,
                        waiting.length,
                        (out, i) -> out.varint(waiting[i].waiter)
                                .varint(waiting[i].permits)
                                .varint(waiting[i].ttlMillis))
                .add(
                        REQUEST_FOR_LEASE,
                        returning.length,
                        (out, i) -> out.varint(returning[i].waiter).varint(returning[i].lease));
    }

    @Override
    public void restore(ByteReader part) {
        RecordRuns.read(part, tag -> {
            switch (tag) {
                case COUNTS -> {
                    permits = part.signed();
                    lastLease = part.varint();
                }
                case LEASE -> hold(new Lease(part.varint(), part.varint(), part.varint()));
                case REQUEST -> {
                    Request request = new Request(part.varint(), part.varint(), part.varint(), NEW_LEASE);
                    requests.put(request.waiter, request);
                }
                case REQUEST_FOR_LEASE -> {
                    long waiter = part.varint();
                    long lease = part.varint();
                    requests.computeIfPresent(
                            waiter, (key, was) -> new Request(waiter, was.permits, was.ttlMillis, lease));
                }
                default -> throw RecordRuns.unknown(tag);
            }
        });
    }

    @Override
    public long bytes() {
        return 256 + 112L * (leases.size() + requests.size()) + 40L * expiring.size();
    }
}
