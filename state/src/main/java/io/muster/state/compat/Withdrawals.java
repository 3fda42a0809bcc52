package io.muster.state.compat;

import io.muster.objects.core.LiveObject;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.compat.evidence.OldNumbers;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import io.muster.state.namespace.Waiter;
import io.muster.state.records.CallRecord;
import io.muster.state.records.Client;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * In old logs, ends waits that nobody wants any more: their client has said so, or their lease has lapsed. Only
 * an unnamed client's own word is final. Otherwise the call's record is vacated, and a later copy runs afresh, unless it
 * is of the attempt that was withdrawn or of one shortly before.
 */
public record Withdrawals(GroupNamespaces namespaces, ObjectChanges host) {
    /** The method of {@code $range} that the primary logs: GENERATION KEY NAME WAITERS. */
    public static final String LAPSE = "$lapse";

    private static final byte[] FINAL = Status.WITHDRAWN.result("its client took the call back");

    /** Short enough to lie in the record itself. */
    static final byte[] VACATED = Status.WITHDRAWN.result("");

    /** A frozen worker may thaw, and its take can only run again while its group remembers it. */
    private static final long LAPSED_CLIENT_KEPT_MILLIS = 60 * 60 * 1000;

    private static final int ATTEMPT_DIGITS = 4;
    private static final int DIGIT_BITS = 7;

    /** Another run's numbers begin at random, so they seldom fall so close. If they do, it asks again with the next. */
    private static final int ATTEMPTS_BOUND = 256;

    private static final long REPLACED_KEPT = 64;

    static final byte[] LAPSED = Status.LATER.result("the call's client had not been heard from");

    /** What a withdrawal leaves in its call's record. An attempt's lower 28 bits follow the status, as ASCII. */
    public static byte[] resultOf(CallView withdrawal) {
        if (!withdrawal.hasAttempt()) {
            return withdrawal.kind() == CallHeader.GENERATED ? FINAL : VACATED;
        }
        byte[] result = Arrays.copyOf(VACATED, 1 + ATTEMPT_DIGITS);
        for (int digit = 0; digit < ATTEMPT_DIGITS; digit++) {
            result[1 + digit] = (byte) (withdrawal.attempt() >> (DIGIT_BITS * digit) & Byte.MAX_VALUE);
        }
        return result;
    }

    /** Whether the record is of a withdrawal that lets this copy run afresh. */
    static boolean isVacatedFor(Client client, CallRecord record, CallView copy) {
        if (!record.isVacated()) {
            return false;
        }
        if (!copy.hasAttempt()) {
            return true;
        }
        long[] replaced = client.replacedWithdrawals;
        for (int at = 0; at < replaced.length; at += 2) {
            if (replaced[at] == record.sequence && binds((int) replaced[at + 1], copy)) {
                return false;
            }
        }
        return record.form == VACATED.length || !binds(attemptIn(record), copy);
    }

    /** The record is about to be replaced, and its withdrawal must still bind if the call is vacated again. */
    static void beforeReplacing(Client client, CallRecord record) {
        if (record.isVacated() && record.form > VACATED.length) {
            long[] replaced = client.replacedWithdrawals;
            client.replacedWithdrawals = LongStream.concat(
                            LongStream.of(record.sequence, attemptIn(record)), Arrays.stream(replaced))
                    .limit(2 * REPLACED_KEPT)
                    .toArray();
        }
    }

    private static int attemptIn(CallRecord record) {
        int withdrawn = 0;
        for (int digit = 0; digit < ATTEMPT_DIGITS; digit++) {
            withdrawn |= (byte) (record.value >> (Byte.SIZE * (1 + digit))) << (DIGIT_BITS * digit);
        }
        return withdrawn;
    }

    private static boolean binds(int withdrawn, CallView copy) {
        return Math.floorMod(withdrawn - copy.attempt(), 1 << (DIGIT_BITS * ATTEMPT_DIGITS)) < ATTEMPTS_BOUND;
    }

