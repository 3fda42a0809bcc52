package io.muster.server.monitor;

import io.muster.client.Muster;
import io.muster.state.core.Slots;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one replica of a namespace takes, summed over the groups.
 *
 * @param resultBytes the part of {@code bytes} that is kept to answer retries and reruns
 */
public record NamespaceUsage(long bytes, long resultBytes, boolean overQuota) {
    public static final NamespaceUsage NONE = new NamespaceUsage(0, 0, false);

    /** By generation. A namespace that holds nothing is left out. */
    public static Map<Long, NamespaceUsage> measure(Muster muster) {
        return of(new Ranges(muster).read(0, Slots.COUNT, "usage"));
    }

    static Map<Long, NamespaceUsage> of(List<Ranges.Answer> groups) {
        Map<Long, NamespaceUsage> totals = new HashMap<>();
        for (Ranges.Answer group : groups) {
            long[] generations = group.vector("namespaces");
            long[] bytes = group.vector("bytes");
            long[] results = group.vector("results");
            long[] over = group.vector("over");
            for (int i = 0; i < generations.length; i++) {
                boolean isOver = Arrays.binarySearch(over, generations[i]) >= 0;
                totals.merge(generations[i], new NamespaceUsage(bytes[i], results[i], isOver), NamespaceUsage::plus);
            }
        }
        return totals;
    }

    private NamespaceUsage plus(NamespaceUsage other) {
        return new NamespaceUsage(bytes + other.bytes, resultBytes + other.resultBytes, overQuota || other.overQuota);
    }
}
