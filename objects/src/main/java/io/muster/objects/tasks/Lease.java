package io.muster.objects.tasks;

import io.muster.objects.core.HoldUp;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** One worker's hold on its tasks. One that has lapsed is kept with the task that it was at, in case it comes back. */
final class Lease {
    static final int NO_TASK = -1;

    /** Before version 7, a worker was taken to be at its first task, even if it had never heard of that. */
    static final int ANY_TASK = -2;

    final long worker;
    final String holder;
    final long millis;

    /** In the order in which the worker does them. */
    final List<OpenTask> tasks = new ArrayList<>(1);

    long grantedAt;
    long expiry;
    boolean lapsed;

    /** The task that its worker last said it was at. */
    int announced = ANY_TASK;

    Lease(long worker, String holder, long millis, long grantedAt) {
        this.worker = worker;
        this.holder = holder;
        this.millis = millis;
        this.grantedAt = grantedAt;
        expiry = grantedAt + millis;
    }

    void add(OpenTask task) {
        tasks.add(task);
        task.leases.add(this);
        if (task.firstLease == null) {
            task.firstLease = this;
        }
    }

    /** What its renewals say of a worker whose task was given to another too. They come three times in a lease. */
    HoldUp holdUp(long now) {
        long renewedAt = expiry - millis;
        if (lapsed || now - renewedAt > millis / 2) {
            return HoldUp.DEAD;
        }
        return renewedAt - grantedAt >= millis / 4 ? HoldUp.SLOW : HoldUp.LATE;
    }

    /** A worker that has announced no task, or only an earlier one, may never have learned of this. */
    boolean hasFailed() {
        return lapsed && (announced == ANY_TASK || announced == tasks.get(0).index);
    }

    void announce(long task) {
        if (announced != ANY_TASK && task == tasks.get(0).index) {
            announced = (int) task;
        }
    }

    long bytes() {
        return 240 + 2L * holder.length();
    }

    void write(ByteWriter out) {
        out.i64(worker).text(holder).varint(millis).signed(grantedAt).signed(expiry);
        out.bool(lapsed).varint(tasks.size());
        tasks.forEach(task -> out.varint(task.index));
    }

    static Lease read(ByteReader in, IntFunction<OpenTask> tasks) {
        Lease lease = new Lease(in.i64(), in.text(), in.varint(), in.signed());
        lease.expiry = in.signed();
        lease.lapsed = in.bool();
        for (int left = in.count(); left > 0; left--) {
            lease.add(tasks.apply(in.natural()));
        }
        return lease;
    }
}
