package io.muster.objects.tasks;

import io.muster.objects.core.RecordRuns;
import io.muster.protocol.ByteReader;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The open tasks, and the leases under which workers hold them. A lease lasts as long as it has a task. */
final class TaskLeases {
    static final int ANNOUNCED = 44;
    static final int MAY_HAVE_KILLED = 48;

    private final Map<Integer, OpenTask> tasks = new LinkedHashMap<>();
    private final Map<Long, Lease> leases = new LinkedHashMap<>();
    private int liveLeases;
    private long bytes;

    Collection<OpenTask> tasks() {
        return tasks.values();
    }

    @Nullable
    OpenTask task(int index) {
        return tasks.get(index);
    }

    @Nullable
    Lease leaseOf(long worker) {
        return leases.get(worker);
    }

    int liveLeases() {
        return liveLeases;
    }

    OpenTask open(OpenTask task) {
        tasks.put(task.index, task);
        bytes += task.bytes();
        return task;
    }

    void close(OpenTask task) {
        tasks.remove(task.index);
        bytes -= task.bytes();
        takeFromLeases(task);
    }

    void takeFromLeases(OpenTask task) {
        for (Lease lease : task.leases) {
            lease.tasks.remove(task);
            if (lease.tasks.isEmpty()) {
                forget(lease);
            }
        }
        task.leases.clear();
    }

    void add(Lease lease) {
        leases.put(lease.worker, lease);
        liveLeases += lease.lapsed ? 0 : 1;
        bytes += lease.bytes();
    }

    void end(Lease lease) {
        lease.tasks.forEach(task -> task.leases.remove(lease));
        forget(lease);
    }

    void renew(Lease lease, long now) {
        liveLeases += lease.lapsed ? 1 : 0;
        lease.lapsed = false;
        lease.expiry = now + lease.millis;
    }

    void fail(OpenTask task, String holder, String error, long now) {
        bytes -= task.bytes();
        task.fail(holder, error, now);
        bytes += task.bytes();
    }

    /** Returns when the next lease expires. Only a worker's first task can be blamed, and those behind it are set free. */
    long expire(long now) {
        long next = Long.MAX_VALUE;
        for (Lease lease : leases.values()) {
            if (!lease.lapsed && lease.expiry <= now) {
                lease.lapsed = true;
                liveLeases--;
                List<OpenTask> behind = lease.tasks.subList(1, lease.tasks.size());
                for (OpenTask task : behind) {
                    task.leases.remove(lease);
                    task.mayHaveKilled |= lease.announced != Lease.ANY_TASK;
                }
                behind.clear();
            } else if (!lease.lapsed) {
                next = Math.min(next, lease.expiry);
            }
        }
        return next;
    }

    private void forget(Lease lease) {
        leases.remove(lease.worker);
        liveLeases -= lease.lapsed ? 0 : 1;
        bytes -= lease.bytes();
    }

    void shiftTimes(long millis) {
        tasks.values().forEach(task -> task.shiftTimes(millis));
        for (Lease lease : leases.values()) {
            lease.grantedAt += millis;
            lease.expiry += millis;
        }
    }

    void save(RecordRuns records, int taskTag, int leaseTag) {
        records.addNow(taskTag, tasks.values(), OpenTask::write).addNow(leaseTag, leases.values(), Lease::write);
        records.addNow(
                ANNOUNCED,
                leases.values().stream()
                        .filter(lease -> lease.announced != Lease.ANY_TASK)
                        .toList(),
                (lease, out) -> out.i64(lease.worker).signed(lease.announced));
        records.add(
                MAY_HAVE_KILLED,
                tasks.values().stream()
                        .filter(task -> task.mayHaveKilled)
                        .mapToLong(task -> task.index)
                        .toArray());
    }

    void restoreMayHaveKilled(ByteReader in) {
        Objects.requireNonNull(tasks.get(in.natural())).mayHaveKilled = true;
    }

    void restoreAnnounced(ByteReader in) {
        Objects.requireNonNull(leases.get(in.i64())).announced = (int) in.signed();
    }

    void restoreLease(ByteReader in) {
        add(Lease.read(in, index -> Objects.requireNonNull(tasks.get(index))));
    }

    long bytes() {
        return bytes;
    }
}
