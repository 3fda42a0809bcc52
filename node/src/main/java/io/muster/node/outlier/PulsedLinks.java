package io.muster.node.outlier;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges whether faulty links are this node's fault. While any is faulty, those to its fellow voters are tried, and the node is fit
 * if it can exchange data with a majority in half of its groups. Only a fault on the way to a fit peer counts against a node, so
 * when all are unfit, all carry on. One such fault puts the blame on an unfit node. A fit one must be outnumbered by them.
 */
final class PulsedLinks {
    private static final Logger LOG = LoggerFactory.getLogger(PulsedLinks.class);

    /** Time for the trials of the other links to pass. */
    private static final long BLAME_AFTER_MILLIS = 1000;

    private final int self;
    private final Function<Integer, PulsedLink> newLink;
    private final Supplier<Electorates> electorates;
    private final Map<Integer, PulsedLink> links = new TreeMap<>();
    private long noWorseAt;
    List<Integer> faulty = List.of();
    List<Integer> proven = List.of();
    boolean isToBlame;

    PulsedLinks(int self, Function<Integer, PulsedLink> newLink, Supplier<Electorates> electorates) {
        this.self = self;
        this.newLink = newLink;
        this.electorates = electorates;
    }

    PulsedLink to(int peer) {
        return links.computeIfAbsent(peer, newLink);
    }

    void endPeriod() {
        links.values().forEach(PulsedLink::endPeriod);
    }

    void review(long now) {
        List<Integer> found = peersWhere(PulsedLink::isFaulty);
        if (found.isEmpty() && !faulty.isEmpty()) {
            LOG.info("No link is known to be faulty any more");
        } else if (!found.equals(faulty)) {
            LOG.warn("The links with nodes {} are faulty: heartbeats pass, but data does not", found);
        }
        faulty = found;
        proven = faulty.isEmpty() ? List.of() : peersWhere(PulsedLink::isProven);
        boolean isFit = true;
        if (!faulty.isEmpty()) {
            Electorates groups = electorates.get();
            groups.votersBut(self).forEach(peer -> to(peer).tryIfDue(true));
            isFit = groups.halfHaveAMajority(node -> node == self || proven.contains(node));
        }
        for (PulsedLink link : links.values()) {
            link.isSelfFit = isFit;
        }
        long fitBeyond = faulty.stream().filter(peer -> to(peer).isPeerFit).count();
        if (isFit) {
            // Its own side may be larger than its few partners show.
            links.values().stream()
                    .filter(link -> !link.isFaulty() && link.isHeard())
                    .limit(fitBeyond)
                    .forEach(link -> link.tryIfDue(true));
        }
        if (fitBeyond <= (isFit ? proven.size() + 1 : 0)) {
            noWorseAt = now;
        }
        if (isToBlame != (now - noWorseAt >= BLAME_AFTER_MILLIS)) {
            isToBlame = !isToBlame;
            LOG.warn(isToBlame ? "Most links are faulty: giving up primaries and clients" : "Taking clients again");
        }
    }

    private List<Integer> peersWhere(Predicate<PulsedLink> holds) {
        return links.values().stream().filter(holds).map(link -> link.node).toList();
    }
}
