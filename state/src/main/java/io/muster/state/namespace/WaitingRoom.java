package io.muster.state.namespace;

import io.muster.state.core.GroupClocks;
import io.muster.state.core.Slots;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One namespace's waiters and timers, by object and by time. */
public final class WaitingRoom {
    private static final int BYTES_PER_WAITER = 128;
    private static final int BYTES_PER_OBJECT = 320;

    private final Consumer<StoredObject> onListed;
    private final Consumer<StoredObject> onUnlisted;
    private final Set<Waits> byObject = new LinkedHashSet<>();
    private final TreeSet<Alarm> alarms = new TreeSet<>(Alarm.ORDER);

    /** Each has a timer for as long as it exists. */
    private final Set<Intent> intents = new LinkedHashSet<>();

    private final IntSet lockedSlots = new IntOpenHashSet(0);

    private long waiterCount;

    /** They hear when an object begins and ceases to have waiters or a timer. */
    WaitingRoom(Consumer<StoredObject> onListed, Consumer<StoredObject> onUnlisted) {
        this.onListed = onListed;
        this.onUnlisted = onUnlisted;
    }

    public Collection<Intent> intents() {
        return intents;
    }

    public boolean isLocked(int slot) {
        return !lockedSlots.isEmpty() && lockedSlots.contains(slot);
    }

    long waiterCount() {
        return waiterCount;
    }

    long bytes() {
        return waiterCount * BYTES_PER_WAITER + (long) byObject.size() * BYTES_PER_OBJECT;
    }

    public Collection<Waits> byObject() {
        return byObject;
    }

    public @Nullable Alarm earliest() {
        return alarms.isEmpty() ? null : alarms.first();
    }

    public Waits open(long key, StoredObject object) {
        if (object.waits == null) {
            object.waits = new Waits(key, object, this);
            list(object.waits);
        }
        return object.waits;
    }

    /** Adds a waiter, or the timer of an object that has none. */
    public void add(Alarm alarm) {
        if (alarm instanceof Waiter waiter) {
            waiter.waits.add(waiter);
            waiterCount += waiter.size();
        } else {
            alarm.waits.timer = alarm;
        }
        schedule(alarm);
    }

    void schedule(Alarm alarm) {
        if (alarm.time != GroupClocks.NEVER) {
            alarms.add(alarm);
        }
    }

    public void remove(Alarm alarm) {
        Waits waits = alarm.waits;
        if (alarm instanceof Waiter waiter) {
            waits.remove(waiter);
            waiterCount--;
        } else {
            waits.timer = null;
        }
        silence(alarm);
        closeIfEmpty(waits);
    }

    /** Removes and returns an object's waiters, which may stand for crowds, and leaves their limits to be silenced. */
    public List<Waiter> removeWaiters(Waits waits) {
        waiterCount -= waits.waiterCount();
        List<Waiter> waiters = waits.removeAll();
        closeIfEmpty(waits);
        return waiters;
    }

    /** Takes away an alarm's time, so that a waiter stays without a limit. */
    public void silence(Alarm alarm) {
        if (alarm.time != GroupClocks.NEVER) {
            alarms.remove(alarm);
            alarm.time = GroupClocks.NEVER;
        }
    }

    /** Never sets it back, since the copy that asks may be a late one. */
    public void extendLimit(Waiter waiter, long time) {
        if (time > waiter.time) {
            setLimit(waiter, time);
        }
    }

    public void setLimit(Waiter waiter, long time) {
        silence(waiter);
        waiter.time = time;
        schedule(waiter);
    }

    /** Moves the waits of the keys from {@code firstKey} on to an empty room. */
    void splitOff(long firstKey, WaitingRoom upper) {
        for (Waits waits : List.copyOf(byObject)) {
            if (waits.key >= firstKey) {
                unlist(waits);
                upper.list(waits);
                upper.waiterCount += waits.waiterCount();
            }
        }
        waiterCount -= upper.waiterCount;
        alarms.stream().filter(alarm -> alarm.waits.key >= firstKey).forEach(upper.alarms::add);
        upper.alarms.forEach(alarms::remove);
    }

    private void closeIfEmpty(Waits waits) {
        if (waits.waiterCount() == 0 && waits.timer == null) {
            unlist(waits);
            waits.object.waits = null;
        }
    }

    private void list(Waits waits) {
        byObject.add(waits);
        waits.room = this;
        onListed.accept(waits.object);
        if (waits.object.live instanceof Intent intent && intents.add(intent) && intent.locks) {
            lockedSlots.add(Slots.ofKey(waits.key));
        }
    }

    private void unlist(Waits waits) {
        byObject.remove(waits);
        onUnlisted.accept(waits.object);
        if (waits.object.live instanceof Intent intent && intents.remove(intent) && intent.locks) {
            lockedSlots.remove(Slots.ofKey(waits.key));
        }
    }
}
