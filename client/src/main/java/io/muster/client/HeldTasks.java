package io.muster.client;

import io.muster.client.engine.calls.CallOptions;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.leases.LeaseHolder;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The tasks of a worker's last claim that it has yet to finish. Their lease is renewed meanwhile. Thread-safe. */
final class HeldTasks {
    static final int RENEWALS_PER_LEASE = 3;

    /** Renewals of a shorter lease that keep coming late are kept this far apart, or they would crowd the tasks' own calls out of a slow log. */
    private static final Duration LATE_SPACING = Duration.ofSeconds(1);

    /** A late renewal that follows so many prompt ones may just have met a pause, which takes nothing from the lease. */
    private static final int PROMPT_RUN = 2;

    private static final Set<Status> CANCELLING =
            Set.of(Status.ABORTED, Status.DELETED, Status.NO_NAMESPACE, Status.DROPPED);

    private final Caller caller;
    private final String name;
    private final long worker;
    private final Duration lease;
    private final Runnable renewal = this::renew;

    private long[] asGranted = {};
    private long[] tasks = {};
    private int first;

    /** How many of the tasks before the first have finished and wait to be sent. */
    private int unsent;

    private int grants;
    private boolean leaseEnded;
    private boolean released;
    private boolean hasWill;

    /** A body hears that its set has ended only from renewals, so they go on for it even without a lease. */
    private boolean isInBody;

    /** One at a time on each connection, or a slow cluster would get renewals faster than it answers them. */
    private boolean renewing;

    private boolean renewingApart;
    private long beatsBeforeRedial;
    private long beatsUnanswered;
    private long beatsToRest;
    private long promptInARow = PROMPT_RUN;
    private volatile @Nullable MusterException cancellation;

    record Failure(String error, byte[] traceback) {}

    HeldTasks(Caller caller, String name, long worker, Duration lease) {
        this.caller = caller.with(CallOptions.DEFAULTS);
        this.name = name;
        this.worker = worker;
        this.lease = lease;
    }

    synchronized void take(long[] granted) {
        if (released || granted.length == 0) {
            return;
        }
        asGranted = granted;
        tasks = TaskCalls.tasksIn(granted);
        first = unsent = 0;
        grants++;
        leaseEnded = false;
        leaveWill();
        caller.engine().heartbeats().start(renewal, lease.dividedBy(RENEWALS_PER_LEASE));
    }

    /** So that the set hears of the worker's death. */
    synchronized void leaveWill() {
        if (!hasWill && !released) {
            hasWill = true;
            caller.engine().wills().add(holder());
        }
    }

    synchronized boolean mayFinishTogether() {
        return asGranted.length > tasks.length;
    }

    private LeaseHolder holder() {
        return new LeaseHolder(TaskCalls.TYPE, name, worker);
    }

    /** Why no attempt can count any more, if a renewal has found that. */
    @Nullable
    MusterException cancellation() {
        MusterException found = cancellation;
        return found == null ? null : new DidNotHappenException(found.status(), String.valueOf(found.getMessage()));
    }

    /** The attempt can no longer finish, even if its body goes on, and giving it back aborts the set. */
    MusterException refuseAsTooLarge(String reason) {
        MusterException refusal = new DidNotHappenException(Status.TOO_LARGE, reason);
        cancellation = refusal;
        return refusal;
    }

    void requireWanted() {
        MusterException found = cancellation();
        if (found != null) {
            throw found;
        }
    }

    synchronized int size() {
        return tasks.length - first;
    }

    boolean isEmpty() {
        return size() == 0;
    }

    /**
     * Tells the set that the worker is at its first task, if the grant asks for that. It fails only if no attempt can count
     * any more, since the body's own renewals say the same later.
     */
    CompletableFuture<?> announceFirst() {
        Request<Object> renew;
        synchronized (this) {
            if (isEmpty() || !TaskCalls.isToAnnounce(asGranted[first])) {
                return CompletableFuture.completedFuture(this);
            }
            renew = renewalVia(caller);
        }
        caller.engine().submitPaced(renew);
        return renew.handle((held, failure) -> {
            noteCancellation(failure);
            requireWanted();
            return this;
        });
    }

    synchronized int beginFirst() {
        if (released) {
            throw new CancellationException();
        }
        isInBody = true;
        return (int) tasks[first];
    }

    synchronized void endBody() {
        isInBody = false;
    }

    /** If the lease has ended, the others have been set free, so it drops them too. */
    synchronized void dropFirst() {
        first = leaseEnded ? tasks.length : Math.min(first + 1, tasks.length);
    }

