package io.muster.client.engine.transport;

import static io.muster.client.engine.calls.Time.NEVER;
import static io.muster.client.engine.calls.Time.SECONDS;

import io.muster.client.engine.calls.Suspects;
import io.muster.client.engine.transport.Settings.Homes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses nodes among those that the client was given and those that its last welcome listed. */
final class Addresses {
    /** Once listed nodes have been reached, one failure must not send a whole fleet to the few that it was given. */
    private static final int LISTED_TRIES = 4;

    private static final long FIRST_RETURN_WAIT = 5 * SECONDS;
    private static final long LONGEST_RETURN_WAIT = 60 * SECONDS;

    private final List<String> given;
    private final LearnedCluster learned;
    private final Homes homes;
    private final Suspects suspects;
    private final RandomGenerator random;
    private boolean listedWereReached;
    private int listedFailures;
    private @Nullable String invitation;

    /** When a client that prefers its given addresses, and is at another, tries one again. */
    private long returnAt = NEVER;

    private long returnWait = FIRST_RETURN_WAIT;

    /** Since the last welcome from the client's own cluster. */
    private final Set<String> unreached = new HashSet<>();

    private final Set<String> foreign = new HashSet<>();
    private boolean metNamesake;

    Addresses(Settings settings, LearnedCluster learned, Suspects suspects, RandomGenerator random) {
        given = settings.addresses();
        homes = settings.homes();
        this.suspects = suspects;
        this.random = random;
        this.learned = learned;
    }

    void learn(String welcomer, List<String> listed) {
        unreached.clear();
        foreign.clear();
        metNamesake = false;
        listedWereReached |= !given.contains(welcomer);
        listedFailures = 0;
        if (learnsNodes()) {
            Set<String> all = new LinkedHashSet<>(given);
            all.add(welcomer);
            all.addAll(listed);
            learned.nodes = all.size() == given.size() ? given : List.copyOf(all);
        }
    }

    /** The welcomer and the nodes that it lists are in another cluster, which may have the name of the client's own. */
    void learnForeign(String welcomer, List<String> listed, boolean namesake) {
        foreign.add(welcomer);
        foreign.addAll(listed);
        metNamesake |= namesake;
    }

    /** One address that has gone to another cluster proves nothing while the client's own may be at the others. */
    boolean isClusterReplaced() {
        return (metNamesake || foreign.containsAll(given))
                && learned.nodes.stream().allMatch(address -> foreign.contains(address) || unreached.contains(address));
    }

    boolean learnsNodes() {
        return homes != Homes.ONLY_GIVEN;
    }

    void invited(String address) {
        if (homes == Homes.ANY || given.contains(address)) {
            invitation = address;
        }
    }

    void settledAt(String home, long now) {
        invitation = null;
        returnAt = homes == Homes.PREFER_GIVEN && !given.contains(home) ? now + returnWait : NEVER;
    }

    /** From when there is a node to try, although the present one answers. */
    long betterAt() {
        return invitation == null ? returnAt : Long.MIN_VALUE;
    }

    String takeBetter(long now) {
        String better = invitation;
        invitation = null;
        if (better != null) {
            return better;
        }
        returnWait = Math.min(2 * returnWait, LONGEST_RETURN_WAIT);
        returnAt = now + returnWait;
        return given.get(random.nextInt(given.size()));
    }

    boolean hasChoice() {
        return learned.nodes.size() > 1;
    }

    /** More than a group's replicas, so that the cluster may well serve with two of them silent. */
    boolean areMany() {
        return learned.nodes.size() > 3;
    }

    /** Nodes may list addresses that cannot be reached from here, so when those fail a given one is next. */
    void couldNotReach(String address, long now) {
        suspects.of(address).suspect(now);
        unreached.add(address);
        listedFailures = given.contains(address) ? 0 : listedFailures + 1;
    }

    /** A node that is not in use and, if there is any such, not under suspicion. */
    @Nullable
    String choose(List<String> inUse, long now) {
        boolean backToGiven = listedFailures >= (listedWereReached ? LISTED_TRIES : 1)
                || (homes == Homes.PREFER_GIVEN && !trusted(given, inUse, now).isEmpty());
        List<String> candidates = new ArrayList<>(backToGiven && !inUse.containsAll(given) ? given : learned.nodes);
        candidates.removeAll(inUse);
        List<String> trusted = trusted(candidates, inUse, now);
        List<String> best = trusted.isEmpty() ? suspectedLongestAgo(candidates) : trusted;
        return best.isEmpty() ? null : best.get(random.nextInt(best.size()));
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

    /** Half of them, since the clients of a process share their suspicions and would all pick the same one. */
    private List<String> suspectedLongestAgo(List<String> candidates) {
        Map<String, Long> avoidedUntil = new HashMap<>(); // A copy, as other threads may change it during the sort.
        candidates.forEach(
                address -> avoidedUntil.put(address, suspects.of(address).avoidedUntil()));
        return candidates.stream()
                .sorted(Comparator.comparing(avoidedUntil::get))
                .limit(Math.max(1, candidates.size() / 2))
                .toList();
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
