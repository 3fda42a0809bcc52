package io.muster.node.replica;

import io.muster.node.env.NodeClock;
import io.muster.node.env.NodeSettings;
import io.muster.node.flow.MemoryBudget;
import io.muster.node.flow.NodeCondition;
import io.muster.node.link.Junctions;
import io.muster.node.link.Peers;
import io.muster.node.route.ReplyBatcher;
import io.muster.node.status.PathCounters;
import io.muster.placement.map.ClusterMap;
import io.muster.state.api.GroupState;
import io.muster.storage.FolderTrial;
import io.muster.storage.Store;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What all of a node's replicas share. Used on the node's thread. */
public record ReplicaServices(
        int self,
        NodeSettings settings,
        NodeClock clock,
        RandomGenerator random,
        Store store,
        GroupState.Factory states,
        FolderTrial trial,
        Executor nodeThread,
        Executor followerThread,
        Peers peers,
        Junctions junctions,
        ReplyBatcher replies,
        NodeCondition condition,
        MemoryBudget memory,

        PathCounters counters,
        Supplier<ClusterMap> map) {}
