package io.muster.node.compat.upgrade;

import io.muster.node.compat.upgrade.UpgradeMessage.Poll;
import io.muster.node.compat.upgrade.UpgradeMessage.Report;
import io.muster.node.status.UpgradeStatus;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks every member how far its trial has got. The member with the lowest id does so for all. Several may, since any verdict
 * needs every member's word, and so all of them agree.
 */
final class RollCall {
    private static final long POLL_MILLIS = 200;

    /** A member that has not answered, or polled, for so long is taken to be away. */
    private static final long SILENCE_MILLIS = 2000;

    private static final long DECISIVE_POLL_MILLIS = 10_000;
    private static final int MEMBERS_NAMED = 20;

    private final int self;
    private final Supplier<ClusterMap> map;
    private final TrialGate gate;
    private final String earlierRelease;
    private final Map<Integer, Heard> heard = new TreeMap<>();
    private long outrankedAt;
    private long nextPollAt;
    private @Nullable Poll decisive;

    private record Heard(Report report, long at) {}

    RollCall(int self, Supplier<ClusterMap> map, TrialGate gate, String earlierRelease, long now) {
        this.self = self;
        this.map = map;
        this.gate = gate;
        this.earlierRelease = earlierRelease;
        outrankedAt = now;
    }

    void onPollFrom(int node, long now) {
        outrankedAt = node < self ? now : outrankedAt;
    }

    /** What is to be sent to every member now, if anything. */
    @Nullable
    Poll takeDuePoll(long now) {
        if (now < nextPollAt) {
            return null;
        }
        nextPollAt = now + POLL_MILLIS;
        long rank = members().stream().filter(member -> member.id() < self).count();
        // Few step in at a time, or a large cluster would open links between all its pairs.
        if (now - outrankedAt < SILENCE_MILLIS * (Long.SIZE - Long.numberOfLeadingZeros(rank))) {
            return null;
        }
        heard.values().removeIf(each -> now - each.at >= SILENCE_MILLIS);
        Poll poll = new Poll(now, members().stream().allMatch(this::isReady), summarize());
        decisive = poll.decisive() ? poll : null;
        nextPollAt = poll.decisive() ? now + DECISIVE_POLL_MILLIS : nextPollAt;
        return poll;
    }

    /** Returns every member's report once all have told one poll that they are ready, and until then none. */
    Map<Integer, Report> onReport(int node, Report report, long now) {
        heard.put(node, new Heard(report, now));
        if (!report.obstacle().isEmpty()) {
            nextPollAt = Math.min(nextPollAt, now + POLL_MILLIS);
        }
        Map<Integer, Report> ready = new TreeMap<>();
        for (Member member : members()) {
            Heard last = heard.get(member.id());
            if (decisive == null || last == null || last.report.askedAt() != decisive.askedAt() || !isReady(member)) {
                return Map.of();
            }
            ready.put(member.id(), last.report);
        }
        return ready;
    }

    /** A later map may have more members. */
    private boolean isReady(Member member) {
        Heard last = heard.get(member.id());
        return last != null
                && gate.refusalOf(member.id()) == null
                && last.report.obstacle().isEmpty()
                && last.report.mapVersion() <= map.get().version();
    }

    private String summarize() {
        List<Member> absent = members().stream()
                .filter(member -> !heard.containsKey(member.id()))
                .toList();
        List<Member> emptied =
                absent.stream().filter(member -> gate.isSettled(member.id())).toList();
        String refusal = members().stream()
                .map(member -> gate.refusalOf(member.id()))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        if (refusal != null) {
            return UpgradeStatus.REFUSED + refusal;
        } else if (!emptied.isEmpty()) {
            return "waits for the data folders that release %s left on %s. If one is lost, go back to that release, and let it refill the node on an empty folder"
                    .formatted(earlierRelease, name(emptied));
        } else if (!absent.isEmpty()) {
            return "waits for %s to run this release. If a node is gone for good, go back to release %s and drain it"
                    .formatted(name(absent), earlierRelease);
        }
        return heard.entrySet().stream()
                .filter(each -> !each.getValue().report.obstacle().isEmpty())
                .map(each -> "waits for " + map.get().addressOf(each.getKey()) + ", which "
                        + each.getValue().report.obstacle())
                .findFirst()
                .orElse(ClusterUpgrade.UNDER_WAY);
    }

    private static String name(Collection<Member> members) {
        String named =
                members.stream().limit(MEMBERS_NAMED).map(Member::address).collect(Collectors.joining(", "));
        return members.size() > MEMBERS_NAMED ? named + " and " + (members.size() - MEMBERS_NAMED) + " more" : named;
    }

    private List<Member> members() {
        return map.get().members();
    }
}
