package io.muster.simulation.kernel;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** An event loop's thread. It wakes a moment after work arrives, runs all that has gathered, and takes a turn. */
public final class SimulatedThread implements Executor {
    public static final long SLEEP = Long.MAX_VALUE;

    private final World world;
    private final SimulatedProcess process;
    private final LongSupplier wakeDelay;
    private final LongSupplier turn;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean waking;
    private long turnDue = SLEEP;
    private long alarm = SLEEP;

    /** The turn returns how long the thread may sleep if no work comes, or {@link #SLEEP}. */
    public SimulatedThread(World world, SimulatedProcess process, LongSupplier wakeDelay, LongSupplier turn) {
        this.world = world;
        this.process = process;
        this.wakeDelay = wakeDelay;
        this.turn = turn;
    }

    @Override
    public void execute(Runnable task) {
        if (process.isAlive()) {
            tasks.add(task);
            wake();
        }
    }

    public void wake() {
        if (!waking) {
            waking = true;
            process.after(wakeDelay.getAsLong(), () -> {
                waking = false;
                work();
            });
        }
    }

    private void work() {
        for (int batch = tasks.size(); batch > 0 && process.isAlive(); batch--) {
            tasks.remove().run();
        }
        long sleep = process.isAlive() ? turn.getAsLong() : SLEEP;
        turnDue = sleep == SLEEP ? SLEEP : world.now() + sleep;
        if (sleep == 0) {
            wake();
        } else {
            setAlarm();
        }
    }

    /** An alarm that rings early is set again, which is cheaper than a new event for every turn. */
    private void setAlarm() {
        if (turnDue >= alarm) {
            return;
        }
        long time = turnDue;
        alarm = time;
        process.after(time - world.now(), () -> {
            if (alarm == time) {
                alarm = SLEEP;
                if (world.now() >= turnDue) {
                    work();
                } else {
                    setAlarm();
                }
            }
        });
    }
}
