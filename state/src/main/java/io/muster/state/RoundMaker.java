package io.muster.state;

import io.muster.objects.Program;
import io.muster.protocol.ByteReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Runs an object's calls in arrival order, without changing it. Those that wait are tried again after every change,
 * ahead of later ones. Equal calls are tried once, so a thousand workers that wait for the same thing cost one attempt.
 */
final class RoundMaker {
    private static final int MAX_ENDINGS = 8192;

    /** Equal calls, from the first that has not ended. */
    private static final class Line {
        final Iterator<Long> rest;
        long first;
        /** The state that the last attempt found and left, and that attempt's result. */
        byte @Nullable [] sawState;

        byte[] result = {};

        Line(Iterator<Long> calls) {
            first = calls.next();
            rest = calls;
        }
    }

    private final OwnObject object;
    private final Program program;
    private final long stamp;
    private final Queue<Line> ready = new PriorityQueue<>(Comparator.comparingLong(line -> line.first));
    private final List<Line> waiting = new ArrayList<>();
    private final List<Round.Ending> endings = new ArrayList<>();
    private byte[] state;
    private long triedThrough;
    private long nanos;
    private long resultBytes;

    RoundMaker(OwnObject object, OwnType code, Program program) {
        this.object = object;
        this.program = program;
        stamp = code.stamp();
        state = object.state();
        triedThrough = object.triedThrough(code);
        for (NavigableSet<Long> alike : object.alikeCalls()) {
            (alike.first() <= triedThrough ? waiting : ready).add(new Line(alike.iterator()));
        }
    }

    long nanos() {
        return nanos;
    }

    Round make(long maxNanos, long maxBytes) {
        while (!ready.isEmpty() && nanos < maxNanos && resultBytes < maxBytes && endings.size() < MAX_ENDINGS) {
            attempt(ready.remove());
        }
        return new Round(
                object.revision(),
                stamp,
                endings,
                state == object.state() ? null : state,
                ready.isEmpty() ? object.lastCall() : triedThrough);
    }

    private void attempt(Line line) {
        if (line.sawState == state) {
            end(line, false);
            return;
        }
        ByteReader request = object.request(line.first);
        Program.Run run = program.run(object.typeName(), state, request.text(), request);
        nanos += run.nanos();
        byte[] result = run.result();
        if (result == null) {
            triedThrough = line.first;
            waiting.add(line);
            return;
        }
        line.result = result;
        line.sawState = state;
        if (run.state() != state) {
            state = run.state();
            triedThrough = -1;
            ready.addAll(waiting);
            waiting.clear();
        }
        end(line, run.repeatable());
    }

    private void end(Line line, boolean checkable) {
        resultBytes += !endings.isEmpty() && endings.getLast().result() == line.result ? 0 : line.result.length;
        endings.add(new Round.Ending(line.first, line.result, checkable));
        if (line.rest.hasNext()) {
            line.first = line.rest.next();
            ready.add(line);
        }
    }
}
