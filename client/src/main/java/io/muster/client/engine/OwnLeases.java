package io.muster.client.engine;

import static io.muster.client.engine.Time.MILLIS;
import static io.muster.client.engine.Time.NEVER;

import io.muster.client.MusterException;
import io.muster.client.OutcomeUnknownException;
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
final class OwnLeases {
    static final long TERM = LeaseCalls.TERM_MILLIS * MILLIS;
    private static final long RENEW_EVERY = LeaseCalls.RENEW_EVERY_MILLIS * MILLIS;

    private final Calls calls;
    private final Environment environment;
    private final BiConsumer<CallBody, Duration> spareConnection;

    /** In the order of their next renewals. */
    private final Set<OwnLease> renewed = new LinkedHashSet<>(0);

    private final Map<Grant, OwnLease> granted = new HashMap<>(0);

    /** Those with long terms that no caller was given, until they are known to have ended. */
    private final Set<OwnLease> unreleased = new LinkedHashSet<>(0);

    private record Grant(String type, String object, long number) {}

    OwnLeases(Calls calls, Environment environment, BiConsumer<CallBody, Duration> spareConnection) {
        this.spareConnection = spareConnection;
        this.calls = calls;
        this.environment = environment;
    }

    ClockReading readClocks(long now) {
        return new ClockReading(now, environment.wallClockMillis());
    }

    /** For a request that is about to be sent. */
    OwnLease begin(String type, String object, long now) {
        ByteWriter key = new ByteWriter(LeaseCalls.KEY_BYTES);
        while (key.size() < LeaseCalls.KEY_BYTES) {
            key.i32(environment.nonce());
        }
        OwnLease lease = new OwnLease(type, object, key.toArray(), readClocks(now));
        renewLater(lease, now);
        return lease;
    }

    void granted(OwnLease lease, long number) {
        lease.number = number;
        granted.put(new Grant(lease.type, lease.object, number), lease);
    }

    void stopRenewing(OwnLease lease) {
        renewed.remove(lease);
        granted.remove(new Grant(lease.type, lease.object, lease.number));
    }

    /** Does nothing if this client is not renewing it. */
    void stopRenewing(String type, String object, long number) {
        OwnLease lease = granted.get(new Grant(type, object, number));
        if (lease != null) {
            stopRenewing(lease);
        }
    }

    void release(OwnLease lease, long now) {
        if (lease.hasLongTerm) {
            unreleased.add(lease);
            insistOnRelease(lease);
        } else {
            release(lease, Call.Listener.NOBODY, now);
        }
    }

    void release(OwnLease lease, Call.Listener listener, long now) {
        stopRenewing(lease);
        release(lease.type, lease.object, lease.key, listener, now);
    }

    void release(String type, String object, Object keyOrNumber, Call.Listener listener, long now) {
        Call release = Call.generated(Operations.of(type, object, "release", keyOrNumber), listener);
        release.outlastsClose = true;
        calls.add(release);
        calls.expireAt(release, now + TERM);
    }

    void releaseAll(long now) {
        List.copyOf(renewed).forEach(lease -> release(lease, now));
    }

    boolean hasUnreleased() {
        return !unreleased.isEmpty();
    }

    /** What the closer must be told, once nothing more will be sent. */
    @Nullable
    MusterException failure() {
        if (unreleased.isEmpty()) {
            return null;
        }
        List<String> leases = unreleased.stream()
                .map(lease -> lease.type + " " + lease.object + " " + lease.number)
                .toList();
        return new OutcomeUnknownException(
                Status.NO_ANSWER,
                "the client is closed, but may have failed to release these leases, whose callers had given up: "
                        + leases);
    }

    /** Calls the lease's object. */
    Call call(OwnLease lease, Call.Listener listener, String method, @Nullable Object... arguments) {
        Call call = Call.generated(Operations.of(lease.type, lease.object, method, arguments), listener);
        calls.add(call);
        return call;
    }

    long due() {
        return renewed.isEmpty() ? NEVER : renewed.iterator().next().renewAt;
    }

    void tick(long now) {
        while (now >= due()) {
            OwnLease lease = renewed.iterator().next();
            renewed.remove(lease);
            renewLater(lease, now);
            renew(lease, now);
            lease.atRenewal.accept(now);
        }
    }

    private void insistOnRelease(OwnLease lease) {
        Call.Listener listener = (result, now) -> {
            if (result.isOk() || showsEnd(result)) {
                unreleased.remove(lease);
            } else if (result.status() == Status.EXPIRED) {
                insistOnRelease(lease);
            }
        };
        call(lease, listener, "release", lease.key).outlastsClose = true;
    }

    private void renewLater(OwnLease lease, long now) {
        lease.renewAt = now + RENEW_EVERY;
        renewed.add(lease);
    }

    /** A renewal that begins before the grant may overtake the request, so its failure shows nothing. */
    private void renew(OwnLease lease, long now) {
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
            } else if (wasGranted && showsEnd(result)) {
                stopRenewing(lease);
            }
        };
        calls.expireAt(call(lease, listener, "renew", lease.key), now + TERM);
    }

    private static boolean showsEnd(Result result) {
        return result.status() == Status.LEASE_LOST || result.status() == Status.WRONG_TYPE || result.isNamespaceGone();
    }
}
