package io.muster.client.engine;

import static io.muster.client.engine.Time.NEVER;
import static io.muster.client.engine.Time.SECONDS;

import io.muster.client.DidNotHappenException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests that have no outcome yet, with their deadlines, and those whose callers are about to be told. */
final class OpenRequests {
    static final long USUAL_DEADLINE = 30 * SECONDS;

    final long defaultDeadline;
    private final boolean isDeadlineChosen;

    /** The others follow it through {@link Request#older}. */
    private @Nullable Request<?> newest;

    private List<Request<?>> finished = List.of();

    /** No deadline is due before this. One bound for all requests saves each a timer. */
    private long due = NEVER;

    /** A deadline that the user did not choose is put off until then. */
    private long patientUntil = Long.MIN_VALUE;

    OpenRequests(@Nullable Duration deadline) {
        isDeadlineChosen = deadline != null;
        defaultDeadline = deadline == null ? USUAL_DEADLINE : Time.nanos(deadline);
    }

    boolean isEmpty() {
        return newest == null;
    }

    void add(Request<?> request, long now) {
        CallOptions options = request.options;
        request.waitLimitAt = options.waitLimit() == null ? NEVER : now + Time.nanos(options.waitLimit());
        if (options.deadline() != null) {
            request.deadline = now + Time.nanos(options.deadline());
        } else if (options.waitLimit() != null) {
            request.deadline = request.waitLimitAt + defaultDeadline;
        } else {
            request.deadline = request.kind == Request.Kind.WAIT ? NEVER : now + defaultDeadline;
        }
        due = Math.min(due, request.deadline);
        request.older = newest;
        if (newest != null) {
            newest.newer = request;
        }
        newest = request;
    }

    void succeed(Request<?> request, @Nullable Object value) {
        request.value = value;
        finish(request);
    }

    void fail(Request<?> request, RuntimeException failure) {
        request.failure = failure;
        finish(request);
    }

    void end(Request<?> request, Result result) {
        if (result.isOk()) {
            succeed(request, result.value());
        } else {
            fail(request, result.failureOf(request.payload));
        }
    }

    /** Does nothing if the request has an outcome. */
    void giveUp(Request<?> request, String why, long now) {
        Handler handler = request.handler;
        if (handler != null) {
            finish(request); // First, so that its caller is told before those of the requests that follow it.
            request.failure = handler.giveUp(why, now);
        }
    }

    /** As {@link #giveUp}, but tells the caller nothing. False if the request has an outcome. */
    boolean withdraw(Request<?> request, long now) {
        Handler handler = request.handler;
        if (handler != null) {
            remove(request);
            var unused = handler.giveUp("its caller gave it up", now);
        }
        return handler != null;
    }

    /** Oldest first. */
    List<Request<?>> all() {
        List<Request<?>> all = new ArrayList<>();
        for (Request<?> request = newest; request != null; request = request.older) {
            all.add(request);
        }
        Collections.reverse(all);
        return all;
    }

    /** Takes them oldest first, and tells their callers in that order. It ends them backwards, or one could start the next. */
    void giveUpAll(List<Request<?>> requests, String why, long now) {
        int before = finished.size();
        for (int i = requests.size() - 1; i >= 0; i--) {
            giveUp(requests.get(i), why, now);
        }
        if (finished.size() > before) {
            Collections.reverse(finished.subList(before, finished.size()));
        }
    }

    /** For a client that has sent none of its user's calls. */
    void refuseAll(Result refusal, long now) {
        List<Request<?>> refused = all();
        giveUpAll(refused, refusal.message(), now);
        refused.forEach(request -> request.failure = new DidNotHappenException(refusal.status(), refusal.message()));
    }

    /** Requests are in a line that is moving, so only a deadline that the user chose may end them. */
    void noteProgress(long now) {
        if (!isDeadlineChosen) {
            patientUntil = now + USUAL_DEADLINE;
        }
    }

    long due() {
        return due;
    }

    /** Gives up the requests whose deadlines have passed. */
    void expire(String why, long now) {
        due = NEVER;
        List<Request<?>> overdue = new ArrayList<>(0);
        for (Request<?> request : all()) {
            long deadline =
                    request.options.deadline() == null ? Math.max(request.deadline, patientUntil) : request.deadline;
            if (now >= deadline) {
                overdue.add(request);
            } else {
                due = Math.min(due, deadline);
            }
        }
        giveUpAll(overdue, why, now);
    }

    List<Request<?>> takeFinished() {
        List<Request<?>> taken = finished;
        finished = List.of();
        return taken;
    }

    private void finish(Request<?> request) {
        remove(request);
        finished = finished.isEmpty() ? new ArrayList<>(2) : finished;
        finished.add(request);
    }

    private void remove(Request<?> request) {
        if (request.older != null) {
            request.older.newer = request.newer;
        }
        if (request.newer != null) {
            request.newer.older = request.older;
        } else if (newest == request) {
            newest = request.older;
        }
        request.older = request.newer = null;
        request.handler = null;
    }
}
