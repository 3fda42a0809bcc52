package io.muster.placement.directory;

import io.muster.placement.map.LocalNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which namespaces share a tenant's quota. The quotas are in the credentials of the directory's primary, which copies them
 * into {@link Tenants}. The log also notes that a namespace is watched, so that a later primary lifts a block even if the
 * tenant has gone by then.
 */
final class TenantQuotas {
    record Pool(String prefix, long quota) {}

    private static final long COMPARE_MILLIS = 40;

    private final LocalNode node;
    private final RepeatedCall asking;
    private final RepeatedCall telling;
    private Map<String, Long> quotasByPrefix = Map.of();
    private Map<Long, Pool> poolsByGeneration = Map.of();
    private long askedAtIndex = -1;

    /** As {@link Tenants#verdicts} last gave them. */
    private @Nullable Map<?, ?> verdicts;

    TenantQuotas(LocalNode node) {
        this.node = node;
        telling = new RepeatedCall(node, SystemTypes.NAMESPACES);
        asking = new RepeatedCall(node, SystemTypes.NAMESPACES);
    }

    Map<Long, Pool> poolsByGeneration() {
        return poolsByGeneration;
    }

    /** @param quotas the namespaces' own, as the directory has them */
    void tick(long appliedIndex, Map<Long, Long> quotas) {
        Map<String, Long> latest = node.tenantQuotas();
        if (!asking.isFree()) {
            return;
        }
        if (!latest.equals(quotasByPrefix) || (!latest.isEmpty() && appliedIndex != askedAtIndex)) {
            asking.read("list", List.of(), names -> {
                askedAtIndex = appliedIndex;
                quotasByPrefix = latest;
                poolsByGeneration = poolsOf((Map<?, ?>) Objects.requireNonNull(names));
                watch(quotas);
            });
        }
    }

    void onVerdicts(Map<?, ?> inDirectory) {
        verdicts = inDirectory;
    }

    void tellDirectory(Map<Long, Long> bytesByGeneration) {
        if (verdicts == null || !telling.isFree() || !quotasByPrefix.equals(node.tenantQuotas())) {
            return;
        }
        telling.pause(COMPARE_MILLIS);
        SortedMap<String, Tenants.Tenant> found = new TreeMap<>();
        quotasByPrefix.forEach((prefix, quota) -> found.put(prefix, new Tenants.Tenant(quota, new TreeMap<>())));
        poolsByGeneration.forEach((generation, pool) -> Objects.requireNonNull(found.get(pool.prefix))
                .held()
                .put(generation, bytesByGeneration.getOrDefault(generation, 0L)));
        Map<String, List<Object>> wanted = new HashMap<>();
        found.forEach((prefix, tenant) -> {
            boolean isOver =
                    tenant.held().values().stream().mapToLong(Long::longValue).sum() > tenant.quota();
            wanted.put(prefix, List.of(tenant.quota(), isOver));
            if (!isOver) {
                tenant.held().clear();
            }
        });
        if (!wanted.equals(verdicts)) {
            telling.write(NamespaceDirectory.TENANTS, Tenants.asArguments(found), _ -> {});
        }
    }

    /** That moves the log on, so it is tried again until the directory has it. */
    private void watch(Map<Long, Long> quotas) {
        long[] unwatched = poolsByGeneration.keySet().stream()
                .filter(generation ->
                        quotas.getOrDefault(generation, NamespaceDirectory.LIFTED) == NamespaceDirectory.LIFTED)
                .mapToLong(Long::longValue)
                .toArray();
        if (unwatched.length > 0) {
            askedAtIndex = -1;
            asking.write(NamespaceDirectory.WATCH, List.of(unwatched), _ -> {});
        }
    }

    private Map<Long, Pool> poolsOf(Map<?, ?> generationsByName) {
        Map<Long, Pool> pools = new HashMap<>();
        quotasByPrefix.forEach((prefix, quota) -> generationsByName.forEach((name, generation) -> {
            if (((String) name).startsWith(prefix)) {
                pools.put((Long) generation, new Pool(prefix, quota));
            }
        }));
        return pools;
    }
}
