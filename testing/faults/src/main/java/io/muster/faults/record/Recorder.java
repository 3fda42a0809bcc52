package io.muster.faults.record;

import io.muster.client.Muster;
import io.muster.simulation.check.Exchange;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Makes callers, and keeps every exchange of theirs. Thread-safe. */
public final class Recorder implements AutoCloseable {
    /** Longer than any outage that a test causes, so a call that misses it was not merely slow. */
    public static final Duration DEADLINE = Duration.ofSeconds(90);

    private final Supplier<Muster.Builder> clients;
    private final long origin = System.nanoTime();
    private final Queue<RecordingCaller> callers = new ConcurrentLinkedQueue<>();
    private final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();
    private final LongAdder begun = new LongAdder();
    private final LongAdder ended = new LongAdder();

    /** The supplier makes a new builder each time, which knows the cluster and the namespace. */
    public Recorder(Supplier<Muster.Builder> clients) {
        this.clients = clients;
    }

    /** A client with default settings, all of whose calls should be answered. */
    public RecordingCaller caller(String name) {
        return caller(name, false, UnaryOperator.identity());
    }

    public RecordingCaller caller(String name, boolean probe, UnaryOperator<Muster.Builder> settings) {
        RecordingCaller caller = new RecordingCaller(
                this,
                name,
                probe,
                settings.apply(clients.get().deadline(DEADLINE)).build());
        callers.add(caller);
        return caller;
    }

    /** A probe that talks to one node, whatever becomes of it. */
    public RecordingCaller pinnedTo(String address) {
        return caller(
                "pinned to " + address,
                true,
                client -> client.addresses(address).pinned());
    }

    /** Nanoseconds on the record's clock. */
    public long now() {
        return System.nanoTime() - origin;
    }

    /** The exchanges that have ended so far. */
    public List<Exchange> exchanges() {
        return List.copyOf(exchanges);
    }

    /** Closes every caller, and returns once the calls that were under way are in the record as unanswered. */
    @Override
    public void close() {
        for (RecordingCaller caller = callers.poll(); caller != null; caller = callers.poll()) {
            caller.close();
        }
        while (ended.sum() < begun.sum()) {
            LockSupport.parkNanos(1_000_000);
        }
    }

    long begin() {
        begun.increment();
        return now();
    }

    void end(Exchange exchange) {
        exchanges.add(exchange);
        ended.increment();
    }
}
