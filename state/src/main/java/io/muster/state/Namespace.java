package io.muster.state;

import io.muster.protocol.CallView;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** All that a group holds for one generation of a namespace. Nothing else points in, so a drop is one removal. */
final class Namespace {
    private static final int OVERHEAD_BYTES = 1200;

    final long generation;
    final KeyTable<StoredObject> objects = new KeyTable<>();
    final WaitingRoom room = new WaitingRoom();
    final Clients clients;
    boolean sealed;

    /** Whether it refuses growth and named clients' new records, as a full node does. */
    boolean overQuota;

    /** Null until a round has ended. */
    @Nullable
    RoundTimes roundTimes;

    // What Namespaces last counted and scheduled for it.
    long countedBytes;
    long countedObjects;
    long countedWaiters;
    long scheduledAt = Clocks.NEVER;

    Namespace(long generation, Clocks clocks, Images images) {
        this.generation = generation;
        clients = new Clients(generation, clocks, images);
    }

    @Nullable
    StoredObject objectOf(CallView call, long key) {
        return objects.find(key, call.bytes(), call.name().offset(), call.name().length());
    }

    RoundTimes roundTimes() {
        if (roundTimes == null) {
            roundTimes = new RoundTimes(generation);
        }
        return roundTimes;
    }

    boolean isEmpty() {
        return !sealed && objects.size() == 0 && clients.table.size() == 0;
    }

    long bytes() {
        long history = roundTimes == null ? 0 : roundTimes.bytes();
        return isEmpty() ? 0 : OVERHEAD_BYTES + history + objects.bytes() + clients.bytes() + room.bytes();
    }

    /** The group time of its next alarm or review. Time stands still in a sealed namespace. */
    long dueAt() {
        Alarm alarm = room.earliest();
        return sealed ? Clocks.NEVER : Math.min(alarm == null ? Clocks.NEVER : alarm.time, clients.nextReview());
    }

    void splitOff(int firstSlot, Namespace upper) {
        long firstKey = Slots.firstKey(firstSlot);
        upper.sealed = sealed;
        objects.splitOff(firstKey, upper.objects);
        clients.splitOff(firstSlot, upper.clients);
        room.splitOff(firstKey, upper.room);
        for (Waits waits : upper.room.byObject()) {
            for (Waiter waiter : waits.waiters()) {
                Client client = waiter.client;
                if (client != null) {
                    client.waits--;
                    waiter.client = Objects.requireNonNull(upper.clients.find(client.kind(), client.name));
                    waiter.client.waits++;
                }
            }
        }
    }
}
