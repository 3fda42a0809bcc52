package io.muster.simulation.kernel;

import java.util.ArrayList;
import java.util.List;

/** One life of a program. Its work waits while it is paused and is lost when it dies. */
public final class SimulatedProcess {
    private final World world;
    private final String name;
    private final List<Runnable> overdue = new ArrayList<>();
    private boolean alive = true;
    private int pauses;
    private long resumedAt = Long.MIN_VALUE;
    private long clockOffset;
    private final double clockDrift;

    /** Its clock starts anywhere, as {@link System#nanoTime} does, and gains {@code clockDrift} seconds a second. */
    public SimulatedProcess(World world, String name, double clockDrift) {
        this.world = world;
        this.name = name;
        this.clockDrift = clockDrift;
        this.clockOffset = world.newDice().nextLong() >> 8;
    }

    public long nanoTime() {
        return clockOffset + world.now() + (long) (world.now() * clockDrift);
    }

    public void jumpClock(long forward) {
        clockOffset += forward;
    }

    public void after(long delay, Runnable work) {
        world.after(delay, () -> run(work));
    }

    /** Runs the work now, or when the process resumes. */
    public void run(Runnable work) {
        if (alive && pauses > 0) {
            overdue.add(work);
        } else if (alive) {
            work.run();
        }
    }

    /** Pauses nest: the process runs again once each has been resumed. */
    public void pause() {
        pauses++;
    }

    public void resume() {
        if (--pauses == 0) {
            resumedAt = world.now();
            List<Runnable> due = List.copyOf(overdue);
            overdue.clear();
            due.forEach(this::run);
        }
    }

    public void kill() {
        alive = false;
        overdue.clear();
    }

    public boolean isAlive() {
        return alive;
    }

    public boolean isRunning() {
        return alive && pauses == 0;
    }

    /** Whether it has been neither paused nor killed since that time of the world's. */
    public boolean hasRunSince(long time) {
        return isRunning() && resumedAt < time;
    }

    @Override
    public String toString() {
        return name;
    }
}
