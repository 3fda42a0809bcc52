package io.muster.state.compat;

import io.muster.objects.core.RecordRuns;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.PackedLongs;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The open tasks of a {@link Format2Tasks}, and the leases under which workers hold them. Nothing here may change. */
final class Format2Leases {
    static final long NEVER = Long.MAX_VALUE;
    static final long NO_PLAN = -1;

    /** A duplicate may itself land on a slow or dead worker, so a task can have two. */
    private static final int MAX_HOLDERS = 3;

    private static final int BYTES_PER_TASK = 240;
    private static final int BYTES_PER_LEASE = 200;

    /** One attempt at one task. */
    private record Lease(long number, int task, String holder, long grantedAt, long expiry) {}

    /**
     * A task as it stands.
     *
     * @param latest its latest attempt, which may have lapsed
     * @param plan a hash of what its committed attempts write, or {@link #NO_PLAN}
     * @param writing whether its one lease is that of a committed attempt
     */
    private record Task(Lease latest, long leaseMillis, long attempts, long plan, boolean writing, long[] leases) {
        int index() {
            return latest.task;
        }

        Task heldBy(long[] others) {
            return new Task(latest, leaseMillis, attempts, plan, writing && others.length > 0, others);
        }
    }

    /** In the order of their numbers, in which they are first handed out. */
    private final Map<Integer, Task> tasks = new LinkedHashMap<>();

    private final Map<Long, Lease> leases = new HashMap<>();
    private final TreeSet<Lease> byExpiry = new TreeSet<>(
            (a, b) -> a.expiry != b.expiry ? Long.compare(a.expiry, b.expiry) : Long.compare(a.number, b.number));
    private final TreeSet<Integer> unheld = new TreeSet<>();

    /** The latest attempts at the tasks that could take another holder, oldest first. */
    private final TreeSet<Lease> duplicable = new TreeSet<>((a, b) ->
            a.grantedAt != b.grantedAt ? Long.compare(a.grantedAt, b.grantedAt) : Integer.compare(a.task, b.task));

    private long holderBytes;

    static long bytesPerGrant(String holder) {
        return BYTES_PER_TASK + BYTES_PER_LEASE + 4L * holder.length();
    }

    int size() {
        return tasks.size();
    }

    boolean isOpen(int index) {
        return tasks.containsKey(index);
    }

    /** A task that nobody holds, or -1. */
    int firstUnheld() {
        return unheld.isEmpty() ? -1 : unheld.first();
    }

    int unheldCount() {
        return unheld.size();
    }

    /** Up to {@code limit} tasks that could take another holder and have had no new one since {@code time}. */
    List<Integer> runningSince(long time, int limit) {
        return duplicable.stream()
                .takeWhile(lease -> lease.grantedAt <= time)
                .limit(limit)
                .map(Lease::task)
                .toList();
    }

    long oldestDuplicableGrant() {
        return duplicable.isEmpty() ? NEVER : duplicable.first().grantedAt;
    }

    /** The length of the lease of that grant, if there is one. */
    long oldestDuplicableLeaseMillis() {
        return task(duplicable.first().task).leaseMillis;
    }

    long firstExpiry() {
        return byExpiry.isEmpty() ? NEVER : byExpiry.first().expiry;
    }

    long planOf(int index) {
        return task(index).plan;
    }

    boolean isWriting(int index) {
        return task(index).writing;
    }

    /** The task that a lease holds, or -1 if it has ended. */
    int taskOf(long number) {
        Lease lease = leases.get(number);
        return lease == null ? -1 : lease.task;
    }

    long grantedAt(long number) {
        return lease(number).grantedAt;
    }

    void grant(int index, long number, String holder, long leaseMillis, long now) {
        Lease lease = new Lease(number, index, holder, now, now + leaseMillis);
        hold(lease);
        Task old = tasks.get(index);
        long[] held = old == null ? new long[1] : Arrays.copyOf(old.leases, old.leases.length + 1);
        held[held.length - 1] = number;
        put(new Task(
                lease, leaseMillis, old == null ? 1 : old.attempts + 1, old == null ? NO_PLAN : old.plan, false, held));
    }

    /** Makes this attempt the task's only one, under a fresh lease even if its own had lapsed. */
    void commit(int index, long number, long plan, long now) {
        Task task = task(index);
        Lease own = leases.getOrDefault(number, task.latest.number == number ? task.latest : null);
        endLeasesOf(task);
        Lease lease = own == null
                ? new Lease(number, index, "", now, now + task.leaseMillis)
                : new Lease(number, index, own.holder, own.grantedAt, now + task.leaseMillis);
        hold(lease);
        put(new Task(lease, task.leaseMillis, task.attempts, plan, true, new long[] {number}));
    }

