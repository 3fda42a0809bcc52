package io.muster.client.engine;

import io.muster.protocol.Position;
import io.muster.protocol.PriorSteps;
import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Counts a named client's calls from one checkpoint to the next: changes by object, and reads from the last change or wait. */
final class Positions {
    private static final long FNV_OFFSET = 0xCBF29CE484222325L;
    private static final long FNV_PRIME = 0x100000001B3L;
    private static final Set<MethodEffect> READS =
            EnumSet.of(MethodEffect.READ, MethodEffect.WATCH, MethodEffect.RENEW, MethodEffect.RELEASE);

    final long floor;
    private final ChangeNumbers changes = new ChangeNumbers();
    private final StraySteps straySteps;

    /** Since the anchor. Null if there are none, as a new map is in the cache and a kept one is not. */
    private @Nullable Map<EncodedOperation, Read> reads;

    /** Since the last change. Null if there are none. */
    private @Nullable StepSums steps;

    /** By object. Null unless a chain broke under release 0.3.0 or earlier. */
    private @Nullable Map<String, Gap> gaps;

    /** Stands for the last checkpoint and change. */
    private int stretch;

    private long sequence;
    private long anchor;
    private long branch;

    /** The last of some equal reads, with how many steps had been made before it. */
    record Read(long repeat, PriorSteps steps, int stepsMade) {
        static final Read NONE = new Read(0, PriorSteps.NONE, 0);
    }

    /** The counts that such a release gave to changes which never began: above {@code after}, up to {@code last}. */
    private record Gap(long after, long last) {
        static final Gap NONE = new Gap(0, 0);
    }

    /** How things stood before a call took its position. */
    record Before(
            Request<?> request,
            long anchor,
            int stretch,
            @Nullable Map<EncodedOperation, Read> reads,
            Read lastEqual,
            @Nullable StepSums steps) {}

    Positions(long floor, StraySteps straySteps) {
        this.straySteps = straySteps;
        this.floor = floor;
        sequence = floor;
        beginStretch();
    }

    /** The number of the next change. */
    long sequence() {
        return sequence;
    }

    void continueFrom(long nextChange) {
        sequence = nextChange;
    }

    Set<String> changedObjects() {
        return changes.objects();
    }

    Position take(Request<?> request) {
        EncodedOperation operation = request.payload.current();
        String object = operation.object;
        MethodEffect effect = effectOf(request);
        if (!READS.contains(effect)) {
            Position position = takeEarly(object, sequence);
            passChange(object, position.count());
            return position;
        }
        reads = reads == null ? new HashMap<>(2) : reads;
        Read read = nextRead(request);
        reads.put(operation, read);
        Gap gap = gapOf(object);
        long count = changes.of(object);
        Position position =
                new Position(floor, sequence, count == gap.after ? gap.last : count, read.repeat, anchor, read.steps);
        if (effect == MethodEffect.WATCH || effect == MethodEffect.RELEASE) {
            waitedFor(operation.bytes());
        }
        return position;
    }

    /** For a change that is sent before its turn, in which it must still be {@linkplain #passChange passed}. */
    Position takeEarly(String object, long leastSequence) {
        return new Position(floor, leastSequence, changes.increment(object), 0, 0);
    }

    void passChange(String object, long count) {
        sequence++;
        // The reads after a skipped change have used the anchor of its count.
        anchorAt(count <= gapOf(object).last ? ~anchorOf(object, count) : anchorOf(object, count));
        beginStretch();
    }

    /** Moves later reads, but no change, as release 0.3.0 did for a call of a broken chain that never began. */
    void skip(Request<?> request) {
        if (!isChange(request)) {
            take(request);
            return;
        }
        String object = request.payload.current().object;
        long count = changes.of(object);
        Gap gap = new Gap(count, Math.max(count, gapOf(object).last) + 1);
        gaps = gaps == null ? new HashMap<>() : gaps;
        gaps.put(object, gap);
        anchorAt(anchorOf(object, gap.last));
    }

