package io.muster.simulation.kernel;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run's clock, events, chance and trace. One thread runs the events in order of time, and of scheduling within an
 * instant, so the seed decides everything.
 */
public final class World {
    /** More events than this in one instant means that something spins without letting time pass. */
    private static final int MAX_EVENTS_PER_INSTANT = 2_000_000;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final HashStream64 traceHash = Hashing.komihash5_0().hashStream();
    private final Tally tally = new Tally();
    private final Dice dice;
    private final @Nullable Consumer<String> trace;
    private long now;
    private long scheduled;
    private int eventsThisInstant;
    private long mostEvents = Long.MAX_VALUE;

    private record Event(long time, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return time != other.time ? Long.compare(time, other.time) : Long.compare(order, other.order);
        }
    }

    /** The trace, if there is one, gets a line for each thing that happens. It does not change the run. */
    public World(long seed, @Nullable Consumer<String> trace) {
        this.dice = new Dice(seed);
        this.trace = trace;
    }

    /** The run fails once it has scheduled so many. */
    public void limitEvents(long most) {
        mostEvents = most;
    }

    public long now() {
        return now;
    }

    public Dice newDice() {
        return dice.split();
    }

    public Tally tally() {
        return tally;
    }

    public void after(long delay, Runnable action) {
        at(now + delay, action);
    }

    public void at(long time, Runnable action) {
        events.add(new Event(Math.max(time, now), scheduled++, action));
    }

    public void runFor(long duration) {
        runUntil(() -> false, duration);
    }

    /** Asks after each event whether the goal has been reached. Returns false if the time ran out first. */
    public boolean runUntil(BooleanSupplier goal, long limit) {
        long end = now + limit;
        while (!goal.getAsBoolean()) {
            if (events.isEmpty() || events.element().time > end) {
                now = end;
                return false;
            }
            run(events.remove());
        }
        return true;
    }

    /** As {@link #runUntil}, for a goal that is too costly to ask about after each event. */
    public boolean pollUntil(BooleanSupplier goal, long interval, long limit) {
        long end = now + limit;
        while (!goal.getAsBoolean()) {
            if (now >= end) {
                return false;
            }
            runFor(interval);
        }
        return true;
    }

    private void run(Event event) {
        eventsThisInstant = event.time == now ? eventsThisInstant + 1 : 0;
        if (eventsThisInstant > MAX_EVENTS_PER_INSTANT) {
            throw new Violation("time has stopped: something keeps asking to run again at once");
        }
        if (scheduled > mostEvents) {
            throw new Violation("the run does not end: it has scheduled over " + mostEvents + " events");
        }
        now = event.time;
        event.action.run();
    }

    /** Makes bytes that crossed the network, and when they did, part of the run's fingerprint. */
    public void witness(byte[] bytes) {
        traceHash.putLong(now).putBytes(bytes);
    }

    public long traceHash() {
        return traceHash.getAsLong();
    }

    public boolean isTracing() {
        return trace != null;
    }

    public void note(Object who, Object what) {
        if (trace != null) {
            trace.accept(String.format(Locale.ROOT, "%11.6f %-10s %s", (double) now / Nanos.SECOND, who, what));
        }
    }

    /** Counts something worth knowing that a run reached, and traces it. */
    public void count(Object who, String what) {
        tally.count(what);
        note(who, what);
    }
}
