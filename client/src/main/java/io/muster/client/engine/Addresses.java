package io.muster.client.engine;

import io.muster.client.engine.Settings.Homes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses nodes among those that the client was given and those that its last welcome listed. */
final class Addresses {
    private final List<String> given;
    private final Homes homes;
    private final Suspects suspects;
    private final RandomGenerator random;
    private List<String> known;
    private boolean listedFailed;

    Addresses(Settings settings, Suspects suspects, RandomGenerator random) {
        given = settings.addresses();
        homes = settings.homes();
        this.suspects = suspects;
        this.random = random;
        known = given;
    }

    void learn(String welcomer, List<String> listed) {
        listedFailed = false;
        if (homes != Homes.ONLY_GIVEN) {
            Set<String> all = new LinkedHashSet<>(given);
            all.add(welcomer);
            all.addAll(listed);
            known = all.size() == given.size() ? given : List.copyOf(all);
        }
    }

    boolean hasChoice() {
        return known.size() > 1;
    }

    /** More than a group's replicas, so that the cluster may well serve with two of them silent. */
    boolean areMany() {
        return known.size() > 3;
    }

    /** Nodes may list addresses that cannot be reached from here, so after one of those fails a given one is next. */
    void couldNotReach(String address, long now) {
        suspects.of(address).suspect(now);
        listedFailed = !given.contains(address);
    }

    /** A node that is not in use and, if there is any such, not under suspicion. */
    @Nullable
    String choose(List<String> inUse, long now) {
        boolean backToGiven = listedFailed
                || (homes == Homes.PREFER_GIVEN && !trusted(given, inUse, now).isEmpty());
        List<String> candidates = new ArrayList<>(backToGiven && !inUse.containsAll(given) ? given : known);
        candidates.removeAll(inUse);
        List<String> trusted = trusted(candidates, inUse, now);
        if (!trusted.isEmpty()) {
            return trusted.get(random.nextInt(trusted.size()));
        }
        Comparator<String> longestAgo =
                Comparator.comparingLong(address -> suspects.of(address).avoidedUntil());
        return candidates.stream().min(longestAgo).orElse(null);
    }

    /** Where a client should go from its first node so that clients given few addresses spread evenly, if anywhere. */
    @Nullable
    String spread(String first, List<String> listed, long now) {
        if (homes != Homes.ANY || given.size() >= listed.size()) {
            return null;
        }
        List<String> trusted = trusted(listed, List.of(), now);
        String drawn = trusted.isEmpty() ? first : trusted.get(random.nextInt(trusted.size()));
        return drawn.equals(first) ? null : drawn;
    }

    private List<String> trusted(List<String> candidates, List<String> inUse, long now) {
        List<String> trusted = new ArrayList<>();
        for (String address : candidates) {
            if (!inUse.contains(address) && now >= suspects.of(address).avoidedUntil()) {
                trusted.add(address);
            }
        }
        return trusted;
    }
}
