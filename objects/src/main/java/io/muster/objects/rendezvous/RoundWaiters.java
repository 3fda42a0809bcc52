package io.muster.objects.rendezvous;

import io.muster.objects.core.Context;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.core.Waiters;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;

/** Parked calls, by the round that each waits for. */
final class RoundWaiters {
    /** A withdrawn call is looked for in every round. */
    private static final int MAX_ROUNDS = 1024;

    private static final int BYTES_PER_ROUND = 160;
    private static final int BYTES_PER_WAITER = 16;

    private final TreeMap<Long, Waiters> byRound = new TreeMap<>();
    private int size;

    int size() {
        return size;
    }

    long bytes() {
        return 64 + (long) BYTES_PER_ROUND * byRound.size() + (long) BYTES_PER_WAITER * size;
    }

    void requireRoomFor(long round) {
        if (byRound.size() >= MAX_ROUNDS && !byRound.containsKey(round)) {
            throw new Refusal(Status.TOO_LARGE, "calls can wait for " + MAX_ROUNDS + " different rounds at most");
        }
    }

    void add(long round, long waiter) {
        byRound.computeIfAbsent(round, absent -> new Waiters()).add(waiter);
        size++;
    }

    void remove(long waiter) {
        for (Iterator<Waiters> rounds = byRound.values().iterator(); rounds.hasNext(); ) {
            Waiters waiters = rounds.next();
            if (waiters.remove(waiter)) {
                size--;
                if (waiters.size() == 0) {
                    rounds.remove();
                }
                return;
            }
        }
    }

    List<Long> roundsBelow(long round) {
        return List.copyOf(byRound.headMap(round).keySet());
    }

    boolean hasOthersThan(long round) {
        return byRound.size() > (byRound.containsKey(round) ? 1 : 0);
    }

    /** Wakes a round's calls. If no other round has any, that is every call parked on the object, which is quicker. */
    void release(long round, byte[] result, Context context) {
        Waiters released = byRound.remove(round);
        size -= released == null ? 0 : released.size();
        if (byRound.isEmpty()) {
            context.wakeAll(result);
        } else if (released != null) {
            released.wakeEach(result, context);
        }
    }

    void releaseAll(byte[] result, Context context) {
        byRound.clear();
        size = 0;
        context.wakeAll(result);
    }

    RecordRuns save(RecordRuns records, int tag) {
        byRound.forEach((round, waiters) -> {
            long[] numbers = waiters.toArray();
            records.add(tag, numbers.length, (out, i) -> out.varint(round).varint(numbers[i]));
        });
        return records;
    }

    void restore(ByteReader record) {
        add(record.varint(), record.varint());
    }
}
