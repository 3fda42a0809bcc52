package io.muster.node.replica;

import io.muster.node.env.NodeClock;
import io.muster.node.env.NodeSettings;
import io.muster.node.identity.ClusterVersion;
import io.muster.node.status.CommitWaits;
import io.muster.placement.map.ClusterMap;
import io.muster.state.api.GroupState;
import io.muster.storage.compat.FolderTrial;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What a replica knows of the node that it is on. Used on the node's thread. */
public record NodeView(
        int self,
        NodeSettings settings,
        NodeClock clock,
        RandomGenerator random,
        GroupState.Factory states,
        FolderTrial trial,
        ClusterVersion version,
        Executor nodeThread,
        CommitWaits commitWaits,
        Supplier<ClusterMap> map) {
    long now() {
        return clock.now();
    }
}
