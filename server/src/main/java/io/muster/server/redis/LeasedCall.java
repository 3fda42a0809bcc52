package io.muster.server.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.protocol.ValueWalk;
import io.muster.protocol.Values;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Does for a Redis client what Muster's clients do for their callers: it renews a lease while that waits, and then confirms
 * the item or gives the grant its term. An item leaves its queue only for a numbered call's record.
 */
final class LeasedCall {
    private static final int MOST_SHORT_TERMS = 3;

    /** How long a call that is withdrawn still waits to hear of its record. */
    private static final long PATIENCE_WITH_SEARCH_MILLIS = 1500;

    /** No lease has it, so a named confirm of it can only find a record. */
    private static final long NO_LEASE = 0;

    private final LeaseOrder order;
    private final RedisCaller caller;
    private final int replyVersion;
    private final Answer answer;
    private final long waitLimitMillis;
    private final long beganAtNanos = System.nanoTime();

    /** Null while it has no lease. */
    private byte @Nullable [] key;

    private @Nullable Long lastGrant;
    private @Nullable Future<?> renewal;
    private @Nullable String whyWithdrawn;
    private boolean isSearching;
    private boolean isFinishing;

    /** Whether its lease may outlast the renewals. Any other soon expires, should its release be lost. */
    private boolean mayHaveTerm;

    private int shortTerms;

    /** Hears the end of the call, once. */
    interface Answer {
        /** If the result is a lease, {@code giveBack} must be run unless the client is sent it. */
        void accept(Status status, ByteReader result, @Nullable Runnable giveBack);
    }

    LeasedCall(LeaseOrder order, long waitLimitMillis, RedisCaller caller, int replyVersion, Answer answer) {
        this.order = order;
        this.waitLimitMillis = waitLimitMillis;
        this.caller = caller;
        this.replyVersion = replyVersion;
        this.answer = answer;
    }

    void begin() {
        forgetLease();
        if (order.client() == null) {
            request();
        } else {
            isSearching = true;
            confirmByName(this::request, NO_LEASE);
        }
    }

    /** The client may have gone. A confirm that is under way is finished first, since it may have removed an item. */
    void withdraw(String reason) {
        if (whyWithdrawn == null) {
            whyWithdrawn = reason;
            if (isSearching) {
                var _ = caller.after(PATIENCE_WITH_SEARCH_MILLIS, () -> {
                    if (isSearching) {
                        endWithdrawn(reason);
                    }
                });
            } else if (!isFinishing) {
                endWithdrawn(reason);
            }
        }
    }

    private void request() {
        if (whyWithdrawn != null) {
            endWithdrawn(whyWithdrawn);
            return;
        }
        UUID drawn = UUID.randomUUID();
        byte[] itsKey = new ByteWriter()
                .i64(order.client() == null ? drawn.getMostSignificantBits() : order.holder())
                .i64(drawn.getLeastSignificantBits())
                .toArray();
        key = itsKey;
        renewLater(itsKey);
        call(order.request(itsKey, lastGrant, this::millisLeftToWait), this::onRequestAnswered);
    }

    private long millisLeftToWait() {
        return waitLimitMillis < 0 ? waitLimitMillis : Math.max(0, waitLimitMillis - millisSince(beganAtNanos));
    }

    private void renewLater(byte[] itsKey) {
        renewal = caller.after(LeaseCalls.RENEW_EVERY_MILLIS, () -> {
            renewLater(itsKey);
            if (caller.port().departure().isLeaving()) {
                withdraw(Departure.LEAVING);
                return;
            }
            SideCall.attempt(caller, order.call("renew", itsKey), (_, _) -> {});
            if (order.client() != null) {
                lookForTwinsRecord(itsKey);
            }
        });
    }

    /** Another connection may have taken an item under the same number. Ending the wait makes this call begin again, and find that. */
    private void lookForTwinsRecord(byte[] itsKey) {
        SideCall.attempt(caller, order.namedConfirm(NO_LEASE), (status, _) -> {
            if (status.isRecorded() || status == Status.CONFLICT) {
                SideCall.attempt(caller, order.call("release", itsKey), (_, _) -> {});
            }
        });
    }

    private void onRequestAnswered(Status status, ByteReader result) {
        stopRenewing();
        if (status == Status.OK && result.peek() != Values.NULL) {
            onGranted(result);
        } else if (isLost(status)) {
            begin();
        } else if (order.client() == null) {
            end(status, result);
        } else if (status == Status.OK || status == Status.WAIT_LIMIT) {
            finish(() -> removeOldest(() -> finish(this::request)), LeaseCalls.noneFor(order.holder()));
        } else if (status == Status.DELETED) {
            finish(this::request, LeaseCalls.DELETED);
        } else {
            end(status == Status.FULL || status == Status.TOO_LARGE ? Status.NO_ROOM : status, result);
        }
    }

