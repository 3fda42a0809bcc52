package io.muster.state.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.LiveObject;
import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.state.compat.Format4Semaphore;
import io.muster.state.compat.Withdrawals;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import io.muster.state.namespace.Waiter;
import io.muster.state.namespace.Waits;
import io.muster.state.records.Client;
import io.muster.state.records.Envelope;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A wait for a queue's item or a semaphore's permits would take them from live clients if its own had vanished, and an
 * unnamed client never comes back for them. So such a wait has a lease, which a copy of any of its client's waits renews.
 * A wait on a deployed type may take something too, and any call to its object could serve it.
 * Only the primary keeps count, in checks rather than time, so that its own pauses count against nobody.
 *
 * <p>A lease is long, so that a client which has only moved keeps its place. From the first sign that the client may have
 * gone, its wait is in doubt, and calls that could serve it are put off until it comes again or lapses.
 */
public final class WaitLeases {
    /** How often relays renew leases, and primaries check them. */
    public static final long RENEW_EVERY_MILLIS = 1000;

    /** The method of {@code $range} that ends lapsed waits. */
    public static final String LAPSE_METHOD = Withdrawals.LAPSE;

    /** Enough for a client to find that its node has died, and to get through another. */
    private static final int CHECKS_TO_LAPSE = 5;

    /** A whole renewal has been missed. */
    private static final int CHECKS_TO_DOUBT = 3;

    /** The longest that a call is put off, with its relay's pause before the next copy and the lag of the group's clock. */
    private static final long LONGEST_DELAY_MILLIS = (CHECKS_TO_LAPSE + 4) * RENEW_EVERY_MILLIS;

    private static final Set<String> SERVING_METHODS = Set.of("put", "release", "init");

    private static final Set<String> TAKING_METHODS = Set.of("take", "poll", "acquire", "reacquire");

    private static final int LAPSED_PER_CALL = 2048;
    private static final int CALLS_PER_CHECK = 1024;
    private static final String QUEUE = "queue";
    private static final String SEMAPHORE = "semaphore";
    private static final byte[] QUEUE_BYTES = QUEUE.getBytes(UTF_8);
    private static final byte[] SEMAPHORE_BYTES = SEMAPHORE.getBytes(UTF_8);

    private WaitLeases() {}

    /** 0 for a call that has no lease if it waits. Otherwise a hash of its client and namespace. */
    public static int holderOf(CallView call) {
        boolean leased = call.kind() == CallHeader.GENERATED && concern(call);
        return leased ? Long.hashCode(Client.keyOf(call) + call.namespace()) | 1 : 0;
    }

    /** Whether the call's object may have leased waits. */
    public static boolean concern(CallView call) {
        return isOnQueueOrSemaphore(call) || BuiltInMethods.isDeployed(call);
    }

    /** For a copy of a call that has a lease. */
    public static boolean mayTake(CallView copy) {
        return !copy.isWithdrawal()
                && (!isOnQueueOrSemaphore(copy)
                        || TAKING_METHODS.contains(copy.method().toString()));
    }

    private static boolean isOnQueueOrSemaphore(CallView call) {
        return call.type().is(QUEUE_BYTES) || call.type().is(SEMAPHORE_BYTES);
    }

    /** As {@code StateView.doubtWaits}. */
    static void doubt(GroupNamespaces namespaces, IntPredicate origins) {
        forEachLeased(namespaces, (_, waits) -> {
            for (Waiter waiter : waits.waiters()) {
                if (hasLease(waiter) && waiter.mayBeAwaitedAt(origins)) {
                    waiter.doubted = namespaces.mayDoubtWaits = true;
                }
            }
        });
    }

    /** As {@code StateView.lapsesBefore}. */
    static @Nullable List<List<?>> lapsesBefore(
            GroupNamespaces namespaces, KnownCalls known, Envelope envelope, long callsAhead) {
        CallView call = envelope.call();
        NamespaceState space = namespaces.find(call.namespace());
        StoredObject object = space == null ? null : space.objectOf(call, envelope.objectKey());
        if (space == null
                || object == null
                || object.waits == null
                || call.isWithdrawal()
                || !(object.live instanceof LiveObject.Deferring
                        || SERVING_METHODS.contains(call.method().toString()))) {
            return List.of();
        }
        // A copy of a wait serves nobody, and may be the very word that ends a doubt.
        if (known.waiterOf(space.clients.find(envelope), envelope) != null) {
            return List.of();
        }
        // A put serves one taker, and a release may serve any number.
        long places = call.type().is(QUEUE_BYTES) ? 1 + callsAhead : Long.MAX_VALUE;
        LongArrayList doubted = doubtedAmongFirst(places, object.waits, namespaces.clocks.now);
        // Clients that keep dying could otherwise hold the call up for ever.
        if (!doubted.isEmpty()
                && object.waits.checksInDoubt <= CHECKS_TO_LAPSE
                && !isUrgent(object.waits, namespaces.clocks.now)) {
            return null;
        }
        List<List<?>> calls = new ArrayList<>();
        addLapses(space, object.waits, doubted, calls);
        return calls;
    }

