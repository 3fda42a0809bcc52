package io.muster.state.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.Waiter;
import io.muster.state.namespace.Waits;
import io.muster.state.records.Client;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * A wait for a queue's item or a semaphore's permits would take them from live clients if its own had vanished, and an
 * unnamed client never comes back for them. So such a wait has a lease, which a copy of any of its client's waits renews.
 * Only the primary keeps count, in checks rather than time, so that its own pauses count against nobody.
 */
public final class WaitLeases {
    /** How often relays renew leases, and primaries check them. */
    public static final long RENEW_EVERY_MILLIS = 1000;

    /** The method of {@code $range} that ends lapsed waits. */
    public static final String LAPSE_METHOD = Withdrawals.LAPSE;

    /** Enough for a client to find that its node has died, and to get through another. */
    private static final int CHECKS_TO_LAPSE = 5;

    private static final int LAPSED_PER_CALL = 2048;
    private static final int CALLS_PER_CHECK = 1024;
    private static final String QUEUE = "queue";
    private static final String SEMAPHORE = "semaphore";
    private static final byte[] QUEUE_BYTES = QUEUE.getBytes(UTF_8);
    private static final byte[] SEMAPHORE_BYTES = SEMAPHORE.getBytes(UTF_8);

    private WaitLeases() {}

    /** 0 for a call that has no lease if it waits. Otherwise a hash of its client and namespace. */
    public static int holderOf(CallView call) {
        boolean leased = call.kind() == CallHeader.GENERATED
                && (call.type().is(QUEUE_BYTES) || call.type().is(SEMAPHORE_BYTES));
        return leased ? Long.hashCode(Client.keyOf(call) + call.namespace()) | 1 : 0;
    }

    /** As {@code StateView.checkLeases}. */
    static List<List<?>> check(GroupNamespaces namespaces, boolean renewAll) {
        Set<Client> heard = new HashSet<>();
        forEachLeased(namespaces, (_, waits) -> {
            for (Waiter waiter : waits.waiters()) {
                if (renewAll || waiter.checksSinceCopy == 0) {
                    heard.add(waiter.client);
                }
            }
        });
        List<List<?>> calls = new ArrayList<>();
        forEachLeased(namespaces, (space, waits) -> {
            LongArrayList lapsed = countCheck(waits, heard);
            // From the last, for the reason that Withdrawals gives.
            for (int to = lapsed.size(); to > 0 && calls.size() < CALLS_PER_CHECK; to -= LAPSED_PER_CALL) {
                long[] numbers =
                        lapsed.subList(Math.max(0, to - LAPSED_PER_CALL), to).toLongArray();
                calls.add(List.of(space.generation, waits.key, waits.object.name, numbers));
            }
        });
        return calls;
    }

    /** Returns the numbers of the waiters whose leases have lapsed. */
    private static LongArrayList countCheck(Waits waits, Set<Client> heard) {
        LongArrayList lapsed = new LongArrayList();
        for (Waiter waiter : waits.waiters()) {
            if (waiter.client == null || !waiter.client.isGenerated() || heard.contains(waiter.client)) {
                waiter.checksSinceCopy = 1;
            } else if (waiter.checksSinceCopy < CHECKS_TO_LAPSE) {
                waiter.checksSinceCopy++;
            } else {
                lapsed.add(waiter.number);
            }
        }
        return lapsed;
    }

    private static void forEachLeased(GroupNamespaces namespaces, BiConsumer<NamespaceState, Waits> action) {
        for (NamespaceState space : namespaces.all()) {
            for (Waits waits : space.room.byObject()) {
                String type = waits.object.live.type().name();
                if (!space.sealed && (type.equals(QUEUE) || type.equals(SEMAPHORE))) {
                    action.accept(space, waits);
                }
            }
        }
    }
}
