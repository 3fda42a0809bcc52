package io.muster.client.engine;

import io.muster.protocol.Position;
import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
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
    private @Nullable Map<EncodedOperation, Long> reads;

    /** The hashes of the steps that have been added to the anchor. Null if there are none. */
    private @Nullable Set<Long> steps;

    private long sequence;
    private long anchor;
    private long branch;

    /** How things stood before a call took its position. */
    record Before(
            Request<?> request,
            long anchor,
            @Nullable Map<EncodedOperation, Long> reads,
            @Nullable Set<Long> steps) {}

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
        long repeat = reads.merge(operation, 1L, Long::sum);
        Position position = new Position(floor, sequence, changes.of(object), repeat, anchor);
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
        anchorAt(fnv(FNV_OFFSET, object.getBytes(StandardCharsets.UTF_8)) + count + branch);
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
            reads.merge(operation, -1L, Long::sum);
        }
    }

    /** Later reads are not taken for those before this step. A sum does not depend on the order of threads. */
    void stepped(byte[] key) {
        long hash = fnv(FNV_OFFSET, key);
        steps = steps == null ? new HashSet<>() : steps;
        if (steps.add(hash)) {
            anchor += hash;
            reads = null;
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

    static boolean isChange(Request<?> request) {
        return !READS.contains(effectOf(request));
    }

    static boolean movesAnchor(Request<?> request) {
        return effectOf(request) != MethodEffect.READ && effectOf(request) != MethodEffect.RENEW;
    }

    private static MethodEffect effectOf(Request<?> request) {
        return request.kind == Request.Kind.READ ? MethodEffect.READ : request.payload.current().effect;
    }

    private void anchorAt(long newAnchor) {
        anchor = newAnchor;
        reads = null;
        steps = null;
    }

    private static long fnv(long start, byte[] bytes) {
        long hash = start;
        for (byte each : bytes) {
            hash = (hash ^ (each & 0xFF)) * FNV_PRIME;
        }
        return hash;
    }
}
