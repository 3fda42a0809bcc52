package io.muster.placement.directory;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.LocalNode;
import io.muster.protocol.Operation;
import io.muster.protocol.Versions;
import io.muster.state.apply.OperatorMethods;
import io.muster.state.core.QuotaRoom;
import io.muster.state.core.QuotaSteps;
import io.muster.state.core.Slots;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enforces quotas, at the directory's primary. It asks each group what the namespaces hold there, and tells it through
 * its log which of them are over. Each answer also says what the group believes, so a late or lost order is put right at
 * the next look. While no namespace has had a quota, nobody is asked.
 */
public final class NamespaceQuotas {
    /** The directory's read whose answer {@link #limitedIn} takes. */
    public static final String ASK_METHOD = NamespaceDirectory.QUOTAS;

    private static final Logger LOG = LoggerFactory.getLogger(NamespaceQuotas.class);

    /** What a run writes in about this time is how far it can pass its quota. */
    private static final long SHORTEST_PERIOD_MILLIS = 40;

    private static final long LIFTED_PERIOD_MILLIS = 5000;

    /** A group that has not answered for this long is taking no calls, so a further step need not wait for it. */
    private static final long SILENT_MILLIS = 1000;

    private static final int QUOTAS_PER_MILLI = 100;

    private final LocalNode node;
    private final RepeatedCall asking;
    private final TenantQuotas tenants;
    private final Map<Integer, Probe> probesByStart = new TreeMap<>();
    private final Map<Long, Long> totals = new HashMap<>();
    private final Map<Long, Long> resultTotals = new HashMap<>();
    private final Map<Long, Overrun> overruns = new HashMap<>();
    private Map<Long, Long> quotas = Map.of();
    private SortedMap<Long, Integer> over = new TreeMap<>();
    private QuotaRoom room = QuotaRoom.PLENTY;
    private boolean changed;
    private long periodMillis;
    private long askedAtIndex = -1;

    /** A namespace's own quota or its tenant's, and what counts against that. */
    private record Limit(long quota, long bytes, long resultBytes) {
        long room() {
            return quota - bytes;
        }

        Limit plus(Limit sharer) {
            return new Limit(quota, bytes + sharer.bytes, resultBytes + sharer.resultBytes);
        }
    }

    public NamespaceQuotas(LocalNode node) {
        this.node = node;
        asking = new RepeatedCall(node, SystemTypes.NAMESPACES);
        tenants = new TenantQuotas(node);
    }

    /** The generations that have quotas. */
    public static Set<Long> limitedIn(List<?> answer) {
        Map<Long, Long> limits = LongVectors.zip(answer.get(0), answer.get(1));
        limits.values().removeIf(quota -> quota == NamespaceDirectory.LIFTED);
        return limits.keySet();
    }

    public void tick(ClusterMap map, long appliedIndex) {
        if (appliedIndex != askedAtIndex && asking.isFree()) {
            asking.read(NamespaceDirectory.QUOTAS, List.of(), answer -> {
                askedAtIndex = appliedIndex;
                List<?> columns = (List<?>) Objects.requireNonNull(answer);
                quotas = LongVectors.zip(columns.get(0), columns.get(1));
                tenants.onVerdicts(columns.size() > 2 ? (Map<?, ?>) columns.get(2) : Map.of());
                changed = true;
            });
        }
        tenants.tick(appliedIndex, quotas);
        if (map.clusterVersion() >= Versions.VERSION_8) {
            tenants.tellDirectory(totals);
        }
        if (quotas.isEmpty()) {
            return;
        }
        if (probesByStart.isEmpty()) {
            map.dataGroups().forEach(group -> probesByStart.put(group.id(), new Probe(group.id())));
        }
        advance();
    }

    private void advance() {
        if (changed) {
            changed = false;
            Map<Long, Limit> limits = limits();
            judge(limits);
            room = roomLeft(limits);
            periodMillis = choosePeriod();
        }
        List.copyOf(probesByStart.values()).forEach(Probe::advance);
    }

    /** For each namespace, whichever leaves it less room. */
    private Map<Long, Limit> limits() {
        Map<Long, TenantQuotas.Pool> pools = tenants.poolsByGeneration();
        Map<TenantQuotas.Pool, Limit> shared = new HashMap<>();
        pools.forEach((generation, pool) -> shared.merge(pool, limitOf(generation, pool.quota()), Limit::plus));
        Map<Long, Limit> limits = new TreeMap<>();
        quotas.forEach((generation, quota) -> {
            Limit own = limitOf(generation, quota);
            Limit ofTenant = shared.get(pools.get(generation));
            limits.put(generation, ofTenant != null && ofTenant.room() < own.room() ? ofTenant : own);
        });
        return limits;
    }

    private Limit limitOf(long generation, long quota) {
        return new Limit(quota, totals.getOrDefault(generation, 0L), resultTotals.getOrDefault(generation, 0L));
    }

