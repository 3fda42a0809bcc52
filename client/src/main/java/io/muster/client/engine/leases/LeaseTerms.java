package io.muster.client.engine.leases;

import io.muster.client.DidNotHappenException;
import io.muster.client.engine.calls.CallBody;
import io.muster.client.engine.calls.EncodedOperation;
import io.muster.client.engine.calls.MethodEffect;
import io.muster.client.engine.calls.Operations;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a caller's {@code take}, {@code poll}, {@code receive} or {@code acquire} asks of its object.
 *
 * @param ttlMillis the caller's time to live, or 0 if the client renews the lease
 */
public record LeaseTerms(String type, String object, MethodEffect effect, long permits, long ttlMillis) {
    /** Throws if the caller's arguments are wrong. */
    public static LeaseTerms of(EncodedOperation asked) {
        List<@Nullable Object> arguments = Operations.argumentsOf(asked.bytes());
        int required = asked.effect == MethodEffect.ACQUIRE ? 1 : 0;
        boolean takesTtl = asked.effect == MethodEffect.ACQUIRE || asked.effect == MethodEffect.RECEIVE;
        if (arguments.size() < required || arguments.size() > required + (takesTtl ? 1 : 0)) {
            String usage = required > 0 ? "PERMITS [TTL_MILLIS]" : takesTtl ? "[TTL_MILLIS]" : "no arguments";
            throw new DidNotHappenException(Status.BAD_ARGUMENT, "'" + asked.method + "' takes " + usage);
        }
        Object ttl = arguments.size() > required ? arguments.get(required) : null;
        return new LeaseTerms(
                asked.type,
                asked.object,
                asked.effect,
                required == 0 ? 0 : integer("PERMITS", arguments.get(0), Long.MAX_VALUE),
                ttl == null ? 0 : integer("TTL_MILLIS", ttl, LeaseCalls.MAX_TERM_MILLIS));
    }

    private static long integer(String name, @Nullable Object argument, long most) {
        if (argument instanceof Long number && number >= 1 && number <= most) {
            return number;
        }
        throw new DidNotHappenException(
                Status.BAD_ARGUMENT, name + " must be an integer from 1 to " + most + ", not " + argument);
    }

    public static boolean isTerm(@Nullable Object argument) {
        return argument instanceof Long millis && millis >= 1 && millis <= LeaseCalls.MAX_TERM_MILLIS;
    }

    /** Whether the lease cannot have expired. */
    boolean isFresh(OwnLease lease, ClockReading now) {
        return lease.sure.millisUntil(now) < (ttlMillis > 0 ? ttlMillis : LeaseCalls.FRESH_MILLIS);
    }

    /** With a lease's number, or with none to record that no item came. Its fingerprint leaves that out. */
    public CallBody namedConfirm(Object... number) {
        String method = effect == MethodEffect.POLL ? "confirm-poll" : "confirm-take";
        return Operations.of(type, object, method, number);
    }

    /** Whether the caller gets the lease. Otherwise the client confirms it, which is its own check. */
    public boolean isForCaller() {
        return effect == MethodEffect.ACQUIRE || effect == MethodEffect.RECEIVE;
    }
}
