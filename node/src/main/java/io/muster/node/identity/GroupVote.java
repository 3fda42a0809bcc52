package io.muster.node.identity;

import io.muster.replication.Membership;

/**
 * One replica's answer to a node that asks to start over.
 *
 * @param canRefill whether the replica is trusted, and so may stand in for what that node gives up
 */
public record GroupVote(int group, Membership members, boolean canRefill) {}
