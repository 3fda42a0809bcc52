package io.muster.state.compat;

import java.util.Comparator;
import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The leases that a named client took and another client released. A rerun must not take them again, as nobody would
 * release them. Each is kept until its holder acquires after a later checkpoint.
 */
final class HandedOver {
    private final NavigableSet<Entry> byHolder = new TreeSet<>(Comparator.comparingLong(Entry::name)
            .thenComparingLong(Entry::floor)
            .thenComparingLong(Entry::lease));
    private final Set<Long> leases = new HashSet<>();

    record Entry(long name, long floor, long lease) {}

    void add(Entry entry) {
        if (leases.add(entry.lease)) {
            byHolder.add(entry);
        }
    }

    boolean includes(long lease) {
        return leases.contains(lease);
    }

    void forgetBefore(Holder holder) {
        if (holder.floor() != Holder.ANY_FLOOR) {
            Set<Entry> passed =
                    byHolder.subSet(new Entry(holder.name(), 0, 0), new Entry(holder.name(), holder.floor(), 0));
            passed.forEach(entry -> leases.remove(entry.lease));
            passed.clear();
        }
    }

    Entry[] entries() {
        return byHolder.toArray(Entry[]::new);
    }

    long bytes() {
        return 144L * leases.size();
    }
}
