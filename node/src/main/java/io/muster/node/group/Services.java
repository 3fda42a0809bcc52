package io.muster.node.group;

import io.muster.node.NodeSettings;
import io.muster.node.PathCounters;
import io.muster.node.link.Junctions;
import io.muster.node.link.NodeClock;
import io.muster.node.link.Peers;
import io.muster.placement.ClusterMap;
import io.muster.state.GroupState;
import io.muster.state.Replies;
import io.muster.storage.Store;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What all of a node's replicas share. Used on the node's thread. */
public record Services(
        int self,
        NodeSettings settings,
        NodeClock clock,
        RandomGenerator random,
        Store store,
        GroupState.Factory states,
        Executor nodeThread,
        Executor backupThread,
        Peers peers,
        Junctions junctions,
        Replies replies,
        Condition condition,
        MemoryBudget memory,
        PathCounters counters,
        Supplier<ClusterMap> map) {}
