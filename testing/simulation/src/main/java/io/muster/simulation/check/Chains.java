package io.muster.simulation.check;

import io.muster.simulation.kernel.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The order within a namespace's chains. To their caller a chain's calls all overlap, so each is narrowed to the time
 * from when it first reached a replica until the next one did. It must have had its whole effect by then.
 */
final class Chains {
    /** By identity. */
    private final Map<Object, Link> links = new HashMap<>();

    private static final class Link {
        long began = Exchange.NEVER;

        /** The calls that may begin, side by side, once this one and those beside it have succeeded. */
        List<Link> next = List.of();
    }

    void add(List<List<String>> stages) {
        List<Link> next = List.of();
        for (List<String> identities : stages.reversed()) {
            List<Link> stage = identities.stream()
                    .map(identity -> links.computeIfAbsent(identity, _ -> new Link()))
                    .toList();
            for (Link link : stage) {
                link.next = next;
            }
            next = stage;
        }
    }

    void began(String identity, long instant) {
        Link link = links.get(identity);
        if (link != null) {
            link.began = Math.min(link.began, instant);
        }
    }

    /** Null stands for a call that had no effect. One that is in no chain is returned as it is. */
    @Nullable
    Exchange narrow(Object identity, @Nullable Exchange call) {
        Link link = links.get(identity);
        if (link == null) {
            return call;
        }
        long nextBegan = link.next.stream().mapToLong(next -> next.began).min().orElse(Exchange.NEVER);
        if (nextBegan < link.began) {
            throw new Violation("the next call of its chain began before " + identity + ": " + call);
        }
        if (nextBegan != Exchange.NEVER && (call == null || !(call.isOk() || call.isUnknown()))) {
            throw new Violation("a chain went on after " + identity + " had failed: " + call);
        }
        if (call == null || (link.began == Exchange.NEVER && call.isUnknown())) {
            return null;
        }
        if (link.began > call.answered()) {
            throw new Violation(identity + " was answered before a call with that number began: " + call);
        }
        return call.during(link.began, call.answered()).endingBy(nextBegan);
    }
}