    private void judge(Map<Long, Limit> limits) {
        // Until every group has answered, a total is too low to clear a namespace that an earlier primary found over.
        Set<Long> presumed = probesByStart.values().stream().allMatch(probe -> probe.answered)
                ? Set.of()
                : probesByStart.values().stream()
                        .flatMap(probe -> probe.believedOver.keySet().stream())
                        .collect(Collectors.toSet());
        SortedMap<Long, Integer> nowOver = new TreeMap<>();
        limits.forEach((generation, limit) -> {
            long quota = limit.quota;
            if (quota != NamespaceDirectory.LIFTED && (limit.room() < 0 || presumed.contains(generation))) {
                nowOver.put(generation, stepOf(generation, limit));
                if (!over.containsKey(generation)) {
                    LOG.warn("Namespace {} is over its quota of {} bytes, and may not grow", generation, quota);
                }
            } else if (over.containsKey(generation)) {
                LOG.info("Namespace {} is within its quota again", generation);
            }
        });
        over = nowOver;
        overruns.keySet().retainAll(over.keySet());
    }

    private static QuotaRoom roomLeft(Map<Long, Limit> limits) {
        Map<Long, Long> left = new HashMap<>();
        limits.forEach((generation, limit) -> left.put(generation, limit.room()));
        return QuotaRoom.of(left);
    }

    private int stepOf(long generation, Limit limit) {
        long quota = limit.quota;
        Overrun overrun = overruns.compute(
                generation, (_, known) -> known == null || known.quota != quota ? new Overrun(quota) : known);
        long silentBefore = node.nowMillis() - periodMillis - SILENT_MILLIS;
        int inForce = probesByStart.values().stream()
                .filter(probe -> probe.answered && probe.lookedAtMillis > silentBefore)
                .mapToInt(probe -> probe.countedUnder.getOrDefault(generation, 0))
                .min()
                .orElse(0);
        return overrun.step(limit.bytes - limit.resultBytes, inForce);
    }

    /** Longer in a large cluster, so that the work stays bounded: there a run also takes longer to fill the nodes. */
    private long choosePeriod() {
        if (quotas.values().stream().allMatch(quota -> quota == NamespaceDirectory.LIFTED)) {
            return LIFTED_PERIOD_MILLIS;
        }
        return Math.max(SHORTEST_PERIOD_MILLIS, probesByStart.size() * (1L + quotas.size() / QUOTAS_PER_MILLI));
    }

    /** Watches one group, apart from the others, so that one without a primary holds none of them up. */
    private final class Probe {
        private final RepeatedCall repeatedCall = new RepeatedCall(node, Operation.RANGE_TYPE);
        private final String start;
        private Map<Long, Long> held = Map.of();
        private Map<Long, Long> heldResults = Map.of();
        private Map<Long, Integer> believedOver = Map.of();
        /** What it believed when it last counted. */
        private Map<Long, Integer> countedUnder = Map.of();

        private boolean answered;
        private long lookedAtMillis;

        Probe(int start) {
            this.start = Integer.toString(start);
        }

        void advance() {
            if (!repeatedCall.isFree()) {
                return;
            }
            if (answered && !believedOver.equals(over)) {
                SortedMap<Long, Integer> told = over;
                repeatedCall.call(start, "over-quota", List.of(QuotaSteps.list(told)), true, _ -> believedOver = told);
            } else if (!answered || node.nowMillis() >= lookedAtMillis + periodMillis) {
                lookedAtMillis = node.nowMillis();
                repeatedCall.call(start, "usage", List.of(LongVectors.toArray(quotas.keySet())), false, this::take);
            }
        }

        private void take(@Nullable Object answer) {
            Map<?, ?> usage = (Map<?, ?>) Objects.requireNonNull(answer);
            held = replace(totals, held, LongVectors.zip(usage.get("namespaces"), usage.get("bytes")));
            heldResults =
                    replace(resultTotals, heldResults, LongVectors.zip(usage.get("namespaces"), usage.get("results")));
            believedOver = QuotaSteps.byGeneration((long[]) Objects.requireNonNull(usage.get("over")));
            countedUnder = believedOver;
            QuotaRoom believedRoom = QuotaRoom.ofPairs((long[]) Objects.requireNonNull(usage.get("room")));
            answered = true;
            changed = true;
            int end = Math.toIntExact((Long) Objects.requireNonNull(usage.get("end")));
            if (end < Slots.COUNT) {
                probesByStart.computeIfAbsent(end, Probe::new); // The group may have split.
            }
            if (hasAnyJustPassedQuota()) {
                NamespaceQuotas.this.advance();
            }
            if (repeatedCall.isFree() && !believedRoom.equals(room)) {
                QuotaRoom told = room;
                repeatedCall.call(start, OperatorMethods.QUOTA_ROOM, List.of(told.pairs()), true, _ -> {});
            }
        }

        private boolean hasAnyJustPassedQuota() {
            return limits().entrySet().stream()
                    .anyMatch(limit -> limit.getValue().room() < 0
                            && held.containsKey(limit.getKey())
                            && !over.containsKey(limit.getKey()));
        }

        /** Returns the new part. */
        private static Map<Long, Long> replace(Map<Long, Long> sums, Map<Long, Long> old, Map<Long, Long> part) {
            old.forEach((generation, bytes) -> add(sums, generation, -bytes));
            part.forEach((generation, bytes) -> add(sums, generation, bytes));
            return part;
        }

        private static void add(Map<Long, Long> sums, long generation, long bytes) {
            sums.merge(generation, bytes, (sum, more) -> sum + more == 0 ? null : sum + more);
        }
    }
}
