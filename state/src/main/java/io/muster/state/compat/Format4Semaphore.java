package io.muster.state.compat;

import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.UPDATES;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.leases.Lessor;
import io.muster.objects.leases.LiveSemaphore;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The semaphore of releases up to 0.4.0, whose leases began with their grants, and which reruns could take again. */
public final class Format4Semaphore implements Format4Lessor {
    static final DeclaredType TYPE = new DeclaredType(
            "semaphore",
            Format4Semaphore::new,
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
    private static final int HOLDER_OF_LEASE = 5;
    private static final int HOLDER_OF_REQUEST = 6;
    private static final int HANDED_OVER = 7;
    private static final long NEW_LEASE = 0;

    /** Both are in the order in which their entries were made. */
    private final Map<Long, Lease> leases = new LinkedHashMap<>();

    private final Map<Long, Request> requests = new LinkedHashMap<>();
    private final TreeSet<Lease> expiring =
            new TreeSet<>(Comparator.comparingLong(Lease::expiry).thenComparingLong(Lease::number));

    /** The waiters that are reruns, which may pass the line. */
    private final Set<Long> reruns = new LinkedHashSet<>();

    private final HandedOver handedOver = new HandedOver();
    private long permits = UNSET;

    /** It exceeds the permits while a rerun uses those of its earlier run's lease. */
    private long held;

    private long lastLease;
    private int namedLeases;

    /** Of the call in hand. */
    private @Nullable Holder namedCaller;

    private record Lease(
            long number,
            long permits,
            long expiry,
            @Nullable Holder holder) {}

    private record Request(
            long waiter,
            long permits,
            long ttlMillis,
            long lease,
            @Nullable Holder holder) {
        boolean isOfRerun() {
            return lease != NEW_LEASE && holder != null;
        }
    }

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public Lessor upgraded() {
        LiveSemaphore upgraded = new LiveSemaphore(Math.max(0, permits));
        upgraded.startAbove(lastLease);
        leases.values().forEach(lease -> upgraded.adopt(lease.number, lease.permits, lease.expiry));
        return upgraded;
    }

    /** Comes before each call. */
    public void noteCaller(CallView call, LogRules rules) {
        long floor = call.kind() == CallHeader.POSITIONAL ? call.floor() : Holder.ANY_FLOOR;
        namedCaller = call.kind() > CallHeader.GENERATED && rules.knowsHolders()
                ? Holder.of(call.client().toString(), Integer.toUnsignedLong(call.attempt()), floor)
                : null;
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
            case "acquire" -> acquire(NEW_LEASE, namedCaller, arguments, call);
            case "reacquire" -> reacquire(arguments, call);
            case "release" -> {
                long number = arguments.integer("LEASE");
                Holder caller = call.rules().knowsHolders() && arguments.hasMore()
                        ? Holder.of(arguments.text("NAME"), 0, Holder.ANY_FLOOR)
                        : namedCaller;
                arguments.end();
                Lease lease = release(number);
                if (lease != null && lease.holder != null && (caller == null || caller.name() != lease.holder.name())) {
                    handedOver.add(new HandedOver.Entry(lease.holder.name(), lease.holder.floor(), number));
                }
                serve(call);
                call.complete(CommonResults.of(lease != null));
            }
            case "renew" -> call.complete(CommonResults.of(renew(arguments, call)));
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    /** Whether a {@code release} with these arguments would end a lease. */
    public boolean wouldRelease(Arguments arguments) {
        try {
            long number = arguments.integer("LEASE");
            if (arguments.hasMore()) {
                arguments.text("NAME");
            }
            arguments.end();
            return leases.containsKey(number);
        } catch (Refusal | MalformedException _) {
            return false;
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
                dequeue(request.waiter);
                context.wake(request.waiter, tooMany(request.permits).result());
            }
        }
        serve(context);
        return true;
    }

    private void reacquire(Arguments arguments, Invocation call) {
        Holder rerun = call.rules().knowsHolders() && arguments.at("LEASE").peek() == Values.TEXT
                ? Holder.of(arguments.text("NAME"), arguments.integer("ATTEMPT", 0, Long.MAX_VALUE), Holder.ANY_FLOOR)
                : null;
        acquire(arguments.integer("LEASE", 1, Long.MAX_VALUE), rerun, arguments, call);
    }

    /** Given a lease, as by a worker's rerun, it takes that one over, or waits to be granted it again. */
    private void acquire(long lease, @Nullable Holder holder, Arguments arguments, Invocation call) {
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
        if (holder != null && handedOver.includes(lease)) {
            call.complete(lease);
            return;
        }
        if (permits != UNSET && wanted > permits) {
            throw tooMany(wanted);
        }
        if (leases.size() + requests.size() == MAX_CLAIMS) {
            throw new Refusal(Status.TOO_LARGE, "a semaphore has at most " + MAX_CLAIMS + " leases and waiters");
        }
        if (holder != null) {
            handedOver.forgetBefore(holder);
        }
        if (mayPass(lease, wanted, holder) || (requests.isEmpty() && wanted <= available())) {
            long number = grant(lease, wanted, ttlMillis, holder, call);
            scheduleExpiry(call);
            call.complete(number);
        } else {
            Request request = new Request(call.park(), wanted, ttlMillis, lease, holder);
            enqueue(request);
            if (request.isOfRerun() && reruns.size() > 1) {
                serve(call);
            }
        }
    }

    /**
     * Whether a lease may be taken again out of turn. A rerun may also use the permits of the leases that an earlier run
     * took later: it has yet to come to them, and all who are in line may be waiting for them.
     */
    private boolean mayPass(long lease, long wanted, @Nullable Holder holder) {
        boolean isHeld = leases.containsKey(lease);
        if (lease == NEW_LEASE || holder == null || (isHeld && held <= permits)) {
            return isHeld;
        }
        long ofLaterLeases = 0;
        for (Lease other : leases.values()) {
            if (other.number > lease && other.holder != null && other.holder.isOtherRunOf(holder)) {
                ofLaterLeases += other.permits;
            }
        }
        long lacking = held - ofLaterLeases - (permits - (isHeld ? 0 : wanted));
        return (isHeld || ofLaterLeases > 0) && (lacking <= 0 || lacking <= lentByWaitingReruns(holder));
    }

    /** The permits of other workers' leases that their reruns have yet to come to. Two reruns would each wait for the other's. */
    private long lentByWaitingReruns(Holder borrower) {
        Map<Long, Request> waiting = new HashMap<>();
        for (long waiter : reruns) {
            Request rerun = Objects.requireNonNull(requests.get(waiter));
            waiting.put(Objects.requireNonNull(rerun.holder).name(), rerun);
        }
        waiting.remove(borrower.name());
        long lent = 0;
        for (Lease lease : leases.values()) {
            Request rerun = lease.holder == null ? null : waiting.get(lease.holder.name());
            if (lease.holder != null
                    && rerun != null
                    && lease.expiry == FOREVER // Its run may be alive, and any other lease ends by itself.
                    && lease.number >= rerun.lease
                    && lease.holder.isOtherRunOf(Objects.requireNonNull(rerun.holder))) {
                lent += lease.permits;
            }
        }
        return lent;
    }

    private void enqueue(Request request) {
        requests.put(request.waiter, request);
        if (request.isOfRerun()) {
            reruns.add(request.waiter);
        }
    }

    private void dequeue(long waiter) {
        requests.remove(waiter);
        reruns.remove(waiter);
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
        hold(new Lease(number, lease.permits, context.now() + ttlMillis, lease.holder));
        scheduleExpiry(context);
        return true;
    }

    private long grant(long lease, long count, long ttlMillis, @Nullable Holder holder, Context context) {
        long number = lease == NEW_LEASE ? ++lastLease : lease;
        Lease earlier = release(number);
        long expiry = ttlMillis == FOREVER ? FOREVER : context.now() + ttlMillis;
        hold(new Lease(number, earlier == null ? count : earlier.permits, expiry, holder));
        return number;
    }

    private void hold(Lease lease) {
        leases.put(lease.number, lease);
        held += lease.permits;
        namedLeases += lease.holder == null ? 0 : 1;
        if (lease.expiry != FOREVER) {
            expiring.add(lease);
        }
    }

    private void forget(Lease lease) {
        held -= lease.permits;
        namedLeases -= lease.holder == null ? 0 : 1;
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
        for (Request next; (next = nextToServe()) != null; ) {
            dequeue(next.waiter);
            context.wake(
                    next.waiter, Values.result(grant(next.lease, next.permits, next.ttlMillis, next.holder, context)));
        }
        scheduleExpiry(context);
    }

    private @Nullable Request nextToServe() {
        if (requests.isEmpty()) {
            return null;
        }
        Request first = requests.values().iterator().next();
        if (first.permits <= available() || mayPass(first.lease, first.permits, first.holder)) {
            return first;
        }
        return reruns.stream()
                .map(requests::get)
                .filter(rerun -> mayPass(rerun.lease, rerun.permits, rerun.holder))
                .findFirst()
                .orElse(null);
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
        dequeue(waiter);
        serve(context);
        return true;
    }

    @Override
    public void shiftTimes(long millis) {
        for (Lease lease : List.copyOf(expiring)) {
            forget(lease);
            hold(new Lease(lease.number, lease.permits, Math.max(0, lease.expiry + millis), lease.holder));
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
        Lease[] named =
                Arrays.stream(granted).filter(lease -> lease.holder != null).toArray(Lease[]::new);
        Request[] namedWaiting =
                Arrays.stream(waiting).filter(request -> request.holder != null).toArray(Request[]::new);
        HandedOver.Entry[] handed = handedOver.entries();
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
                        (out, i) -> out.varint(returning[i].waiter).varint(returning[i].lease))
                .add(HOLDER_OF_LEASE, named.length, (out, i) -> write(out.varint(named[i].number), named[i].holder))
                .add(
                        HOLDER_OF_REQUEST,
                        namedWaiting.length,
                        (out, i) -> write(out.varint(namedWaiting[i].waiter), namedWaiting[i].holder))
                .add(
                        HANDED_OVER,
                        handed.length,
                        (out, i) -> out.i64(handed[i].name())
                                .varint(handed[i].floor())
                                .varint(handed[i].lease()));
    }

    private static void write(ByteWriter out, @Nullable Holder holder) {
        out.i64(Objects.requireNonNull(holder).name())
                .i32(holder.attempt())
                .i32(holder.earlierAttempts())
                .varint(holder.floor());
    }

    private static Holder readHolder(ByteReader in) {
        return new Holder(in.i64(), in.i32(), in.i32(), in.varint());
    }

    @Override
    public void restore(ByteReader part) {
        RecordRuns.read(part, tag -> {
            switch (tag) {
                case COUNTS -> {
                    permits = part.signed();
                    lastLease = part.varint();
                }
                case LEASE -> hold(new Lease(part.varint(), part.varint(), part.varint(), null));
                case REQUEST -> enqueue(new Request(part.varint(), part.varint(), part.varint(), NEW_LEASE, null));
                case REQUEST_FOR_LEASE -> {
                    long waiter = part.varint();
                    long lease = part.varint();
                    requests.computeIfPresent(
                            waiter, (key, was) -> new Request(waiter, was.permits, was.ttlMillis, lease, null));
                }
                case HOLDER_OF_LEASE -> {
                    Lease was = Objects.requireNonNull(leases.get(part.varint()));
                    forget(was);
                    hold(new Lease(was.number, was.permits, was.expiry, readHolder(part)));
                }
                case HOLDER_OF_REQUEST -> {
                    Request was = Objects.requireNonNull(requests.get(part.varint()));
                    enqueue(new Request(was.waiter, was.permits, was.ttlMillis, was.lease, readHolder(part)));
                }
                case HANDED_OVER -> handedOver.add(new HandedOver.Entry(part.i64(), part.varint(), part.varint()));
                default -> throw RecordRuns.unknown(tag);
            }
        });
    }

    @Override
    public long bytes() {
        return 256
                + 112L * (leases.size() + requests.size())
                + 40L * expiring.size()
                + 32L * namedLeases
                + handedOver.bytes();
    }
}
