package io.muster.placement.map;

import java.util.List;

/**
 * What a node knows of one of its replicas.
 *
 * @param end the first slot past the group's range, or -1 while the replica has no state
 * @param primary the primary's node id, or -1
 * @param membershipVersion rises by one with each change of voters or learners
 * @param lagging at the primary: members that are silent, recovering or far behind
 * @param waitingFor while recovering: the nodes whose word this replica still needs
 * @param lost whether the replica is known to have lost data and has not been refilled
 * @param copied whether the node's files are a copy that nothing has yet shown to be current
 * @param restoring whether a restore has closed the group and not yet opened it
 * @param differs whether an audit has found the group's replicas to differ, and none since has found them equal
 * @param calls calls and reads served as primary since the node started
 */
public record ReplicaReport(
        int group,
        int end,
        long term,
        int primary,
        long membershipVersion,
        List<Integer> voters,
        List<Integer> learners,
        List<Integer> lagging,
        boolean recovering,
        List<Integer> waitingFor,
        boolean lost,
        boolean copied,
        boolean restoring,
        boolean differs,
        long appliedIndex,
        long calls,
        long objects,
        long waiters,
        long bytes) {}
