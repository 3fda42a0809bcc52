package io.muster.simulation.cluster;

import io.muster.simulation.kernel.SimulatedProcess;
import io.muster.simulation.kernel.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Knows when a fault last could have reached a client. One that strikes a node or the nodes' network may reach them all. */
public final class Disturbances {
    private final World world;
    private final Map<SimulatedProcess, Long> endByClient = new HashMap<>();
    private final Set<SimulatedProcess> reset = new HashSet<>();
    private long endForAll = Long.MIN_VALUE;
    private int inForce;

    Disturbances(World world) {
        this.world = world;
    }

    /** It lasts until the matching {@link #end}. */
    public void begin() {
        inForce++;
    }

    public void end() {
        inForce--;
        reachAll(0);
    }

    public void reachAll(long duration) {
        endForAll = Math.max(endForAll, world.now() + duration);
    }

    void reach(SimulatedProcess client, long duration) {
        endByClient.merge(client, world.now() + duration, Math::max);
    }

    void noteReset(SimulatedProcess client) {
        reset.add(client);
    }

    /** Only then can a node have taken the client for dead while it lived. */
    public boolean haveReset(SimulatedProcess client) {
        return reset.contains(client);
    }

    public boolean haveSparedNodesSince(long time) {
        return inForce == 0 && endForAll < time;
    }

    public boolean haveSparedSince(SimulatedProcess client, long time) {
        return haveSparedNodesSince(time)
                && client.hasRunSince(time)
                && endByClient.getOrDefault(client, Long.MIN_VALUE) < time;
    }
}
