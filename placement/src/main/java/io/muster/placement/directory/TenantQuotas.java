package io.muster.placement.directory;

import io.muster.placement.map.LocalNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Which namespaces share a tenant's quota. The quotas are in the credentials of the directory's primary. The log only
 * notes that a namespace is watched, so that a later primary lifts a block even if the tenant has gone by then.
 */
final class TenantQuotas {
    record Pool(String prefix, long quota) {}

    private final LocalNode node;
    private final RepeatedCall asking;
    private Map<String, Long> quotasByPrefix = Map.of();
    private Map<Long, Pool> poolsByGeneration = Map.of();
    private long askedAtIndex = -1;

    TenantQuotas(LocalNode node) {
        this.node = node;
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
