package io.muster.cli;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Polling for something that another process brings about. */
public final class Patience {
    private Patience() {}

    /** Returns whether the condition came true within the limit. */
    public static boolean await(Duration limit, Duration pause, BooleanSupplier condition) {
        long start = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (Duration.ofNanos(System.nanoTime() - start).compareTo(limit) > 0) {
                return false;
            }
            try {
                Thread.sleep(pause);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw CommandFailure.noAnswer("interrupted");
            }
        }
        return true;
    }
}
