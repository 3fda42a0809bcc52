package io.muster.client.engine.leases;

import static io.muster.client.engine.calls.Time.MILLIS;
import static io.muster.client.engine.calls.Time.NEVER;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.CallBody;
import io.muster.client.engine.calls.Calls;
import io.muster.client.engine.calls.Environment;
import io.muster.client.engine.calls.Operations;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The leases that a client keeps alive. One that it stops renewing expires, so only one with a long term must be released. */
public final class OwnLeases {
    public static final long TERM = LeaseCalls.TERM_MILLIS * MILLIS;
    private static final long RENEW_EVERY = LeaseCalls.RENEW_EVERY_MILLIS * MILLIS;

    private final Calls calls;
    private final OwedCalls owed;
    private final Environment environment;
    private final BiConsumer<CallBody, Duration> spareConnection;
    private final LeaseHolder.Register wills;

    /** In the order of their next renewals. */
    private final Set<OwnLease> renewed = new LinkedHashSet<>(0);

    private final Map<LeaseName, OwnLease> granted = new HashMap<>(0);
    /** Those that this client may have given a term that nobody would want to wait out, and when that would end. */
    private final Map<LeaseName, Long> longTerms = new HashMap<>(0);

    /** When the terms end that it has given, whether long or short. */
    private final Map<LeaseName, Long> terms = new HashMap<>(0);

    private int termsAtLastSweep;

    /** What keys begin with, and when the last was drawn. */
    private long holder;

    /** A named client's holder is the same in all its runs, so that none hides an item from another. */
    private final boolean isNamed;

    private @Nullable ClockReading lastBegun;

    public OwnLeases(
            Calls calls,
            OwedCalls owed,
            Environment environment,
            BiConsumer<CallBody, Duration> spareConnection,
            LeaseHolder.Register wills,
            @Nullable String clientName) {
        isNamed = clientName != null;
        holder = clientName == null ? 0 : LeaseCalls.holderOf(clientName.getBytes(UTF_8));
        this.wills = wills;
        this.owed = owed;
        this.spareConnection = spareConnection;
        this.calls = calls;
        this.environment = environment;
    }

    public long holder() {
        return holder;
    }

    ClockReading readClocks(long now) {
        return new ClockReading(now, environment.wallClockMillis());
    }

    /** For a request that is about to be sent. */
    OwnLease begin(String type, String object, long now) {
        ClockReading begun = readClocks(now);
        // After a pause this may be one of a snapshot's clones, whose death must not end the others' leases.
        if (!isNamed && (lastBegun == null || lastBegun.millisUntil(begun) > LeaseCalls.RENEW_EVERY_MILLIS)) {
            holder = draw();
        }
        lastBegun = begun;
        byte[] key =
                new ByteWriter(LeaseCalls.KEY_BYTES).i64(holder).i64(draw()).toArray();
        OwnLease lease = new OwnLease(type, object, key, begun);
        renewLater(lease, now);
        if (hasWill(lease)) {
            wills.add(lease.holder());
        }
        return lease;
    }

    private long draw() {
        return (long) environment.nonce() << Integer.SIZE | Integer.toUnsignedLong(environment.nonce());
    }

    /** A permit guards what its holder may still be using, so it is never taken away early. */
    private static boolean hasWill(OwnLease lease) {
        return !lease.type.equals(LeaseCalls.SEMAPHORE);
    }

    private void endRenewals(@Nullable OwnLease lease) {
        if (lease != null && renewed.remove(lease) && hasWill(lease)) {
            wills.remove(lease.holder());
        }
    }

    void granted(OwnLease lease, long number) {
        lease.number = number;
        granted.put(lease.name(), lease);
    }

    public void stopRenewing(OwnLease lease) {
        endRenewals(lease);
        granted.remove(lease.name());
    }

    /** Does nothing if the lease is not this client's. */
    void forget(LeaseName name) {
        longTerms.remove(name);
        terms.remove(name);
        endRenewals(granted.remove(name));
    }

