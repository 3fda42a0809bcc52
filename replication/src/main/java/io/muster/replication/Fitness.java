package io.muster.replication;

import java.util.function.IntPredicate;

/** How well a follower could lead, from worst to best. */
public enum Fitness {
    /** It is stopping or catching up, or its disk is stalled. */
    UNFIT,
    /** It could be elected, but it is set aside, or faulty links would keep its larger entries from a quorum. */
    HAMPERED,
    /** Its disk has lately been slow. Callers would wait for that disk while it was elected. */
    SLOW,
    FIT;

    /** A link that is not faulty counts towards the quorum if it {@code carries}. */
    static boolean isHampered(RaftState state, IntPredicate carries) {
        ReplicaHost host = state.host;
        Membership membership = state.log.membership();
        for (int voter : membership.voters()) {
            if (host.isLinkFaulty(voter)
                    && !membership.isQuorum(
                            node -> node == state.self || (!host.isLinkFaulty(node) && carries.test(node)))) {
                return true;
            }
        }
        return false;
    }
}
