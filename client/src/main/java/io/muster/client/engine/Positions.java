package io.muster.client.engine;

import io.muster.protocol.Position;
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

    /** Since the anchor. Null if there are none, as a new map is in the cache and a kept one is not. */
    private @Nullable Map<Read, Long> reads;

    /** Since the last change. Null if there are none. */
    private @Nullable StepSums steps;

    private long sequence;
    private long anchor;
    private long branch;

    record Read(EncodedOperation operation, long steps) {}

    /** How things stood before a call took its position. */
    record Before(
            Request<?> request,
            long anchor,
            @Nullable Map<Read, Long> reads,
            @Nullable StepSums steps) {}

    Positions(long floor) {
        this.floor = floor;
        sequence = floor;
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
        Read read = readOf(request);
        long repeat = reads.merge(read, 1L, Long::sum);
        Position position = new Position(floor, sequence, changes.of(object), repeat, anchor + read.steps);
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
        steps = null;
        anchorAt(hashOf(object.getBytes(StandardCharsets.UTF_8)) + count + branch);
    }

    Before before(Request<?> request) {
        return new Before(request, anchor, reads, steps);
    }

    /** Undoes the latest {@link #take} that has not been undone. */
    void giveBack(Before before) {
        EncodedOperation operation = before.request.payload.current();
        anchor = before.anchor;
        reads = before.reads;
        steps = before.steps;
        if (isChange(before.request)) {
            changes.decrement(operation.object);
            sequence--;
        } else if (reads != null) {
            reads.merge(readOf(before.request), -1L, Long::sum);
        }
    }

    /** Later reads that it could alter are not taken for those before it. Others must not move, as it may be another thread's. */
    void stepped(long hash, String object) {
        steps = steps == null ? new StepSums() : steps;
        steps.add(hash, object);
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

    private Read readOf(Request<?> request) {
        EncodedOperation operation = request.payload.current();
        long begun = steps == null ? 0 : steps.bearingOn(operation.object);
        return new Read(operation, begun + request.openSteps * FNV_PRIME);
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
