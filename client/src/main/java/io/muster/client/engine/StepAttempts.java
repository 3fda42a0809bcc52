package io.muster.client.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Records the items that were received under step keys and then released or lost, before the run records anything else. Each
 * spends one attempt of its key, whose next use has another identity and so can get another item.
 */
final class StepAttempts {
    private final byte[] name;
    private final Calls calls;
    /** By the hashes of their keys. */
    private final Map<Long, Integer> spent = new HashMap<>(0);

    // Both are in the order of their serials.
    private final Set<Debt> debts = new LinkedHashSet<>(0);
    private final Map<Request<?>, Waiter> waiters = new LinkedHashMap<>(0);

    private long lastSerial;

    private final class Debt {
        final long serial = ++lastSerial;
        final String key;
        final int attempt;
        final Identity identity;
        final UnconfirmedItem item;
        boolean isUnderWay;

        Debt(String key, UnconfirmedItem item) {
            this.key = key;
            this.item = item;
            attempt = spent.getOrDefault(TurnCalls.keyOfStep(key), 0);
            identity = identityOf(key);
        }
    }

    /** It waits for the debts up to this serial. */
    private record Waiter(long serial, LongConsumer goOn, Call.Listener onFailure) {}

    StepAttempts(byte[] name, Calls calls) {
        this.name = name;
        this.calls = calls;
    }

    Identity identityOf(String key) {
        int count = spent.isEmpty() ? 0 : spent.getOrDefault(TurnCalls.keyOfStep(key), 0);
        String step = count == 0 ? key : "$again/" + Long.toHexString(TurnCalls.keyOfStep(key)) + "/" + count;
        return new Identity.Keyed(name, step.getBytes(UTF_8));
    }

    void owe(String key, UnconfirmedItem item) {
        debts.add(new Debt(key, item));
    }

    /** Records all that are owed now. If one cannot be, it stays owed, and the listener hears why. */
    void settleFor(Request<?> request, LongConsumer goOn, Call.Listener onFailure, long now) {
        if (debts.isEmpty()) {
            goOn.accept(now);
            return;
        }
        waiters.put(request, new Waiter(lastSerial, goOn, onFailure));
        for (Debt debt : debts) {
            if (!debt.isUnderWay) {
                debt.isUnderWay = true;
                debt.item.whenFinal(then -> send(debt), now);
            }
        }
    }

    void stopWaiting(Request<?> request) {
        if (!waiters.isEmpty()) {
            waiters.remove(request);
        }
    }

    /** The debts of this moment, which a checkpoint may pass if they have no room. */
    long lastDebt() {
        return lastSerial;
    }

    boolean arePassable() {
        return debts.stream().allMatch(debt -> debt.item.isPassable());
    }

    /** The debts up to this one count as settled. */
    void pass(long lastDebt, long now) {
        countUpTo(lastDebt, spent);
        debts.removeIf(debt -> debt.serial <= lastDebt);
        wake(now);
    }

    /** As they would be after {@link #pass}. A key is written once for each attempt. */
    byte[] save(long lastDebt) {
        Map<Long, Integer> counts = new HashMap<>(spent);
        countUpTo(lastDebt, counts);
        ByteWriter out = new ByteWriter();
        if (!counts.isEmpty()) {
            out.i64(StepKeys.ATTEMPTS_FOLLOW);
        }
        counts.forEach((key, count) -> {
            for (int i = 0; i < count; i++) {
                out.i64(key);
            }
        });
        return out.toArray();
    }

    void load(ByteReader in, long now) {
        spent.clear();
        while (in.hasMore()) {
            spent.merge(in.i64(), 1, Integer::sum);
        }
        debts.clear();
        wake(now);
    }

    private void countUpTo(long lastDebt, Map<Long, Integer> counts) {
        for (Debt debt : debts) {
            if (debt.serial <= lastDebt) {
                counts.merge(TurnCalls.keyOfStep(debt.key), debt.attempt + 1, Math::max);
            }
        }
    }

    private void send(Debt debt) {
        calls.add(new Call(
                debt.identity, debt.item.record(), (result, now) -> answered(debt, debt.item.judge(result), now)));
    }

    private void answered(Debt debt, Result result, long now) {
        debt.isUnderWay = false;
        if (result.status().isRecorded() || result.status() == Status.CONFLICT) {
            if (debts.remove(debt) && debt.item.isSettledBy(result)) {
                spent.merge(TurnCalls.keyOfStep(debt.key), 1, Integer::sum);
            }
            wake(now);
        } else if (debts.contains(debt)) {
            List<Request<?>> behind = List.copyOf(waiters.keySet());
            behind.forEach(request -> failIfBehind(debt, request, result, now));
        }
    }

    private void failIfBehind(Debt debt, Request<?> request, Result result, long now) {
        Waiter waiter = waiters.get(request);
        if (waiter != null && waiter.serial >= debt.serial) {
            waiters.remove(request);
            waiter.onFailure.answered(result.inDoubt(), now); // Another run may have made the request.
        }
    }

    private void wake(long now) {
        while (!waiters.isEmpty()) {
            Map.Entry<Request<?>, Waiter> first = waiters.entrySet().iterator().next();
            Waiter waiter = first.getValue();
            if (!debts.isEmpty() && debts.iterator().next().serial <= waiter.serial) {
                return;
            }
            waiters.remove(first.getKey());
            waiter.goOn.accept(now);
        }
    }
}
