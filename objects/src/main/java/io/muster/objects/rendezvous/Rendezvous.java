package io.muster.objects.rendezvous;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.core.Waiters;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An object at which calls wait for numbered rounds, and all that wait for a round get the same result. A subclass
 * counts the parties and says when a round ends: a latch has one round, a barrier one at a time, and an allreduce many.
 */
abstract sealed class Rendezvous implements LiveObject permits LiveLatch, LiveBarrier, LiveAllreduce {
    /** Two lists of this many of the longest names fit in a status. */
    static final int MAX_LISTED = 8_000;

    /** A withdrawn call is looked for in every round. */
    private static final int MAX_ROUNDS = 1024;

    private static final int BYTES_PER_ROUND = 160;
    private static final int BYTES_PER_WAITER = 16;

    private final TreeMap<Long, Waiters> byRound = new TreeMap<>();
    private int waiting;

    /** The result of a round that has ended, or null if it is to come. Throws {@link Refusal} if there will be none. */
    abstract byte @Nullable [] resultOf(long round);

    /** Reads ROUND as a call's only argument. */
    static long readRound(Arguments arguments) {
        long round = arguments.round();
        arguments.end();
        return round;
    }

    /** Reads the optional REASON of an abort, as the end of a message. */
    static String readReason(Arguments arguments) {
        String reason = arguments.hasMore() ? ": " + arguments.text("REASON") : "";
        arguments.end();
        return reason;
    }

    /** Refuses, as {@link #await} would, before a call has changed anything. */
    final void requireAwaitable(long round) {
        if (resultOf(round) == null && byRound.size() >= MAX_ROUNDS && !byRound.containsKey(round)) {
            throw new Refusal(Status.TOO_LARGE, "calls can wait for " + MAX_ROUNDS + " different rounds at most");
        }
    }

    /** Gives a call that is not an arrival the round's result, now or once there is one. */
    final void await(long round, Invocation call) {
        requireAwaitable(round);
        answerOrPark(round, resultOf(round) == null ? call.takeCallers(Long.MAX_VALUE) : 1, call);
    }

    /** The members of a combined call wait under consecutive numbers. */
    final void answerOrPark(long round, int members, Invocation call) {
        byte[] result = resultOf(round);
        if (result != null) {
            call.complete(result);
        } else {
            addWaiters(round, call.park(), members);
        }
    }

    final void addWaiters(long round, long first, int count) {
        byRound.computeIfAbsent(round, absent -> new Waiters()).add(first, count);
        waiting += count;
    }

    @Override
    public boolean withdraw(long waiter, Context context) {
        for (Iterator<Waiters> rounds = byRound.values().iterator(); rounds.hasNext(); ) {
            Waiters waiters = rounds.next();
            if (waiters.remove(waiter)) {
                waiting--;
                if (waiters.size() == 0) {
                    rounds.remove();
                }
                break;
            }
        }
        return true;
    }

    @Override
    public final boolean renumber(long waiter, long newNumber) {
        for (Waiters waiters : byRound.values()) {
            if (waiters.remove(waiter)) {
                waiters.add(newNumber);
                return true;
            }
        }
        return false;
    }

    final List<Long> awaitedBelow(long round) {
        return List.copyOf(byRound.headMap(round).keySet());
    }

    final boolean isAwaited(long round) {
        return byRound.containsKey(round);
    }

    final boolean isAnyAwaitedBut(long round) {
        return byRound.size() > (byRound.containsKey(round) ? 1 : 0);
    }

    /** Wakes a round's calls. If no other round has any, that is every call parked on the object, which is quicker. */
    final void release(long round, byte[] result, Context context) {
        Waiters released = byRound.remove(round);
        waiting -= released == null ? 0 : released.size();
        if (byRound.isEmpty()) {
            context.wakeAll(result);
        } else if (released != null) {
            released.wakeEach(result, context);
        }
    }

    /** Wakes every call that is parked on the object, and returns how many waited for a round. */
    final int abortWaiters(String message, Context context) {
        int woken = waiting;
        byRound.clear();
        waiting = 0;
        context.wakeAll(Status.ABORTED.result(message));
        return woken;
    }

    final long[] waitersOf(long round) {
        return byRound.getOrDefault(round, new Waiters()).toArray();
    }

    final RecordRuns saveWaiters(RecordRuns records, int tag) {
        for (long round : byRound.keySet()) {
            long[] numbers = waitersOf(round);
            records.add(tag, numbers.length, (out, i) -> out.varint(round).varint(numbers[i]));
        }
        return records;
    }

    final void restoreWaiter(ByteReader record) {
        addWaiters(record.varint(), record.varint(), 1);
    }

    final long waiterBytes() {
        return 64 + (long) BYTES_PER_ROUND * byRound.size() + (long) BYTES_PER_WAITER * waiting;
    }
}
