package io.muster.simulation.cluster;

import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.SimulatedProcess;
import io.muster.simulation.kernel.World;
import io.muster.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/** A machine's disk, and the time that its work takes. */
public final class Drive {
    private final World world;
    private final Dice dice;
    private final MemoryDisk disk;
    private final long latency;
    private final List<Runnable> underWay = new ArrayList<>();
    private final Map<Integer, Long> loggedAloneAt = new TreeMap<>();
    private long stalledUntil;
    private long slowness;

    Drive(World world, long latency) {
        this.world = world;
        this.dice = world.newDice();
        this.disk = new MemoryDisk(dice.split());
        this.latency = latency;
    }

    public MemoryDisk disk() {
        return disk;
    }

    /** By group, when this folder last held it whole while it logged an entry as some group's only voter. */
    public Map<Integer, Long> loggedAloneAt() {
        return new TreeMap<>(loggedAloneAt);
    }

    void noteLoggingAlone(int group) {
        loggedAloneAt.put(group, world.now());
    }

    /** For a folder that has been put here. */
    public void setLoggedAloneAt(Map<Integer, Long> times) {
        loggedAloneAt.clear();
        loggedAloneAt.putAll(times);
    }

    /** No write or sync ends in this time, while the rest of the node runs on. */
    public void stall(long duration) {
        stalledUntil = Math.max(stalledUntil, world.now() + duration);
    }

    public void endStall() {
        stalledUntil = 0;
    }

    /** Each write, sync and look at the free space takes this much longer, until it is set to 0. */
    public void slowBy(long delay) {
        slowness = delay;
    }

    Executor writerFor(SimulatedProcess process) {
        return task -> {
            if (process.isAlive()) {
                underWay.add(task);
                runWhenReady(process, task, slowness + dice.nextLong(latency / 2, 2 * latency));
            }
        };
    }

    private void runWhenReady(SimulatedProcess process, Runnable task, long delay) {
        process.after(delay, () -> {
            if (world.now() < stalledUntil) {
                runWhenReady(process, task, Math.min(stalledUntil - world.now(), 50 * latency));
            } else {
                underWay.remove(task);
                task.run();
            }
        });
    }

    /** The process has died, and the work that was under way stops after any of its system calls. */
    void interrupt() {
        for (Runnable task : List.copyOf(underWay)) {
            disk.haltAfter(dice.oneOf(0, 1, 1, 2, 3, 5, 8));
            task.run();
            world.tally().count("died in the middle of a write");
        }
        underWay.clear();
        disk.crashProcess();
    }
}
