package io.muster.client.engine;

import static io.muster.client.engine.calls.Time.MILLIS;
import static io.muster.client.engine.calls.Time.NEVER;

import io.muster.client.engine.calls.CallOptions;
import io.muster.client.engine.calls.Environment;
import io.muster.client.engine.calls.Operations;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.leases.LeaseHolder;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.WillCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link WillCalls} with a node for as long as a client has leases. They go on a connection of their own, the lifeline, so
 * that no other call holds them up. Thread-safe, and its callers may hold the engine's lock.
 */
final class Wills implements LeaseHolder.Register {
    /** A lifeline that its client leaves stays open until the node has forgotten its wills, or that would look like a death. */
    static final long LINGER = (WillCalls.KEPT_MILLIS + 1000) * MILLIS;

    /** Most short rounds and quick takes end sooner, and so cost no call. */
    private static final long FIRST_AFTER = 100 * MILLIS;

    private static final long AGAIN_AFTER = LeaseCalls.RENEW_EVERY_MILLIS * MILLIS;
    private static final CallOptions OPTIONS =
            CallOptions.DEFAULTS.withDeadline(Duration.ofMillis(LeaseCalls.TERM_MILLIS));

    /** The leases of any others just expire. */
    private static final int MOST_UNDER_WAY = 128;

    private final Environment environment;
    private final Supplier<Lifeline> opening;
    private final Map<LeaseHolder, Estate> estates = new LinkedHashMap<>(0);
    private @Nullable Lifeline lifeline;
    private long reviewAt = NEVER;
    private int underWay;
    private boolean isClosed;

    /** One more client like the first, without its name. */
    interface Lifeline extends Request.Owner, SpareConnection.Carrier {
        void closeWithoutWaiting();
    }

    private static final class Estate {
        int leases;
        int willsUnderWay;
        long dueAt;
    }

    Wills(Environment environment, Supplier<Lifeline> opening) {
        this.environment = environment;
        this.opening = opening;
    }

    @Override
    public synchronized void add(LeaseHolder holder) {
        if (isClosed || !environment.leavesWills()) {
            return;
        }
        Estate estate = estates.get(holder);
        if (estate == null) {
            estate = new Estate();
            estate.dueAt = environment.nanoTime() + FIRST_AFTER;
            estates.put(holder, estate);
        }
        estate.leases++;
        reviewBy(estate.dueAt);
    }

    @Override
    public synchronized void remove(LeaseHolder holder) {
        Estate estate = estates.get(holder);
        if (estate != null && estate.leases > 0) {
            estate.leases--;
        }
    }

    synchronized void close() {
        isClosed = true;
        estates.clear();
        if (lifeline != null) {
            reviewBy(environment.nanoTime());
        }
    }

    private void reviewBy(long time) {
        if (time < reviewAt) {
            reviewAt = time;
            environment.runAfter(
                    Math.max(0, time - environment.nanoTime()),
                    () -> review(time).forEach(Runnable::run));
        }
    }

    /** Returns what is to be done with the lifeline, which has a lock of its own. */
    private synchronized List<Runnable> review(long plannedAt) {
        List<Runnable> actions = new ArrayList<>();
        if (plannedAt != reviewAt) {
            return actions;
        }
        reviewAt = NEVER;
        long now = environment.nanoTime();
        estates.values().removeIf(estate -> estate.leases == 0 && estate.willsUnderWay == 0);
        estates.forEach((holder, estate) -> {
            if (estate.leases > 0 && estate.dueAt <= now) {
                estate.dueAt = now + AGAIN_AFTER;
                if (underWay < MOST_UNDER_WAY) {
                    actions.add(leave(holder, estate));
                }
            }
        });
        estates.values().stream()
                .filter(estate -> estate.leases > 0)
                .mapToLong(estate -> estate.dueAt)
                .min()
                .ifPresent(this::reviewBy);
        if (estates.isEmpty() && lifeline != null) {
            actions.add(lifeline::closeWithoutWaiting);
            lifeline = null;
        }
        return actions;
    }

    private Runnable leave(LeaseHolder holder, Estate estate) {
        Lifeline carrier = lifeline == null ? opening.get() : lifeline;
        lifeline = carrier;
        Request<Object> will = new Request<>(carrier, OPTIONS, Request.Kind.WAIT, result -> result);
        will.body = Operations.of(holder.type(), holder.object(), WillCalls.WILL, holder.id());
        underWay++;
        estate.willsUnderWay++;
        var unused = will.whenComplete((result, failure) -> onAnswer(estate, failure == null));
        return () -> carrier.submitPaced(will);
    }

    /** If the last one is answered while it is still needed, a new connection has revoked it. */
    private synchronized void onAnswer(Estate estate, boolean isOk) {
        underWay--;
        if (--estate.willsUnderWay == 0) {
            long now = environment.nanoTime();
            estate.dueAt = isOk ? now : estate.dueAt;
            reviewBy(now);
        }
    }
}
