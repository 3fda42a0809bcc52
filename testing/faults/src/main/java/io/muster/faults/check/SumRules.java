package io.muster.faults.check;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.muster.simulation.check.Attempts;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.model.Vector;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A read of a {@code Shape.SUMS} must hold every merge that was answered before it was sent, and no more than those
 * sent before its answer. After a barrier the two are the same, so the total is checked exactly.
 */
final class SumRules {
    private final IdentityHashMap<Exchange, long[]> leastOfRead = new IdentityHashMap<>();
    private long[] least = {};
    private long[] most = {};
    private @Nullable String breach;

    private SumRules() {}

    static Optional<String> findWrongTotal(List<Exchange> exchanges) {
        return Attempts.asCalls(exchanges).stream()
                .collect(groupingBy(
                        call -> requireNonNull(call.request().arguments().getFirst())))
                .values()
                .stream()
                .flatMap(callsToKey -> new SumRules().replay(callsToKey).stream())
                .findFirst();
    }

    private Optional<String> replay(List<Exchange> calls) {
        Timeline.replay(calls, this::sent, this::answered);
        return Optional.ofNullable(breach);
    }

    private void sent(Exchange call) {
        if (call.request().isRead()) {
            leastOfRead.put(call, least.clone());
        } else {
            most = add(most, call);
        }
    }

    private void answered(Exchange call) {
        if (call.request().isRead()) {
            long[] atLeast = requireNonNull(leastOfRead.remove(call));
            if (call.isOk() && breach == null) {
                compare(call, atLeast);
            }
        } else if (call.isOk()) {
            least = add(least, call);
        }
    }

    private void compare(Exchange read, long[] atLeast) {
        long[] got = read.result().value() instanceof Vector total ? total.elements() : new long[0];
        for (int i = 0; i < Math.max(got.length, most.length); i++) {
            if (at(got, i) < at(atLeast, i) || at(got, i) > at(most, i)) {
                breach = "element %d is %d, not from %d to %d: %s"
                        .formatted(i, at(got, i), at(atLeast, i), at(most, i), read);
                return;
            }
        }
    }

    private static long[] add(long[] total, Exchange merge) {
        long[] added = ((Vector) requireNonNull(merge.request().arguments().get(1))).elements();
        long[] sum = total.length < added.length ? Arrays.copyOf(total, added.length) : total;
        for (int i = 0; i < added.length; i++) {
            sum[i] += added[i];
        }
        return sum;
    }

    private static long at(long[] vector, int index) {
        return index < vector.length ? vector[index] : 0;
    }
}
