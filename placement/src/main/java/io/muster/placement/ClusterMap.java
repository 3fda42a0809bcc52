package io.muster.placement;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster's members and groups at one version. Immutable. */
public interface ClusterMap {
    String clusterId();

    /** Where the node listens, or null if it is not a member. */
    @Nullable
    String addressOf(int node);

    /** The addresses of the members that clients should use. */
    List<String> servingAddresses();

    /** Every group's id in rising order, the directory's last. */
    int[] groupIds();

    /** The nodes that hold the group or are meant to, the preferred primary first; empty for an unknown group. */
    List<Integer> nodesOf(int group);

    byte[] encode();
}
