package io.muster.objects.core;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Limits;
import java.util.function.IntFunction;

/** One call of a method. The object ends it by exactly one of complete, park, or throwing {@code Refusal}. */
public interface Invocation extends Context {
    String method();

    /** The encoded arguments. The bytes must be copied if they are kept. */
    ByteReader arguments();

    /** In the directory, a random number that each primary draws anew, even after going back in time. Elsewhere 0. */
    default int era() {
        return 0;
    }

    /** Whether its caller is a named client, all of whose leases have this holder. Clients of 0.7.0 drew theirs. */
    default boolean isByHolder(long holder) {
        return false;
    }

    /** Whether it is a task's write. If that is a combined call, its members will not come again one by one. */
    default boolean isStaged() {
        return false;
    }

    /** Whether it is one of several that take effect together, so that no waiter may be shown what it leaves. */
    default boolean isPartial() {
        return false;
    }

    /** Answers with a result as {@link Values#result} makes it. Calls given the same array share it. */
    void complete(byte[] result);

    /** Answers with a long, without allocating. */
    void complete(long value);

    /**
     * Has this run of the method stand for up to so many callers, and returns for how many it does. The others have made the same
     * call, and would run next. The method must then do what it would for each in turn, and may neither refuse nor take room.
     * They get its result, or wait under the numbers after the one that {@link #park} returns.
     */
    default int takeCallers(long most) {
        return 1;
    }

    /** Answers the first of its callers with a long, and each of the others with a step more than the one before. */
    default void completeEach(long first, long step) {
        complete(first);
    }

    /** Answers each of its callers, from 0, with a result of at most twelve bytes. The function may be kept, and asked again. */
    default void completeEach(IntFunction<byte[]> resultOfCaller) {
        complete(resultOfCaller.apply(0));
    }

    /** Answers a request that has been granted a lease. Only the lease's number is recorded. */
    default void completeWithGrant(long number, byte[] result) {
        complete(result);
    }

    /**
     * Comes before an item of this length is lent out, and throws {@code Refusal} to put the call off. Lending is how a full
     * queue drains, so it is never refused for good, nor put off for long if the object has no other loan.
     */
    default void reserveLoan(long length, boolean isOnlyLoan) {}

    /**
     * Leaves the call waiting, and returns the number by which to wake it. Numbers rise in arrival order. A method that
     * frees room may be refused here, so it must have changed nothing yet.
     */
    long park();

    /**
     * Takes room for the bytes that the call is about to add, or throws {@code Refusal}. So it must come before any
     * change and any large allocation. The amount must be the same on every replica, and is free if it is not positive.
     */
    default void reserve(long bytes) {
        reserveFootprint(rules().footprint(bytes));
    }

    /** The same for several values, given the sum of {@link LogRules#footprint} for each. */
    default void reserveFootprint(long bytes) {}

    /**
     * Takes room for a result that may be longer than the call, and returns it, or throws {@code Refusal}. So it must
     * come before any change. A method that only reads need not ask, since it can be refused afterwards.
     */
    default byte[] reserveResult(byte[] result) {
        return result;
    }

    /** The same for a result that is yet to be made. */
    default void reserveResult(long length) {}

    /** Charges for what the call has added, if that could not be known in time to {@link #reserve} it. Later calls wait for it. */
    default void chargeUnforeseen(long bytes) {}

    /** Throws {@code Refusal} unless so much more is free, which the call needs only for a while. */
    default void requireFree(long bytes) {}

    /**
     * For a value that is far larger than the calls that make it, which could otherwise be one that no node of this size
     * can send. Throws {@code Refusal} unless the copies that reading it takes would fit.
     */
    default void requireRoomToSend(long resultBytes) {
        requireFree(resultBytes > Limits.MODEST_PAYLOAD_BYTES ? 2 * resultBytes : 0);
    }

    /** Reports what a merge has added. Log entries of version 1 put off their calls by this, and must do so again. */
    default void grew(long bytes) {}
}
