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
 * @param most how many items it may get, or 0 if it asks for a single one or for permits
 * @param ttlMillis the caller's time to live, or 0 if the client renews the lease
 */
public record LeaseTerms(String type, String object, MethodEffect effect, long permits, long most, long ttlMillis) {
    /** Throws if the caller's arguments are wrong. */
    public static LeaseTerms of(EncodedOperation asked) {
        List<@Nullable Object> arguments = Operations.argumentsOf(asked.bytes());
        boolean isMany = asked.method.endsWith(LeaseCalls.MANY);
        boolean isForPermits = asked.effect == MethodEffect.ACQUIRE;
        int required = isForPermits || isMany ? 1 : 0;
        boolean takesTtl = isForPermits || asked.effect == MethodEffect.RECEIVE;
        if (arguments.size() < required || arguments.size() > required + (takesTtl ? 1 : 0)) {
            String usage = (isForPermits ? " PERMITS" : isMany ? " MOST" : "") + (takesTtl ? " [TTL_MILLIS]" : "");
            throw new DidNotHappenException(
                    Status.BAD_ARGUMENT, "'" + asked.method + "' takes" + (usage.isEmpty() ? " no arguments" : usage));
        }
        Object ttl = arguments.size() > required ? arguments.get(required) : null;
        return new LeaseTerms(
                asked.type,
                asked.object,
                asked.effect,
                isForPermits ? integer("PERMITS", arguments.get(0), Long.MAX_VALUE) : 0,
                isMany ? integer("MOST", arguments.get(0), LeaseCalls.MOST_ITEMS) : 0,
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

    /** A grant is a list of a number and an item, or else of a number, a list of items and MOST. */
    public List<Object> itemsOf(Object grant) {
        Object held = ((List<?>) grant).get(1);
        return most == 0 ? List.of(held) : List.copyOf((List<?>) held);
    }

    /** Whether a named take's record is one that these terms could have led to. */
    public boolean fits(List<?> record) {
        return record.subList(2, record.size()).equals(most == 0 ? List.of() : List.of(most));
    }

    /** What the caller of a poll gets if no item is free. */
    public @Nullable Object nothing() {
        return most == 0 ? null : List.of();
    }

    /** Whether the lease cannot have expired. */
    boolean isFresh(OwnLease lease, ClockReading now) {
        return lease.sure.millisUntil(now) < (ttlMillis > 0 ? ttlMillis : LeaseCalls.FRESH_MILLIS);
    }

    /** With a lease's number or what stands in its place, or with none to record that no item came. Its fingerprint leaves that out. */
    public CallBody namedConfirm(Object... number) {
        String method = effect == MethodEffect.POLL ? "confirm-poll" : "confirm-take";
        return Operations.of(type, object, method, number);
    }

    /** Whether the caller gets the lease. Otherwise the client confirms it, which is its own check. */
    public boolean isForCaller() {
        return effect == MethodEffect.ACQUIRE || effect == MethodEffect.RECEIVE;
    }
}