    boolean isRenewing(LeaseName name) {
        return granted.containsKey(name);
    }

    public boolean holds(LeaseName name, long now) {
        return isRenewing(name) || now < terms.getOrDefault(name, now);
    }

    boolean hasLongTerm(LeaseName name) {
        return longTerms.containsKey(name);
    }

    void noteTerm(LeaseName name, long termMillis, long now) {
        if (termMillis > LeaseCalls.TERM_MILLIS) {
            longTerms.put(name, now + termMillis * MILLIS);
        }
        terms.put(name, now + termMillis * MILLIS);
        if (terms.size() > 2 * termsAtLastSweep) { // Other clients may end them, unknown to this one.
            longTerms.values().removeIf(end -> end < now);
            terms.values().removeIf(end -> end < now);
            termsAtLastSweep = terms.size();
        }
    }

    public void release(OwnLease lease, long now) {
        if (lease.hasLongTerm) {
            owed.insistOn(Operations.of(lease.type, lease.object, "release", lease.key), "release " + lease.name());
        } else {
            release(lease, Call.Listener.NOBODY, now);
        }
    }

    void release(OwnLease lease, Call.Listener listener, long now) {
        stopRenewing(lease);
        sendForATerm(Operations.of(lease.type, lease.object, "release", lease.key), listener, now);
    }

    /** Ends those that callers hold, unless another client has given them terms. */
    public void letGoOfAll(long now) {
        for (OwnLease lease : List.copyOf(renewed)) {
            stopRenewing(lease);
            sendForATerm(
                    Operations.of(lease.type, lease.object, LeaseCalls.LET_GO, lease.key), Call.Listener.NOBODY, now);
        }
    }

    /** Calls the lease's object. */
    Call call(OwnLease lease, Call.Listener listener, String method, @Nullable Object... arguments) {
        Call call = Call.generated(Operations.of(lease.type, lease.object, method, arguments), listener);
        calls.add(call);
        return call;
    }

    public long due() {
        return renewed.isEmpty() ? NEVER : renewed.iterator().next().renewAt;
    }

    public void tick(long now) {
        while (now >= due()) {
            OwnLease lease = renewed.iterator().next();
            renewed.remove(lease);
            renewLater(lease, now);
            renew(lease, false, now);
            lease.atRenewal.accept(now);
        }
    }

    private void sendForATerm(CallBody ending, Call.Listener listener, long now) {
        Call call = Call.generated(ending, (result, then) -> {
            if (result.status() == Status.EXPIRED) { // It may not have run, and does no harm if it runs twice.
                sendForATerm(ending, listener, then);
            } else {
                listener.answered(result, then);
            }
        });
        call.outlastsClose = true;
        calls.add(call);
        calls.expireAt(call, now + TERM);
    }

    private void renewLater(OwnLease lease, long now) {
        lease.renewAt = now + RENEW_EVERY;
        renewed.add(lease);
    }

    /** A renewal that begins before the grant may overtake the request, so its failure shows nothing. */
    private void renew(OwnLease lease, boolean isRepeat, long now) {
        ClockReading began = readClocks(now);
        boolean wasGranted = lease.number != 0;
        if (wasGranted && lease.isRenewalUnanswered) { // It may be behind large calls.
            spareConnection.accept(Operations.of(lease.type, lease.object, "renew", lease.key), Duration.ofNanos(TERM));
        }
        lease.isRenewalUnanswered = true;
        Call.Listener listener = (result, then) -> {
            lease.isRenewalUnanswered &= result.status() == Status.NO_ANSWER;
            if (result.isOk()) {
                lease.renewedAt(began);
            } else if (wasGranted && result.showsEndOfLease()) {
                stopRenewing(lease);
            } else if (result.status() == Status.EXPIRED && !isRepeat && renewed.contains(lease)) {
                renew(lease, true, then); // An idle client's next renewal would have as old a stamp.
            }
        };
        calls.expireAt(call(lease, listener, "renew", lease.key), now + TERM);
    }
}
