package io.muster.node.status;

import io.muster.node.env.NodeClock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** The spells of cluster time in which this node knew of no primary for one of its groups, or was not running. */
public final class Outages {
    /** Longer than the time between two looks. */
    private static final long LEAST_MILLIS = 500;

    /** The oldest are forgotten. */
    private static final int MOST_SPELLS = 1024;

    private final Map<Integer, Long> servedAt = new HashMap<>();
    private final Deque<Spell> spells = new ArrayDeque<>();

    private record Spell(int group, long from, long until, boolean wasAway) {}

    public void noteServed(int group, NodeClock clock) {
        long now = clock.clusterTime();
        long before = servedAt.getOrDefault(group, 0L);
        servedAt.put(group, now);
        if (now - before >= LEAST_MILLIS) {
            spells.add(new Spell(
                    group, before, now, before == 0 || clock.lastFreeze().until() > before));
            if (spells.size() > MOST_SPELLS) {
                spells.removeFirst();
            }
        }
    }

    public long millisBetween(int group, long from, long until, boolean countsAbsence) {
        return spells.stream()
                .filter(spell -> spell.group == group && (countsAbsence || !spell.wasAway))
                .mapToLong(spell -> Math.max(0, Math.min(spell.until, until) - Math.max(spell.from, from)))
                .sum();
    }
}
