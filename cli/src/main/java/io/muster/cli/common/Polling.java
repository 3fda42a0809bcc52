package io.muster.cli.common;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Polling for something that another process brings about. */
public final class Polling {
    private Polling() {}

    /** Returns the first thing that is found within the limit. */
    public static <T> Optional<T> find(Duration limit, Duration pause, Supplier<Optional<T>> search) {
        AtomicReference<T> found = new AtomicReference<>();
        await(limit, pause, () -> {
            search.get().ifPresent(found::set);
            return found.get() != null;
        });
        return Optional.ofNullable(found.get());
    }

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
