package io.muster.objects.tasks;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** One worker's hold on its tasks. One that has lapsed is kept with the task that it was at, in case it comes back. */
final class Lease {
    final long worker;
    final String holder;
    final long millis;

    /** In the order in which the worker does them. */
    final List<OpenTask> tasks = new ArrayList<>(1);

    long grantedAt;
    long expiry;
    boolean lapsed;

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
