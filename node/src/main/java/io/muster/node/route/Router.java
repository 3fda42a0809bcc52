package io.muster.node.route;

import io.muster.node.env.NodeClock;
import io.muster.node.link.Junctions;
import io.muster.node.link.Leadership;
import io.muster.node.link.Peers;
import io.muster.node.wire.CallSection;
import io.muster.placement.map.ClusterMap;
import io.muster.replication.Membership;
import io.muster.replication.Timing;
import io.muster.state.core.Slots;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds each group's primary for this node's relays. It asks only about groups whose calls are slow, and a replica that
 * has been asked reports the next change by itself, so idle routes cost nothing.
 */
public final class Router {
    /** How often a primary is asked whether it still leads, while calls wait on it. */
    private static final long CONFIRM_EVERY_MILLIS = 250;

    /** How long a question may go unanswered before all the replicas are asked, and how often they are. */
    private static final long SEARCH_EVERY_MILLIS = 100;

    /** A primary may be overloaded for this many election timeouts before its callers look for another way to it. */
    private static final int PATIENT_TIMEOUTS = 10;

    private final int self;
    private final NodeClock clock;
    private final Peers peers;
    private final Junctions junctions;
    private final Relays relays;
    private final LocalCalls local;
    /** For each group, the term in which this node's replica would confirm reads, or 0. */
    private final IntToLongFunction endorsedTerms;

    private final long giveUpMillis;
    private final Int2ObjectMap<Route> routes = new Int2ObjectOpenHashMap<>();
    private ClusterMap map;
    private int[] groupIds;
    private long searchesUntil = Long.MIN_VALUE;

    /** Hands calls to this node's own replica. */
    public interface LocalCalls {
        void accept(int from, CallSection calls);
    }

    private static final class Route {
        final int group;
        int primary;
        long term;
        List<Integer> voters = List.of();
        long usedAt;
        long askedAt;
        long confirmedAt;
        /** Since when the primary has owed an answer, or 0. */
        long doubtedSince;
        /** When another replica last said that the group has no primary. */
        long leaderlessAt;
        /** When one last said anything of it. */
        long heardAt;

        Route(int group, int primary) {
            this.group = group;
            this.primary = primary;
        }
    }

    public Router(
            int self,
            ClusterMap map,
            NodeClock clock,
            Peers peers,
            Junctions junctions,
            Relays relays,
            LocalCalls local,
            IntToLongFunction endorsedTerms,
            Timing timing) {
        this.self = self;
        this.map = map;
        this.clock = clock;
        this.peers = peers;
        this.junctions = junctions;
        this.relays = relays;
        this.local = local;
        this.endorsedTerms = endorsedTerms;
        giveUpMillis = timing.electionMillis();
        groupIds = map.groupIds();
        junctions.useMap(map);
    }

    public int[] groupIds() {
        return groupIds;
    }

    public void useMap(ClusterMap newer) {
        map = newer;
        junctions.useMap(newer);
        learnGroups(newer.groupIds());
    }

    /** Calls that have nowhere to go are dropped: their relay sends them again once a primary is found. */
    public void forward(List<CallSection> sections) {
        for (CallSection calls : sections) {
            Route route = route(calls.group());
            route.usedAt = clock.now();
            if (route.primary == self) {
                local.accept(self, calls);
            } else if (route.primary != Membership.NOBODY) {
                long term = calls.kind().isRead() ? endorsedTerms.applyAsLong(calls.group()) : 0;
                junctions.sendCalls(
                        route.primary, term == 0 ? calls : calls.seenBy(new CallSection.Endorsement(self, term)));
            } else {
                check(route);
            }
        }
    }

    public void check(int[] groups) {
        for (int group : groups) {
            check(route(group));
        }
    }

    public void onLeadership(int from, int group, Leadership news) {
        Route route = route(group);
        if (news.term() >= route.term && !news.voters().isEmpty()) {
            route.voters = news.voters();
        }
        if (news.end() > group && news.end() < Slots.COUNT && Arrays.binarySearch(groupIds, news.end()) < 0) {
            Route child = route(news.end()); // The group has split, and its child starts on the same nodes.
            child.voters = news.voters();
            child.primary = child.term == 0 ? news.primary() : child.primary;
            learnGroups(new int[] {news.end()});
        }
        boolean firstHand = from == news.primary();
        if (from != self && news.term() > 0) {
            route.heardAt = clock.now();
            route.leaderlessAt = news.primary() == Membership.NOBODY ? clock.now() : route.leaderlessAt;
        }
        if (news.primary() != Membership.NOBODY
                && (news.term() > route.term || (firstHand && news.term() == route.term))) {
            follow(route, news);
        } else if (from == route.primary && !firstHand && (news.term() >= route.term || news.term() == 0)) {
            search(route);
        }
    }

    /** The node that is thought to lead the slot's group, or {@link Membership#NOBODY}. A stale guess is put right soon. */
    public int primaryOfSlot(int slot) {
        Route route = route(groupOf(slot));
        check(route);
        return route.primary;
    }

    public int groupOf(int slot) {
        int found = Arrays.binarySearch(groupIds, slot);
        return groupIds[found >= 0 ? found : -found - 2];
    }

    /** Whether calls are waiting for a group whose primary has left a question unanswered. */
    public boolean isSearching() {
        return clock.now() < searchesUntil;
    }

    public void tick() {
        junctions.tick(this::resendAllTo);
    }

