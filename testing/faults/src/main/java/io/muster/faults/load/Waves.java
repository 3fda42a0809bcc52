package io.muster.faults.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** A load that plays one wave of calls after another, and checks each itself. A wave that throws is wrong, and the last. */
public abstract class Waves implements Load {
    private final List<String> wrongWaves = new ArrayList<>();
    private final Thread thread;
    private int played;
    private volatile boolean finishing;

    Waves(long pauseNanos) {
        thread = Thread.ofVirtual().unstarted(() -> playUntilFinished(pauseNanos));
    }

    abstract void play(int wave);

    /** The last step of a subclass's constructor. */
    final void start() {
        thread.start();
    }

    final void reportWrong(String problem) {
        wrongWaves.add(problem);
    }

    @Override
    public final void finish() throws InterruptedException {
        finishing = true;
        thread.join();
    }

    /** Once finished. */
    public final List<String> wrongWaves() {
        return wrongWaves;
    }

    /** Once finished. */
    public final int rounds() {
        return played;
    }

    private void playUntilFinished(long pauseNanos) {
        try {
            for (; !finishing; played++) {
                play(played);
                LockSupport.parkNanos(pauseNanos);
            }
        } catch (RuntimeException e) {
            reportWrong("wave " + played + " failed: " + e);
        }
    }
}