    public static boolean isLapse(CallView call) {
        return Slots.isRangeCall(call) && call.method().toString().equals(LAPSE);
    }

    /** A deployed type may be running its call just now, so that goes on waiting. */
    void withdraw(NamespaceState space, Waiter waiter, CallView withdrawal, Replies replies) {
        if (!(waiter.waits.object.live instanceof LiveObject.Deferring)) {
            end(space, waiter, resultOf(withdrawal), replies);
        }
    }

    public byte[] applyLapse(CallView call, Replies replies) {
        ByteReader in = call.arguments();
        try {
            if (Values.read(in) instanceof Long generation
                    && Values.read(in) instanceof Long key
                    && Values.read(in) instanceof byte[] name
                    && Values.read(in) instanceof long[] numbers) {
                lapse(generation, key, name, numbers, !host.rules().hasExactNumbers(), new AskingAgain(replies));
                return Values.result(true);
            }
            return Status.BAD_ARGUMENT.result("bad arguments for '" + LAPSE + "'");
        } catch (MalformedException e) {
            return Refusal.ofMalformed(LAPSE, e).result();
        }
    }

    /** Lapses this wait, and the others that its client has in the object. */
    void lapseWith(NamespaceState space, Waiter gone, Replies replies) {
        long[] numbers = gone.waits.waiters().stream()
                .filter(waiter -> waiter.client == gone.client)
                .mapToLong(waiter -> waiter.number)
                .toArray();
        lapse(space.generation, gone.waits.key, gone.waits.object.name, numbers, false, new AskingAgain(replies));
    }

    /** The last goes first, or its turn for a semaphore's permits could come as those before it leave. */
    private void lapse(long generation, long key, byte[] name, long[] named, boolean areOld, Replies replies) {
        if (namespaces.find(generation) == null || namespaces.refusal(generation) != null) {
            return;
        }
        NamespaceState space = namespaces.change(generation);
        StoredObject object = space.objects.find(key, name, 0, name.length);
        long[] numbers = areOld && object != null && object.waits != null
                ? new OldLapse(named, object.waits, namespaces.clocks.oldNumbers, OldNumbers.idOf(generation, key))
                        .translate(namespaces.clocks.now)
                : named;
        for (int i = numbers.length - 1; i >= 0 && object != null && object.waits != null; i--) {
            Waiter waiter = object.waits.find(numbers[i]);
            if (waiter != null && waiter.client != null && !mayYetRun(waiter)) {
                end(space, waiter, VACATED, replies);
                waiter.client.touchedAt = namespaces.clocks.now + LAPSED_CLIENT_KEPT_MILLIS;
                if (host.rules().keepsLapsedClients()) { // Nothing sets a stamp back.
                    waiter.client.stamp =
                            Math.max(waiter.client.stamp, namespaces.clocks.clusterTime + LAPSED_CLIENT_KEPT_MILLIS);
                }
            }
        }
    }

    /** Every call of a deployed type is parked until it is tried, and one that need not wait runs even if its client has gone. */
    private boolean mayYetRun(Waiter waiter) {
        return host.rules().lapsesOnlyKnownWaits()
                && waiter.waits.object.live instanceof LiveObject.Deferring deployed
                && !deployed.isKnownToWait(waiter.number);
    }

    private void end(NamespaceState space, Waiter waiter, byte[] result, Replies replies) {
        StoredObject object = waiter.waits.object;
        host.change(space, waiter.waits.key, object, replies, context -> {
            if (object.live.withdraw(waiter.number, context)) {
                context.wake(waiter.number, result);
            }
        });
    }

    /** A relay that still has a lapsed call sends it again once it hears from the client. */
    private record AskingAgain(Replies replies) implements Replies {
        @Override
        public void send(int origin, long tag, byte[] result) {
            replies.send(origin, tag, result == VACATED ? LAPSED : result);
        }

        @Override
        public void send(int origin, long tag, long value) {
            replies.send(origin, tag, value);
        }
    }
}
