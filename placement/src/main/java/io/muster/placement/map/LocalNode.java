package io.muster.placement.map;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** What the cluster's housekeeping needs from the node that it runs in. Used on the node's own thread. */
public interface LocalNode {
    int id();

    /** A clock that leaves out the time this node was paused, so that it does not blame its peers. */
    long nowMillis();

    /** Sends to the peer's housekeeping over the control lane. It may be lost, late or repeated. */
    void send(int peer, byte[] message);

    /** When any message last came from the peer, by {@link #nowMillis()}, or -1. */
    long lastHeardMillis(int peer);

    /** Whether a peer has accepted this process as the node. A stray copy must not tell the directory where the node is. */
    boolean isRecognised();

    /** The epoch at which this node's folder last started over, or 0. */
    default long firstEpoch() {
        return 0;
    }

    /** How much data this node may hold. */
    long limitBytes();

    /** The bytes that all the namespaces with each prefix may hold together. None before version 7. */
    default Map<String, Long> tenantQuotas() {
        return Map.of();
    }

    /** Whether its folder has a replica that an audit outvoted, or is about to. */
    boolean keepsOutvotedCopy();

    /** The peers whose replicas its own have seen outvoted, in groups that have not agreed since. */
    List<Integer> outvotedPeers();

    /** This node's replicas, in rising order of group. */
    List<ReplicaReport> replicas();

    /**
     * Calls an idempotent method of a system type through the node's own relay; it may run more than once, and late.
     * The node tries for a few seconds, then completes with a result whose status is {@link Status#NOT_SENT}.
     */
    void call(String type, String name, String method, List<?> arguments, boolean logged, Consumer<byte[]> result);

    /**
     * If this node is the group's primary, takes the next safe step towards these voters: add a learner, promote it
     * once it has caught up, hand over, remove a voter. Call it again until the voters match. A plan older than one
     * that the group has already followed is ignored.
     */
    void moveTo(int group, long planVersion, List<Integer> voters);

    /** Begins to make the other node the primary, and returns true, if this node is it and the other is ready. */
    boolean handOver(int group, int node);

    /** If this node is the primary of a group that owns the slot and is not moving, splits it there. */
    void split(int group, int slot);

    /** Whether this node is the group's primary, and its replicas cannot spare the memory that a split would take. */
    boolean lacksRoomToSplit(int group);

    /** Routes by this map from now on, and keeps it on disk. */
    void useMap(ClusterMap map);
}