    void finish(int index) {
        Task task = Objects.requireNonNull(tasks.remove(index));
        endLeasesOf(task);
        unlist(task);
    }

    boolean renew(long number, long now) {
        Lease lease = drop(number);
        if (lease != null) {
            hold(new Lease(number, lease.task, lease.holder, lease.grantedAt, now + task(lease.task).leaseMillis));
        }
        return lease != null;
    }

    boolean release(long number) {
        Lease lease = drop(number);
        if (lease != null) {
            Task task = task(lease.task);
            put(task.heldBy(
                    Arrays.stream(task.leases).filter(other -> other != number).toArray()));
        }
        return lease != null;
    }

    void expire(long now) {
        while (firstExpiry() <= now) {
            release(byExpiry.first().number);
        }
    }

    List<Map<String, Object>> describe(int limit, long now) {
        return tasks.values().stream()
                .limit(limit)
                .map(task -> describe(task, now))
                .toList();
    }

    private Map<String, Object> describe(Task task, long now) {
        List<String> holders = Arrays.stream(task.leases)
                .mapToObj(number -> lease(number).holder)
                .toList();
        return Map.of(
                "task",
                task.index(),
                "state",
                holders.isEmpty() ? "lapsed" : task.writing ? "writing" : "running",
                "holders",
                holders.isEmpty() ? List.of(task.latest.holder) : holders,
                "attempts",
                task.attempts,
                "millis",
                Math.max(0, now - (holders.isEmpty() ? task.latest : lease(task.leases[0])).grantedAt));
    }

    private Task task(int index) {
        return Objects.requireNonNull(tasks.get(index));
    }

    private Lease lease(long number) {
        return Objects.requireNonNull(leases.get(number));
    }

    private void put(Task task) {
        Task old = tasks.put(task.index(), task);
        if (old != null) {
            unlist(old);
        }
        holderBytes += task.latest.holder.length();
        if (task.leases.length == 0) {
            unheld.add(task.index());
        } else if (!task.writing && task.leases.length < MAX_HOLDERS) {
            duplicable.add(task.latest);
        }
    }

    private void unlist(Task task) {
        holderBytes -= task.latest.holder.length();
        if (task.leases.length == 0) {
            unheld.remove(task.index());
        } else if (!task.writing) {
            duplicable.remove(task.latest);
        }
    }

    private void hold(Lease lease) {
        leases.put(lease.number, lease);
        byExpiry.add(lease);
        holderBytes += lease.holder.length();
    }

    private @Nullable Lease drop(long number) {
        Lease lease = leases.remove(number);
        if (lease != null) {
            byExpiry.remove(lease);
            holderBytes -= lease.holder.length();
        }
        return lease;
    }

    private void endLeasesOf(Task task) {
        for (long number : task.leases) {
            drop(number);
        }
    }

    void shiftTimes(long millis) {
        for (Lease lease : List.copyOf(byExpiry)) {
            drop(lease.number);
            hold(shifted(lease, millis));
        }
        for (Task task : List.copyOf(tasks.values())) {
            put(new Task(
                    shifted(task.latest, millis),
                    task.leaseMillis,
                    task.attempts,
                    task.plan,
                    task.writing,
                    task.leases));
        }
    }

    private static Lease shifted(Lease lease, long millis) {
        return new Lease(
                lease.number, lease.task, lease.holder, lease.grantedAt + millis, Math.max(0, lease.expiry + millis));
    }

    RecordRuns save(RecordRuns records, int taskTag, int leaseTag) {
        Task[] open = tasks.values().toArray(Task[]::new);
        Lease[] held = byExpiry.toArray(Lease[]::new);
        return records.add(leaseTag, held.length, (out, i) -> write(held[i], out))
                .add(taskTag, open.length, (out, i) -> {
                    Task task = open[i];
                    write(task.latest, out);
                    out.varint(task.leaseMillis)
                            .varint(task.attempts)
                            .signed(task.plan)
                            .bool(task.writing);
                    PackedLongs.write(out, task.leases);
                });
    }

    void restoreLease(ByteReader in) {
        hold(read(in));
    }

    void restoreTask(ByteReader in) {
        put(new Task(read(in), in.varint(), in.varint(), in.signed(), in.bool(), PackedLongs.read(in)));
    }

    private static void write(Lease lease, ByteWriter out) {
        out.varint(lease.number)
                .varint(lease.task)
                .text(lease.holder)
                .signed(lease.grantedAt)
                .varint(lease.expiry);
    }

    private static Lease read(ByteReader in) {
        return new Lease(in.varint(), in.natural(), in.text(), in.signed(), in.varint());
    }

    long bytes() {
        return 320 + (long) BYTES_PER_TASK * tasks.size() + (long) BYTES_PER_LEASE * leases.size() + 2 * holderBytes;
    }
}