    /** A release that waited for missing clients could find its lease expired, so they lose their places instead. */
    private static boolean isUrgent(Waits waits, long now) {
        if (!(waits.object.live instanceof Format4Semaphore semaphore)
                || !semaphore.hasExpiryBy(now + LONGEST_DELAY_MILLIS)) {
            return false;
        }
        for (Waiter waiter : waits.waiters()) {
            if (waiter.doubted && !waiter.reportedMissing && waiter.checksSinceCopy < CHECKS_TO_DOUBT) {
                return false;
            }
        }
        return true;
    }

    /** A wait whose limit is about to pass fills no place. The group's clock is up to a second behind. */
    private static LongArrayList doubtedAmongFirst(long places, Waits waits, long now) {
        LongArrayList doubted = new LongArrayList();
        long left = places;
        for (Waiter waiter : waits.waiters()) {
            if (waiter.doubted) {
                doubted.add(waiter.number);
            } else if (waiter.time > now + 2 * RENEW_EVERY_MILLIS && --left == 0) {
                break;
            }
        }
        return doubted;
    }

    /** As {@code StateView.checkLeases}. */
    static List<List<?>> check(GroupNamespaces namespaces, boolean renewAll) {
        Set<Client> heard = new HashSet<>();
        Set<Client> present = new HashSet<>();
        forEachLeased(namespaces, (_, waits) -> {
            for (Waiter waiter : waits.waiters()) {
                if (renewAll || waiter.checksSinceCopy == 0) {
                    heard.add(waiter.client);
                }
                if (waiter.checksSinceCopy == 0 && !waiter.doubted) {
                    present.add(waiter.client);
                }
            }
        });
        List<List<?>> calls = new ArrayList<>();
        namespaces.mayDoubtWaits = false;
        forEachLeased(namespaces, (space, waits) -> {
            addLapses(space, waits, countCheck(waits, heard), calls);
            namespaces.mayDoubtWaits |= reviewDoubts(waits, present);
        });
        return calls;
    }

    /** From the last, for the reason that Withdrawals gives. */
    private static void addLapses(NamespaceState space, Waits waits, LongArrayList lapsed, List<List<?>> calls) {
        for (int to = lapsed.size(); to > 0 && calls.size() < CALLS_PER_CHECK; to -= LAPSED_PER_CALL) {
            long[] numbers =
                    lapsed.subList(Math.max(0, to - LAPSED_PER_CALL), to).toLongArray();
            calls.add(List.of(space.generation, waits.key, waits.object.name, numbers));
        }
    }

    /** Returns whether any is in doubt. */
    private static boolean reviewDoubts(Waits waits, Set<Client> present) {
        boolean any = false;
        for (Waiter waiter : waits.waiters()) {
            waiter.doubted =
                    (waiter.doubted || waiter.checksSinceCopy >= CHECKS_TO_DOUBT) && !present.contains(waiter.client);
            any |= waiter.doubted;
        }
        waits.checksInDoubt = any ? waits.checksInDoubt + 1 : 0;
        return any;
    }

    private static boolean hasLease(Waiter waiter) {
        return waiter.client != null && waiter.client.isGenerated();
    }

    /** Returns the numbers of the waiters whose leases have lapsed. */
    private static LongArrayList countCheck(Waits waits, Set<Client> heard) {
        LongArrayList lapsed = new LongArrayList();
        for (Waiter waiter : waits.waiters()) {
            if (!hasLease(waiter) || heard.contains(waiter.client)) {
                waiter.checksSinceCopy = 1;
            } else if (waiter.checksSinceCopy < CHECKS_TO_LAPSE) {
                waiter.checksSinceCopy++;
            } else {
                lapsed.add(waiter.number);
            }
        }
        return lapsed;
    }

    /** Relays go by a type's name, so they would renew nothing for one of 0.1.0's that hides a built-in type. */
    private static boolean mayHaveLeases(LiveObject object) {
        String type = object.type().name();
        return object instanceof LiveObject.Deferring
                ? BuiltInMethods.isDeployed(type)
                : type.equals(QUEUE) || type.equals(SEMAPHORE);
    }

    private static void forEachLeased(GroupNamespaces namespaces, BiConsumer<NamespaceState, Waits> action) {
        for (NamespaceState space : namespaces.all()) {
            for (Waits waits : space.room.byObject()) {
                if (!space.sealed && mayHaveLeases(waits.object.live)) {
                    action.accept(space, waits);
                }
            }
        }
    }
}
