package io.muster.node.outlier;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges whether faulty links are this node's fault. While any is faulty, those to all its partners are tried. A node with
 * more faulty links than proven ones is unfit, and to blame if a peer beyond one of them is fit. So when all are unfit, all carry on.
 */
final class PulsedLinks {
    private static final Logger LOG = LoggerFactory.getLogger(PulsedLinks.class);

    /** Time for the trials of the other links to pass. */
    private static final long BLAME_AFTER_MILLIS = 1000;

    private final int self;
    private final Function<Integer, PulsedLink> newLink;
    private final Supplier<Set<Integer>> partners;
    private final Map<Integer, PulsedLink> links = new TreeMap<>();
    private long noWorseAt;
    List<Integer> faulty = List.of();
    List<Integer> proven = List.of();
    boolean isToBlame;

    PulsedLinks(int self, Function<Integer, PulsedLink> newLink, Supplier<Set<Integer>> partners) {
        this.self = self;
        this.newLink = newLink;
        this.partners = partners;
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
        boolean isFit = proven.size() >= faulty.size();
        links.values().forEach(link -> link.isSelfFit = isFit);
        if (!faulty.isEmpty()) {
            partners.get().stream().filter(peer -> peer != self).forEach(peer -> to(peer).tryIfDue(true));
        }
        if (isFit || faulty.stream().noneMatch(peer -> to(peer).isPeerFit)) {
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