    synchronized void leaveFirstUnsent() {
        first = Math.min(first + 1, tasks.length);
        unsent++;
    }

    synchronized void onSent() {
        unsent = 0;
    }

    synchronized boolean hasEnded() {
        return leaseEnded;
    }

    synchronized void dropAll() {
        first = tasks.length;
    }

    /** A call of {@code hold}, or a finish that claims, gives it a lease, even if the last had ended. */
    synchronized void expectLease() {
        grants++;
        leaseEnded = false;
    }

    /** Gives them all back, and any parts. With a failure, the attempt at the first counts as failed. */
    CompletableFuture<?> release(@Nullable Failure failure, boolean holdsParts) {
        Request<Object> release;
        synchronized (this) {
            released = true;
            if (hasWill) {
                hasWill = false;
                caller.engine().wills().remove(holder());
            }
            caller.engine().heartbeats().stop(renewal);
            if (isEmpty() && !holdsParts) {
                return CompletableFuture.completedFuture(0L);
            }
            Caller brief = caller.withDeadline(lease); // After that, the client sees it through.
            MusterException found = cancellation;
            if (found != null && found.status() == Status.TOO_LARGE) {
                release = request(caller, "abort", String.valueOf(found.getMessage()));
            } else if (failure == null || found != null || isEmpty()) {
                release = request(brief, "release", worker);
            } else {
                release = request(brief, "fail", worker, tasks[first], failure.error, failure.traceback);
            }
            first = tasks.length;
            unsent = 0;
        }
        release.outlastsClose = true;
        caller.engine().submitPaced(release);
        return release;
    }

    /**
     * A renewal that is still unanswered may be behind large calls, so the next goes on another connection. After a late
     * one it goes on both, or the other connection would again have only the last third of the lease.
     */
    private void renew() {
        Request<Object> own = null;
        Request<Object> spare = null;
        int grant;
        synchronized (this) {
            boolean mayDial = beatsBeforeRedial-- <= 0 && !renewingApart;
            beatsUnanswered = renewing ? beatsUnanswered + 1 : 0;
            if (beatsToRest-- > 0) {
                return;
            }
            if ((isEmpty() && unsent == 0)
                    || (leaseEnded && (!isInBody || cancellation != null))
                    || (renewing && !mayDial)) {
                return;
            }
            if (!renewing) {
                own = renewalVia(caller);
            }
            if (mayDial && (renewing || promptInARow == 0)) {
                spare = renewalVia(caller.withDeadline(lease));
                renewingApart = true;
            }
            renewing = true;
            grant = grants;
        }
        if (own != null) {
            caller.engine().submitPaced(own);
            follow(own, grant, false);
        }
        if (spare != null) {
            var unused = caller.engine().spareConnection().submit(spare);
            follow(spare, grant, true);
        }
    }

    private void follow(Request<Object> renewal, int grant, boolean apart) {
        renewal.whenComplete((held, failure) -> {
            noteCancellation(failure);
            renewed(grant, apart, Boolean.FALSE.equals(held) || cancellation != null);
        });
    }

    /** The unsent come last, since the set takes the worker to be at the first that it names. */
    private Request<Object> renewalVia(Caller via) {
        LongStream behind = Arrays.stream(tasks, Math.max(0, first - unsent), first);
        return request(
                via,
                "renew",
                worker,
                LongStream.concat(Arrays.stream(tasks, first, tasks.length), behind)
                        .toArray());
    }

    private void noteCancellation(@Nullable Throwable failure) {
        if (failure instanceof MusterException refusal && CANCELLING.contains(refusal.status())) {
            cancellation = refusal;
        }
    }

    /** A worker that waits in {@code finish} learns only this way that its lease has ended. */
    private synchronized void renewed(int grant, boolean apart, boolean ended) {
        long pause = LATE_SPACING.minus(lease).dividedBy(lease.dividedBy(RENEWALS_PER_LEASE));
        if (apart) {
            beatsBeforeRedial = pause;
        } else if (beatsUnanswered >= RENEWALS_PER_LEASE) {
            beatsToRest = promptInARow < PROMPT_RUN ? pause : 0;
            promptInARow = 0;
        } else {
            promptInARow++;
        }
        renewing &= apart;
        renewingApart &= !apart;
        leaseEnded |= ended && grant == grants;
    }

    private Request<Object> request(Caller via, String method, Object... arguments) {
        return via.request(Request.Kind.CHANGE, Decoding::anything, TaskCalls.TYPE, name, method, arguments)
                .anonymous();
    }
}
