package io.muster.client.engine;

import io.muster.client.engine.calls.Environment;
import io.muster.client.engine.calls.Time;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Runs one client's periodic actions. They share a timer, so starting and stopping one is cheap. Thread-safe. */
public final class Heartbeats {
    private final Environment environment;
    private final Map<Runnable, Long> periods = new LinkedHashMap<>();
    private long nextBeat = Time.NEVER;

    Heartbeats(Environment environment) {
        this.environment = environment;
    }

    /** Runs the action, which must not block, at least once in every period. */
    public synchronized void start(Runnable action, Duration period) {
        periods.put(action, Time.nanos(period));
        beatWithin(Time.nanos(period));
    }

    public synchronized void stop(Runnable action) {
        periods.remove(action);
    }

    private void beatWithin(long nanos) {
        long due = environment.nanoTime() + nanos;
        if (due < nextBeat) {
            nextBeat = due;
            environment.runAfter(nanos, () -> takeActions(due).forEach(Runnable::run));
        }
    }

    private synchronized List<Runnable> takeActions(long due) {
        if (due != nextBeat) {
            return List.of();
        }
        nextBeat = Time.NEVER;
        periods.values().stream().min(Long::compare).ifPresent(this::beatWithin);
        return List.copyOf(periods.keySet());
    }
}