    Before before(Request<?> request) {
        return new Before(request, anchor, stretch, reads, isChange(request) ? Read.NONE : lastEqual(request), steps);
    }

    /** Undoes the latest {@link #take} that has not been undone. */
    void giveBack(Before before) {
        EncodedOperation operation = before.request.payload.current();
        anchor = before.anchor;
        stretch = before.stretch;
        reads = before.reads;
        steps = before.steps;
        if (isChange(before.request)) {
            changes.decrement(operation.object);
            sequence--;
        } else if (reads != null) {
            reads.put(operation, before.lastEqual);
        }
    }

    /** The stretch, and the last wait in it. The first resume may come back here, but forgets the steps before it. */
    long place(boolean hasResumed) {
        long wait = (anchor + floor * FNV_OFFSET) >>> Integer.SIZE;
        return (long) stretch << Integer.SIZE | (wait & ~3) | (hasResumed ? 2 : 1);
    }

    void begun(Step step) {
        steps = steps == null ? new StepSums() : steps;
        steps.underWay.add(step);
    }

    void ended(Step step, boolean hasOutcome) {
        straySteps.ended(step, hasOutcome);
        if (steps != null) {
            steps.ended(step, hasOutcome);
        }
    }

    /** Later reads are not taken for those before this wait. */
    void waitedFor(byte[] operation) {
        anchorAt(fnv(anchor ^ FNV_OFFSET, operation));
    }

    /** Runs that ended this wait in different ways share no later reads, even after equal changes. */
    void diverged(byte[] wait) {
        branch = fnv(branch ^ FNV_OFFSET, wait);
    }

    static long hashOf(byte[] bytes) {
        return fnv(FNV_OFFSET, bytes);
    }

    static boolean isChange(Request<?> request) {
        return !READS.contains(effectOf(request));
    }

    static boolean movesAnchor(Request<?> request) {
        return effectOf(request) != MethodEffect.READ && effectOf(request) != MethodEffect.RENEW;
    }

    private static MethodEffect effectOf(Request<?> request) {
        return request.kind == Request.Kind.READ ? MethodEffect.READ : request.payload.current().effect;
    }

    private Gap gapOf(String object) {
        return gaps == null ? Gap.NONE : gaps.getOrDefault(object, Gap.NONE);
    }

    private long anchorOf(String object, long count) {
        return hashOf(object.getBytes(StandardCharsets.UTF_8)) + count + branch;
    }

    private Read lastEqual(Request<?> request) {
        return reads == null ? Read.NONE : reads.getOrDefault(request.payload.current(), Read.NONE);
    }

    private Read nextRead(Request<?> request) {
        Read last = lastEqual(request);
        String object = request.payload.current().object;
        int strays = straySteps.bearingOn(object, stretch);
        if (steps == null && strays == 0) {
            return new Read(last.repeat + 1, PriorSteps.NONE, 0);
        }
        StepSums sums = steps == null ? new StepSums() : steps;
        int begun = sums.made.bearingOn(object) + strays;
        StepSums.Sum own = sums.madeBy(request.caller, object);
        // Only the first read after a step starts a count, which then means the same whichever threads make the reads.
        PriorSteps prior = own.latest() > last.stepsMade
                ? new PriorSteps(begun, own.count(), request.caller.equals(CallingThread.SHARED), own.hashes(), 1)
                : last.steps.ofNextRead(begun);
        return new Read(last.repeat + 1, prior, sums.madeCount());
    }

    private void beginStretch() {
        stretch = (int) (anchor + floor * FNV_OFFSET);
        steps = null;
    }

    private void anchorAt(long newAnchor) {
        anchor = newAnchor;
        reads = null;
    }

    private static long fnv(long start, byte[] bytes) {
        long hash = start;
        for (byte each : bytes) {
            hash = (hash ^ (each & 0xFF)) * FNV_PRIME;
        }
        return hash;
    }
}