    /** Makes the call's record without a lease. */
    private void finish(Runnable ifRefused, Object... arguments) {
        forgetLease();
        isFinishing = true;
        confirmByName(ifRefused, arguments);
    }

    /** The queue refuses a confirm that would pass over an item which another try holds. This one gets that item. */
    private void removeOldest(Runnable ifNone) {
        if (whyWithdrawn == null) {
            finish(ifNone, LeaseCalls.oldestFor(order.holder(), 0));
        } else {
            endWithdrawn(whyWithdrawn);
        }
    }

    private void onGranted(ByteReader grant) {
        lastGrant = readNumber(grant.duplicate());
        if (!order.confirms()) {
            giveTerm(grant);
            return;
        }
        long number = readNumber(grant);
        isFinishing = true;
        if (ResultWriter.fits(grant, replyVersion)) {
            confirmByName(() -> removeOldest(this::request), number);
        } else {
            release(() -> fail(
                    Status.TOO_LARGE, "the item stays in its queue, since its reply is " + ResultWriter.OVER_LIMIT));
        }
    }

    private void giveTerm(ByteReader grant) {
        byte[] itsKey = Objects.requireNonNull(key);
        long sentAtNanos = System.nanoTime();
        mayHaveTerm = true;
        SideCall.persist(
                caller, replyBytesOf(grant), order.call("renew", itsKey, order.termMillis()), (status, failure) -> {
                    if (whyWithdrawn != null) {
                        return;
                    }
                    if (status == Status.OK && millisSince(sentAtNanos) < order.termMillis()) {
                        answer.accept(status, grant, () -> release(() -> {}));
                        return;
                    }
                    release(() -> {});
                    if (status != Status.OK && !isLost(status)) {
                        end(status, failure);
                    } else if (++shortTerms < MOST_SHORT_TERMS) {
                        request();
                    } else {
                        fail(Status.LEASE_LOST, "the time to live is shorter than a call takes: give a longer one");
                    }
                });
    }

    /** The answer is the call's record, which another connection may have made. */
    private void confirmByName(Runnable ifRefused, Object... number) {
        call(order.namedConfirm(number), (status, result) -> {
            isSearching = isFinishing = false;
            boolean isEmpty = status == Status.OK && result.peek() == Values.NULL;
            boolean isOfOtherCall = status == Status.OK && !isEmpty && !isNumberAndItem(result.duplicate());
            if (status == Status.OK && !isEmpty && List.of(number).contains(readNumber(result))) {
                forgetLease();
            }
            release(() -> {});
            if (status == Status.LEASE_LOST) {
                ifRefused.run();
            } else if (isOfOtherCall) {
                fail(Status.CONFLICT, "this CLIENT and SEQ were already a different call");
            } else if (isEmpty && !order.isPoll()) {
                fail(Status.WAIT_LIMIT, "the wait limit passed");
            } else {
                end(status, result);
            }
        });
    }

    private static boolean isNumberAndItem(ByteReader record) {
        return record.u8() == Values.LIST && record.varint() == 2;
    }

    private void call(SideCall.Content content, BiConsumer<Status, ByteReader> then) {
        caller.call(out -> content.write(caller, out), ResultWriter::mostBytesFor, then);
    }

    private void endWithdrawn(String reason) {
        caller.close();
        release(() -> fail(Status.WITHDRAWN, reason));
    }

    private void release(Runnable then) {
        if (key == null) {
            var _ = caller.after(0, then);
        } else if (mayHaveTerm) {
            SideCall.insist(caller, order.call("release", key), then);
        } else {
            SideCall.attempt(caller, order.call("release", key), (_, _) -> then.run());
        }
        forgetLease();
    }

    private void fail(Status status, String message) {
        end(status, new ByteReader(message.getBytes(UTF_8)));
    }

    private void end(Status status, ByteReader result) {
        forgetLease();
        answer.accept(status, result, null);
    }

    private void forgetLease() {
        key = null;
        mayHaveTerm = false;
        stopRenewing();
    }

    private void stopRenewing() {
        if (renewal != null) {
            renewal.cancel(false);
        }
    }

    /** Moves from the start of {@code [NUMBER, ITEM]} to the item. A grant of permits is only its number. */
    private static long readNumber(ByteReader grant) {
        if (grant.peek() == Values.LIST) {
            grant.u8();
            grant.count();
        }
        return (Long) Objects.requireNonNull(Values.read(grant));
    }

    private static int replyBytesOf(ByteReader result) {
        return ResultWriter.mostBytesFor(ValueWalk.unpackedSize(result));
    }

    private static boolean isLost(Status status) {
        return status == Status.LEASE_LOST || status == Status.EXPIRED;
    }

    private static long millisSince(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
    }
}
