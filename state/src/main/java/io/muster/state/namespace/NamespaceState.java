package io.muster.state.namespace;

import io.muster.protocol.CallView;
import io.muster.protocol.Limits;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.QuotaSteps;
import io.muster.state.core.Slots;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;
import io.muster.state.table.CopyOnWrite;
import io.muster.state.table.KeyTable;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** All that a group holds for one generation of a namespace. Nothing else points in, so a drop is one removal. */
public final class NamespaceState {
    private static final int OVERHEAD_BYTES = 1200;

    /** Without its records. A step's name is made of two. */
    private static final int MOST_BYTES_PER_CLIENT = 256 + 2 * Limits.MAX_NAME_BYTES;

    public final long generation;
    public final KeyTable<StoredObject> objects = new KeyTable<>();

    /** Each staged piece has a timer for as long as it exists. */
    public final PendingShapes shapes = new PendingShapes();

    public final WaitingRoom room = new WaitingRoom(shapes::add, shapes::remove);
    public final Clients clients;
    public boolean sealed;

    /** Whether it refuses growth and named clients' new records, as a full node does. */
    public boolean overQuota;

    /** How far over it is, as {@link QuotaSteps} counts. */
    public int quotaStep;

    /** Null until a round has begun. */
    public @Nullable RoundTimes roundTimes;

    // What Namespaces last counted and scheduled for it.
    long countedBytes;
    long countedObjects;
    long countedWaiters;
    long countedKeptTotals;
    public long scheduledAt = GroupClocks.NEVER;

    NamespaceState(long generation, GroupClocks clocks, CopyOnWrite snapshots) {
        this.generation = generation;
        clients = new Clients(generation, clocks, snapshots);
    }

    public @Nullable StoredObject objectOf(CallView call, long key) {
        return objects.find(key, call.bytes(), call.name().offset(), call.name().length());
    }

    public RoundTimes roundTimes() {
        if (roundTimes == null) {
            roundTimes = new RoundTimes(generation);
        }
        return roundTimes;
    }

    void setQuotaStep(int step) {
        quotaStep = step;
        overQuota = step >= QuotaSteps.OVER;
    }

    boolean isEmpty() {
        return !sealed && objects.size() == 0 && clients.table.size() == 0;
    }

    public long bytes() {
        long history = roundTimes == null ? 0 : roundTimes.bytes();
        return isEmpty()
                ? 0
                : OVERHEAD_BYTES + history + objects.bytes() + clients.bytes() + room.bytes() + shapes.bytes();
    }

    /** Its clients' records are only moved, but are counted here unless there are many for each. */
    public long bytesCopiedBySplit() {
        return OVERHEAD_BYTES + Math.min(clients.table.bytes(), (long) MOST_BYTES_PER_CLIENT * clients.table.size());
    }

    /** The group time of its next alarm or review. Time stands still in a sealed namespace. */
    public long dueAt() {
        return sealed ? GroupClocks.NEVER : Math.min(nextAlarmAt(), clients.nextReview());
    }

    public long nextAlarmAt() {
        Alarm alarm = room.earliest();
        return sealed || alarm == null ? GroupClocks.NEVER : alarm.time;
    }

    void splitOff(int firstSlot, NamespaceState upper) {
        long firstKey = Slots.firstKey(firstSlot);
        upper.sealed = sealed;
        objects.splitOff(firstKey, upper.objects);
        clients.splitOff(firstSlot, upper.clients);
        room.splitOff(firstKey, upper.room);
        if (roundTimes != null) {
            roundTimes.starts.splitOff(firstKey, upper.roundTimes().starts);
        }
        for (Waits waits : upper.room.byObject()) {
            waits.disperseAll();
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
