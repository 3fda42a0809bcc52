package io.muster.ext.deployed;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.ObjectType.Effect;
import io.muster.objects.values.Footprint;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import io.muster.state.core.QuotaSteps;
import io.muster.state.core.Room;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs an object's calls in arrival order, without changing it. Those that wait are tried again after every change,
 * ahead of later ones. Equal calls are tried once, so a thousand workers that wait for the same thing cost one attempt.
 * It copies what it needs of the object, and may then be handed to the code thread.
 */
public final class OutcomeMaker {
    private static final int MAX_ENDINGS = 8192;

    /** An outcome that adds no more than this is paid for by its place in the log. */
    private static final int UNCHARGED_BYTES = 32 << 10;

    private static final byte[] NO_ROOM = Status.FULL.result("a node is short of memory, so the call may not add data");

    private static final byte[] OVER_QUOTA =
            Status.FULL.result("the namespace is over its quota, so the call may not add data");

    /** Equal calls, from the first that has not ended. */
    private static final class Line {
        final byte[] request;
        final long[] calls;
        int ended;
        /** The state that the last attempt found and left, and that attempt's result. */
        byte @Nullable [] sawState;

        byte[] result = {};

        Line(UserObject object, NavigableSet<Long> alike) {
            request = object.request(alike.first());
            // One more than an outcome can end, so that the line is not taken for finished.
            calls = new long[Math.min(alike.size(), MAX_ENDINGS + 1)];
            Iterator<Long> numbers = alike.iterator();
            Arrays.setAll(calls, _ -> numbers.next());
        }

        long first() {
            return calls[ended];
        }
    }

    private final UserType code;
    private final Room room;
    private final LogRules rules;
    private final long revision;
    private final long lastCall;
    private final byte[] stateBefore;
    private final Queue<Line> ready = new PriorityQueue<>(Comparator.comparingLong(Line::first));
    private final List<Line> waiting = new ArrayList<>();
    private final List<UserOutcome.Ending> endings = new ArrayList<>();
    private Set<Long> stagedCalls = Set.of();
    private byte[] state;
    private long triedThrough;
    private long nanos;
    private long resultBytes;
    private long charge;
    private long wanted;
    private long mostAddedByWaits = Long.MAX_VALUE;

    public OutcomeMaker(UserObject object, UserType code, Room room, LogRules rules) {
        this.rules = rules;
        this.room = room;
        this.code = code;
        revision = object.revision();
        long firstDelete = object.firstDelete();
        lastCall = firstDelete == Long.MAX_VALUE
                ? object.lastCall()
                : Objects.requireNonNullElse(object.numbers().lower(firstDelete), -1L);
        stateBefore = object.state();
        state = object.state();
        triedThrough = object.triedThrough(code);
        for (NavigableSet<Long> all : object.alikeCalls()) {
            NavigableSet<Long> alike = firstDelete == Long.MAX_VALUE ? all : all.headSet(firstDelete, false);
            if (!alike.isEmpty()) {
                (alike.first() <= triedThrough ? waiting : ready).add(new Line(object, alike));
            }
        }
    }

    /** A wait may have been let in long before its namespace passed its quota. */
    void keepToQuota(int quotaStep) {
        if (quotaStep >= QuotaSteps.OVER) {
            mostAddedByWaits = quotaStep >= QuotaSteps.PAST_ALL_GROWTH ? 0 : Room.SLIGHT_BYTES;
        }
    }

    /** These calls are tasks' writes, whose workers cannot be refused. */
    void noteStaged(Set<Long> staged) {
        stagedCalls = staged;
    }

    /** These calls must not run. If there are any, the outcome ends only them. */
    void refuse(List<UserOutcome.Ending> refused) {
        endings.addAll(refused);
    }

    public long nanos() {
        return nanos;
    }

    /** What the outcome adds to memory, if that is enough to count. */
    public long charge() {
        return charge;
    }

    /** The room that a call was put off for, or 0. */
    public long wanted() {
        return wanted;
    }

    /** It ends before a call that would take its charge past {@code maxCharge}. */
    public UserOutcome make(Programs programs, long maxNanos, long maxBytes, long maxCharge) {
        if (!endings.isEmpty()) {
            return new UserOutcome(revision, code.stamp(), endings, null, triedThrough);
        }
        Program program = programs.of(code).under(rules);
        while (!ready.isEmpty()
                && wanted == 0
                && nanos < maxNanos
                && resultBytes < maxBytes
                && endings.size() < MAX_ENDINGS) {
            attempt(program, ready.remove(), maxCharge);
        }
        return new UserOutcome(
                revision,
                code.stamp(),
                endings,
                state == stateBefore ? null : state,
                ready.isEmpty() ? lastCall : triedThrough);
    }

    private void attempt(Program program, Line line, long maxCharge) {
        if (line.sawState == state) {
            end(line, false);
            return;
        }
        ByteReader request = new ByteReader(line.request);
        String method = request.text();
        Program.Run run = program.run(code.name(), state, method, request);
        nanos += run.nanos();
        byte[] result = run.result();
        if (result == null) {
            triedThrough = line.first();
            waiting.add(line);
            return;
        }
        boolean staged = stagedCalls.contains(line.first());
        Room allowed = staged ? room.forStagedWrites() : room;
        boolean passesQuota = !staged
                && run.state().length - state.length > mostAddedByWaits
                && code.effectOf(method) == Effect.UPDATES;
        if (passesQuota || !allowed.holds(run.state().length - stateBefore.length, result.length)) {
            line.result = passesQuota ? OVER_QUOTA : NO_ROOM;
            line.sawState = state;
            end(line, false);
            return;
        }
        long cost =
                Footprint.atMost(Math.max(0, run.state().length - stateBefore.length) + resultBytes + result.length);
        if (cost > UNCHARGED_BYTES) {
            if (cost > maxCharge) {
                wanted = cost;
                ready.add(line);
                return;
            }
            charge = cost;
        }
        line.result = result;
        line.sawState = state;
        if (run.state() != state) {
            state = run.state();
            triedThrough = -1;
            ready.addAll(waiting);
            waiting.clear();
        }
        end(line, run.repeatable() && (rules.hasCheckableOutcomes() || result[0] == Status.OK.code()));
    }

    private void end(Line line, boolean checkable) {
        resultBytes += !endings.isEmpty() && endings.getLast().result() == line.result ? 0 : line.result.length;
        endings.add(new UserOutcome.Ending(line.first(), line.result, checkable));
        if (++line.ended < line.calls.length) {
            ready.add(line);
        }
    }
}
