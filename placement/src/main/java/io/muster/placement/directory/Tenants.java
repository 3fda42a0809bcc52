package io.muster.placement.directory;

import io.muster.objects.core.Arguments;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The directory's copy of what its primary knows of tenants, by which every replica charges a call to the same one. A call
 * belongs to the tenant whose prefix the namespace's name has, whoever makes it.
 */
final class Tenants {
    /** The recorded results of a tenant's steps may take this part of its quota, beside its namespaces. */
    static final int QUOTA_PER_RECORDED_BYTE = 8;

    /** @param held each namespace's bytes when the primary found the tenant over its quota, and otherwise empty */
    record Tenant(long quota, SortedMap<Long, Long> held) {}

    private final NavigableMap<String, Tenant> byPrefix = new TreeMap<>();

    /** It outlasts a tenant's token, as the records do. */
    private final SortedMap<String, Long> recordedBytes = new TreeMap<>();

    /** The arguments that {@link #replace} reads. */
    static List<Object> asArguments(SortedMap<String, Tenant> tenants) {
        List<Object> arguments = new ArrayList<>();
        tenants.forEach((prefix, tenant) -> arguments.addAll(List.of(
                prefix,
                tenant.quota,
                LongVectors.toArray(tenant.held.keySet()),
                LongVectors.toArray(tenant.held.values()))));
        return arguments;
    }

    void replace(Arguments in) {
        Map<String, Tenant> given = new TreeMap<>();
        while (!in.isAtEnd()) {
            String prefix = in.text("PREFIX");
            long quota = in.integer("QUOTA_BYTES", 0, Long.MAX_VALUE);
            given.put(prefix, new Tenant(quota, LongVectors.zip(in.longs("GENERATIONS"), in.longs("BYTES"))));
        }
        byPrefix.clear();
        byPrefix.putAll(given);
    }

    /** No prefix begins with another, so only the nearest can match. */
    @Nullable
    String prefixOf(String name) {
        String nearest = byPrefix.floorKey(name);
        return nearest != null && name.startsWith(nearest) ? nearest : null;
    }

    /** A drop counts at once, so that a tenant can make room and go on. */
    boolean isOverQuota(String prefix, LongPredicate exists) {
        Tenant tenant = byPrefix.get(prefix);
        return tenant != null
                && tenant.held.entrySet().stream()
                                .filter(each -> exists.test(each.getKey()))
                                .mapToLong(Map.Entry::getValue)
                                .sum()
                        > tenant.quota;
    }

    boolean hasRoomToRecord(String prefix, long bytes) {
        Tenant tenant = byPrefix.get(prefix);
        return tenant == null
                || recordedBytes.getOrDefault(prefix, 0L) + bytes <= tenant.quota / QUOTA_PER_RECORDED_BYTE;
    }

    void onRecorded(String prefix, long bytes) {
        recordedBytes.merge(prefix, bytes, Long::sum);
    }

    /** By prefix: the quota, and whether the tenant is over it. */
    Map<String, List<Object>> verdicts(LongPredicate exists) {
        Map<String, List<Object>> verdicts = new TreeMap<>();
        byPrefix.forEach((prefix, tenant) -> verdicts.put(prefix, List.of(tenant.quota, isOverQuota(prefix, exists))));
        return verdicts;
    }

    boolean isEmpty() {
        return byPrefix.isEmpty() && recordedBytes.isEmpty();
    }

    void write(ByteWriter out) {
        out.varint(byPrefix.size());
        byPrefix.forEach((prefix, tenant) -> {
            out.text(prefix).varint(tenant.quota).varint(tenant.held.size());
            tenant.held.forEach((generation, bytes) -> out.varint(generation).signed(bytes));
        });
        out.varint(recordedBytes.size());
        recordedBytes.forEach((prefix, bytes) -> out.text(prefix).varint(bytes));
    }

    void restore(ByteReader in) {
        for (int left = in.count(); left > 0; left--) {
            SortedMap<Long, Long> held = new TreeMap<>();
            byPrefix.put(in.text(), new Tenant(in.varint(), held));
            for (int namespaces = in.count(); namespaces > 0; namespaces--) {
                held.put(in.varint(), in.signed());
            }
        }
        for (int left = in.count(); left > 0; left--) {
            recordedBytes.put(in.text(), in.varint());
        }
    }
}
