package io.muster.server.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.protocol.ValueWalk;
import io.muster.protocol.Values;
import io.muster.server.text.ValueText;
import io.netty.channel.Channel;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does for a Redis client what Muster's clients do for their callers: it renews a lease while that waits, and then confirms
 * the item or gives the grant its term. Once it stops renewing, the lease expires, so nothing depends on its releases.
 */
final class LeasedCall {
    private static final Logger LOG = LoggerFactory.getLogger(LeasedCall.class);
    private static final int MOST_SHORT_TERMS = 3;
    private static final int LONGEST_ITEM_IN_ERROR = 16 << 10;

    /** No lease has it, so a named confirm of it can only find a record. */
    private static final long NO_LEASE = 0;

    private final LeaseOrder order;
    private final RedisCaller caller;
    private final Channel channel;
    private final UnwrittenTakes unwritten;
    private final Answer answer;
    private final long waitLimitMillis;
    private final long beganAtNanos = System.nanoTime();

    /** Null while it has no lease. */
    private byte @Nullable [] key;

    private @Nullable Future<?> renewal;
    private @Nullable String whyWithdrawn;
    private boolean isConfirming;
    private int shortTerms;

    /** Hears the end of the call, once. */
    interface Answer {
        /** A delivery must be told once whether the client was sent the result. */
        void accept(Status status, ByteReader result, @Nullable Delivery delivery);
    }

    interface Delivery {
        void ended(boolean wasWritten);
    }

    LeasedCall(LeaseOrder order, long waitLimitMillis, RedisCaller caller, Channel channel, Answer answer) {
        this.order = order;
        this.waitLimitMillis = waitLimitMillis;
        this.caller = caller;
        this.channel = channel;
        this.answer = answer;
        unwritten = caller.port().takes();
    }

    void begin() {
        forgetLease();
        if (order.client() == null) {
            request();
        } else {
            confirmByName(NO_LEASE);
        }
    }

    /** The client may have gone. A confirm that is under way is finished first, since it may have removed an item. */
    void withdraw(String reason) {
        if (whyWithdrawn == null) {
            whyWithdrawn = reason;
            if (!isConfirming) {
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
                .i64(drawn.getMostSignificantBits())
                .i64(drawn.getLeastSignificantBits())
                .toArray();
        key = itsKey;
        renewLater(itsKey);
        call(order.request(itsKey, this::millisLeftToWait), this::onRequestAnswered);
    }

    private long millisLeftToWait() {
        return waitLimitMillis < 0 ? waitLimitMillis : Math.max(0, waitLimitMillis - millisSince(beganAtNanos));
    }

    private void renewLater(byte[] itsKey) {
        renewal = caller.after(LeaseCalls.RENEW_EVERY_MILLIS, () -> {
            renewLater(itsKey);
            if (unwritten.isLeaving()) {
                withdraw(UnwrittenTakes.LEAVING);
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
            end(status, result, null);
        } else if (status == Status.OK || status == Status.WAIT_LIMIT) {
            recordNoItem();
        } else if (status == Status.DELETED) {
            recordNoItem(LeaseCalls.DELETED);
        } else {
            end(status == Status.FULL || status == Status.TOO_LARGE ? Status.NO_ROOM : status, result, null);
        }
    }

    private void recordNoItem(Object... cause) {
        forgetLease();
        isConfirming = true;
        confirmByName(cause);
    }

    private void onGranted(ByteReader grant) {
        if (!order.confirms()) {
            giveTerm(grant);
        } else if (order.client() != null) {
            isConfirming = true;
            confirmByName(readNumber(grant));
        } else if (unwritten.tryAdd(channel)) {
            confirm(readNumber(grant), grant);
        } else {
            withdraw(UnwrittenTakes.LEAVING);
        }
    }

    private void giveTerm(ByteReader grant) {
        byte[] itsKey = Objects.requireNonNull(key);
        long sentAtNanos = System.nanoTime();
        SideCall.persist(
                caller, replyBytesOf(grant), order.call("renew", itsKey, order.termMillis()), (status, failure) -> {
                    if (whyWithdrawn != null) {
                        return;
                    }
                    if (status == Status.OK && millisSince(sentAtNanos) < order.termMillis()) {
                        answer.accept(status, grant, wasWritten -> {
                            if (!wasWritten) {
                                release(() -> {});
                            }
                        });
                        return;
                    }
                    release(() -> {});
                    if (status != Status.OK && !isLost(status)) {
                        end(status, failure, null);
                    } else if (++shortTerms < MOST_SHORT_TERMS) {
                        request();
                    } else {
                        fail(Status.LEASE_LOST, "the time to live is shorter than a call takes: give a longer one");
                    }
                });
    }

    private void confirm(long number, ByteReader item) {
        isConfirming = true;
        SideCall.persist(caller, replyBytesOf(item), order.call("confirm", number), (status, failure) -> {
            isConfirming = false;
            if (status == Status.OK) {
                deliver(item);
                return;
            }
            unwritten.remove(channel);
            if (status == Status.LEASE_LOST) {
                begin();
            } else if (status.outcome() == Status.Outcome.UNKNOWN
                    && ValueWalk.unpackedSize(item) <= LONGEST_ITEM_IN_ERROR) {
                fail(status, "this item may have left the queue: " + ValueText.format(Values.read(item)));
            } else {
                end(status, failure, null);
            }
        });
    }

    private void deliver(ByteReader item) {
        String reason = whyWithdrawn;
        if (reason != null) {
            putBack(item, () -> fail(Status.WITHDRAWN, reason));
            return;
        }
        end(Status.OK, item.duplicate(), wasWritten -> {
            if (wasWritten) {
                unwritten.remove(channel);
            } else {
                putBack(item, () -> {});
            }
        });
    }

    private void putBack(ByteReader item, Runnable then) {
        SideCall.persist(caller, item.remaining(), order.put(item), (status, _) -> {
            if (status != Status.OK) {
                LOG.warn("A Redis client left as its item was taken, and putting that back ended with {}", status);
            }
            unwritten.remove(channel);
            then.run();
        });
    }

    /** The answer is the call's record, which another connection may have made. */
    private void confirmByName(Object... number) {
        call(order.namedConfirm(number), (status, result) -> {
            isConfirming = false;
            boolean isEmpty = status == Status.OK && result.peek() == Values.NULL;
            if (status == Status.OK && !isEmpty && List.of(number).contains(readNumber(result))) {
                forgetLease();
            }
            release(() -> {});
            if (status == Status.LEASE_LOST) {
                request();
            } else if (isEmpty && !order.isPoll()) {
                fail(Status.WAIT_LIMIT, "the wait limit passed");
            } else {
                end(status, result, null);
            }
        });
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
        } else {
            SideCall.attempt(caller, order.call("release", key), (_, _) -> then.run());
        }
        forgetLease();
    }

    private void fail(Status status, String message) {
        end(status, new ByteReader(message.getBytes(UTF_8)), null);
    }

    private void end(Status status, ByteReader result, @Nullable Delivery delivery) {
        forgetLease();
        answer.accept(status, result, delivery);
    }

    private void forgetLease() {
        key = null;
        stopRenewing();
    }

    private void stopRenewing() {
        if (renewal != null) {
            renewal.cancel(false);
        }
    }

    /** Moves from the start of {@code [NUMBER, ITEM]} to the item. */
    private static long readNumber(ByteReader grant) {
        grant.u8();
        grant.count();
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
