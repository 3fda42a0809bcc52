package io.muster.client.engine.calls;

import static io.muster.client.engine.calls.Time.NEVER;
import static io.muster.client.engine.calls.Time.SECONDS;

import io.muster.client.DidNotHappenException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The handlers of the requests that have no outcome yet, and the requests whose callers are about to be told. */
public final class OpenRequests extends LinkedItems<Handler> {
    public static final long USUAL_DEADLINE = 30 * SECONDS;

    public final Calls calls;
    public final long defaultDeadline;
    private final boolean isDeadlineChosen;
    private List<Request<?>> finished = List.of();

    /** No deadline is due before this. One bound for all requests saves each a timer. */
    private long due = NEVER;

    /** A deadline that the user did not choose is put off until then. */
    private long patientUntil = Long.MIN_VALUE;

    public OpenRequests(Calls calls, @Nullable Duration deadline) {
        this.calls = calls;
        isDeadlineChosen = deadline != null;
        defaultDeadline = deadline == null ? USUAL_DEADLINE : Time.nanos(deadline);
    }

    /** Starts the request's clocks, and its handler. */
    public void begin(Handler handler, long now) {
        Request<?> request = handler.request;
        CallOptions options = request.options;
        request.handler = handler;
        request.waitLimitAt = options.waitLimit() == null ? NEVER : now + Time.nanos(options.waitLimit());
        if (options.deadline() != null) {
            handler.deadline = now + Time.nanos(options.deadline());
        } else if (options.waitLimit() != null) {
            Duration eachWait = Duration.ofNanos(Time.nanos(options.waitLimit()));
            handler.deadline = now + Time.nanos(eachWait.multipliedBy(request.body.mostWaits())) + defaultDeadline;
        } else {
            handler.deadline = request.kind == Request.Kind.WAIT ? NEVER : now + defaultDeadline;
        }
        due = Math.min(due, handler.deadline);
        link(handler);
        handler.begin(now);
    }

    /** For a request that has been given its value or failure. */
    void finish(Request<?> request) {
        remove(request);
        finished = finished.isEmpty() ? new ArrayList<>(2) : finished;
        finished.add(request);
    }

    public void fail(Request<?> request, RuntimeException failure) {
        request.failure = failure;
        finish(request);
    }

    /** Does nothing if the request has an outcome. */
    public void giveUp(Request<?> request, String why, long now) {
        Handler handler = request.handler;
        if (handler != null) {
            finish(request); // First, so that its caller is told before those of the requests that follow it.
            request.failure = handler.giveUp(why, now);
        }
    }

    /** As {@link #giveUp}, but tells the caller nothing. False if the request has an outcome. */
    public boolean withdraw(Request<?> request, long now) {
        Handler handler = request.handler;
        if (handler != null) {
            remove(request);
            handler.abandon(now);
        }
        return handler != null;
    }

    /** Tells their callers oldest first, but ends them backwards, or one could start the next. */
    public void giveUpAll(Predicate<Handler> which, String why, long now) {
        giveUpAll(
                all().stream()
                        .filter(which)
                        .<Request<?>>map(handler -> handler.request)
                        .toList(),
                why,
                now);
    }

    public void giveUpAll(List<Request<?>> requests, String why, long now) {
        int before = finished.size();
        for (int i = requests.size() - 1; i >= 0; i--) {
            giveUp(requests.get(i), why, now);
        }
        if (finished.size() > before) {
            Collections.reverse(finished.subList(before, finished.size()));
        }
    }

    /** For a client that has sent none of its user's calls. */
    public void refuseAll(Result refusal, long now) {
        List<Handler> refused = all();
        giveUpAll(handler -> true, refusal.message(), now);
        for (Handler handler : refused) {
            handler.request.failure = new DidNotHappenException(refusal.status(), refusal.message());
        }
    }

    /** Requests are in a line that is moving, so only a deadline that the user chose may end them. */
    public void noteProgress(long now) {
        if (!isDeadlineChosen) {
            patientUntil = now + USUAL_DEADLINE;
        }
    }

    public long due() {
        return due;
    }

    /** Gives up the requests whose deadlines have passed. */
    public void expire(String why, long now) {
        giveUpAll(handler -> now >= deadlineOf(handler), why, now);
        due = all().stream().mapToLong(this::deadlineOf).min().orElse(NEVER);
    }

    public List<Request<?>> takeFinished() {
        List<Request<?>> taken = finished;
        if (!taken.isEmpty()) {
            finished = List.of();
        }
        return taken;
    }

    private long deadlineOf(Handler handler) {
        return handler.request.options.deadline() == null ? Math.max(handler.deadline, patientUntil) : handler.deadline;
    }

    private void remove(Request<?> request) {
        if (request.handler != null) {
            unlink(request.handler);
            request.handler = null;
        }
    }
}
