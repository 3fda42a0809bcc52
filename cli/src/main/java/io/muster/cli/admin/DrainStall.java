package io.muster.cli.admin;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.CommandFailure;
import io.muster.placement.map.Member;
import java.time.Duration;

/** Ends the wait for a drain whose receivers have run out of room since its forecast. */
final class DrainStall {
    /** Trimmed logs and finished moves may free room by themselves. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Member member;
    private long unhinderedAtNanos;

    DrainStall(Member member, long nowNanos) {
        this.member = member;
        unhinderedAtNanos = nowNanos;
    }

    void check(ClusterView view, long nowNanos) {
        // A silent node comes back or is given up, and either may let the drain go on.
        boolean allAnswer = view.map().activeMembers().stream()
                .allMatch(each -> view.statuses().containsKey(each.id()));
        String obstacle = allAnswer ? view.whyNoneCanLeave(member.id()) : null;
        if (obstacle == null) {
            unhinderedAtNanos = nowNanos;
        } else if (nowNanos - unhinderedAtNanos > PATIENCE.toNanos()) {
            throw CommandFailure.refused("the drain of " + member.address()
                    + " is blocked, and goes on once that ends, unless you give --cancel: " + obstacle);
        }
    }
}