    public void onLinkClosed(int peer) {
        searchWhere(route -> junctions.leadsThrough(route.primary, peer));
    }

    /** A junction has lost its link to the node, or the node itself the one that its replies took. */
    public void onLinkClosedAt(int junction, int node) {
        searchWhere(route -> route.primary == node && (junction == node || junctions.leadsThrough(node, junction)));
    }

    private void searchWhere(Predicate<Route> isBroken) {
        routes.values().stream()
                .filter(route -> route.primary != Membership.NOBODY && isBroken.test(route))
                .toList()
                .forEach(this::search);
    }

    private void follow(Route route, Leadership news) {
        // A first guess that proves right has lost nothing, unless some replica knew no primary meanwhile.
        boolean wasRight = route.term == 0 && route.leaderlessAt == 0;
        boolean changed = route.primary != news.primary() || (route.term != news.term() && !wasRight);
        if (route.primary != news.primary() && route.primary != Membership.NOBODY) {
            // Otherwise calls would meet a link that is still backing off when the old primary takes its group back.
            peers.giveUpOn(route.primary, confirmEvery());
            askAboutOtherGroupsOf(route.primary, route);
        }
        route.primary = news.primary();
        route.term = news.term();
        route.confirmedAt = clock.now();
        route.doubtedSince = 0;
        if (changed && route.usedAt != 0) {
            relays.resendTo(route.group);
        }
    }

    /** A node that has lost one group has probably lost all, and each would cost its callers the same wait in turn. */
    private void askAboutOtherGroupsOf(int node, Route lost) {
        for (Route route : routes.values()) {
            if (route != lost && route.primary == node && clock.now() - route.askedAt >= searchEvery()) {
                route.askedAt = clock.now();
                replicasOf(route).forEach(replica -> junctions.askWhoLeads(replica, route.group));
            }
        }
    }

    private void search(Route route) {
        route.primary = Membership.NOBODY;
        if (clock.now() - route.usedAt < confirmEvery() && route.doubtedSince == 0) {
            route.askedAt = 0;
            check(route);
        }
    }

    private void check(Route route) {
        long now = clock.now();
        if (now - route.usedAt >= confirmEvery()) {
            route.doubtedSince = 0; // Nobody has been asking meanwhile.
        }
        route.usedAt = now;
        boolean known = route.primary != Membership.NOBODY;
        if (now - route.askedAt < searchEvery() || (known && now - route.confirmedAt < confirmEvery())) {
            return;
        }
        route.askedAt = now;
        if (known && route.doubtedSince == 0) {
            junctions.askWhoLeads(route.primary, route.group);
        } else {
            replicasOf(route).forEach(node -> junctions.askWhoLeads(node, route.group));
        }
        if (route.doubtedSince == 0) {
            route.doubtedSince = now;
        } else {
            searchesUntil = now + confirmEvery();
        }
        if (seemsCutOff(route, now)) {
            relays.tellAll(relay -> relay.moveOnFrom(route.group, SEARCH_EVERY_MILLIS));
        }
    }

    /** While any replica answers, the primary is probably just slow, and would be slower if every client moved. */
    private boolean seemsCutOff(Route route, long now) {
        long silence = now - Math.max(route.doubtedSince, route.heardAt);
        // Longer than an election, or one that is a little slow would uproot the clients of every node.
        return silence >= giveUp() * 3 / 2
                || now - Math.max(route.doubtedSince, route.leaderlessAt) >= giveUp() * PATIENT_TIMEOUTS
                || (silence >= giveUp() * 3 / 5 && peers.millisAlone() >= giveUp() * 4 / 5)
                || (now - route.heardAt >= giveUp() * 4 / 5 && hearsNoReplicaOf(route));
    }

    /** True a little before the others elect a primary, so that this node's clients are with them by then. */
    private boolean hearsNoReplicaOf(Route route) {
        List<Integer> others = replicasOf(route).filter(node -> node != self).toList();
        return !others.isEmpty() && others.stream().allMatch(node -> peers.unansweredMillis(node) >= giveUp() * 4 / 5);
    }

    private long confirmEvery() {
        return peers.patience(CONFIRM_EVERY_MILLIS);
    }

    private long searchEvery() {
        return peers.patience(SEARCH_EVERY_MILLIS);
    }

    private long giveUp() {
        return peers.patience(giveUpMillis);
    }

    private Stream<Integer> replicasOf(Route route) {
        return Stream.of(route.voters.stream(), map.nodesOf(route.group).stream(), Stream.of(route.primary))
                .flatMap(nodes -> nodes)
                .filter(node -> node != Membership.NOBODY)
                .distinct();
    }

    private void resendAllTo(int node) {
        for (Route route : routes.values()) {
            if (route.primary == node) {
                relays.resendTo(route.group);
            }
        }
    }

    private void learnGroups(int[] ids) {
        if (Arrays.stream(ids).allMatch(id -> Arrays.binarySearch(groupIds, id) >= 0)) {
            return;
        }
        int[] known = IntStream.concat(Arrays.stream(groupIds), Arrays.stream(ids))
                .distinct()
                .sorted()
                .toArray();
        groupIds = known;
        relays.tellAll(relay -> relay.useGroups(known));
    }

    private Route route(int group) {
        Route route = routes.get(group);
        if (route == null) {
            List<Integer> planned = map.nodesOf(group);
            route = new Route(group, planned.isEmpty() ? Membership.NOBODY : planned.getFirst());
            routes.put(group, route);
        }
        return route;
    }
}
