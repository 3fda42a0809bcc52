package io.muster.client.engine.named;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.TurnCalls;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongConsumer;

/** The keys that a named client has used since its last numbered call. Their sum enters the next one's fingerprint. */
final class StepKeys {
    // A checkpoint has these among its keys. The first two come only from release 0.6.0, whose steps could receive.
    private static final long HAS_RECEIVE = 1;
    static final long RELEASED_FOLLOW = 2;
    private static final long IN_LOOPS_FOLLOW = 3;

    /** So many fit in one call beside the others. */
    private static final int MOST_IN_LOOPS = TurnCalls.MAX_KEYS / 2;

    private Set<Long> keys = Set.of();
    private long sum;

    /** Those of steps that were made while a loop was open. They may be tasks', so no fingerprint has them. */
    private Set<Long> inLoops = Set.of();

    private boolean hasStep;
    private boolean hasLoop;
    private boolean areResumed;

    /** Reads to the end, or past {@link #RELEASED_FOLLOW}. */
    void load(ByteReader in) {
        clear();
        LongConsumer set = this::add;
        for (long key; in.hasMore() && (key = in.i64()) != RELEASED_FOLLOW; ) {
            if (key == IN_LOOPS_FOLLOW) {
                set = this::addInLoop;
            } else {
                set.accept(key);
                areResumed = true;
            }
        }
    }

    /** Leaves out those of steps inside loops unless all fit in so many bytes. */
    void save(ByteWriter out, long room) {
        keys.forEach(out::i64);
        if (!inLoops.isEmpty() && (keys.size() + 1L + inLoops.size()) * Long.BYTES <= room) {
            out.i64(IN_LOOPS_FOLLOW);
            inLoops.forEach(out::i64);
        }
    }

    long context() {
        return keys.contains(HAS_RECEIVE) ? 0 : sum;
    }

    boolean hasRoomFor(long key) {
        return keys.size() < TurnCalls.MAX_KEYS || keys.contains(key);
    }

    boolean mixStepsWithLoops() {
        return hasStep && hasLoop;
    }

    boolean areResumed() {
        return areResumed;
    }

    List<byte[]> record() {
        return List.of(bytesOf(keys), bytesOf(inLoops));
    }

    /** That of another run's {@link #record}, if each run has used the keys that count in the other. Otherwise its own. */
    long contextBeside(List<?> record) {
        StepKeys other = new StepKeys();
        other.load(new ByteReader((byte[]) record.get(0)));
        for (ByteReader in = new ByteReader((byte[]) record.get(1)); in.hasMore(); ) {
            other.addInLoop(in.i64());
        }
        return other.hasUsed(keys) && hasUsed(other.keys) ? other.context() : context();
    }

    void addStep(long key, boolean isInLoop) {
        if (isInLoop) {
            addInLoop(key);
        } else {
            add(key);
        }
        hasStep = true;
    }

    /** The key, if any, stands for how the loop ended. */
    void addLoop(OptionalLong key) {
        key.ifPresent(this::add);
        hasLoop = true;
    }

    private boolean hasUsed(Set<Long> wanted) {
        return wanted.stream().allMatch(key -> keys.contains(key) || inLoops.contains(key));
    }

    private static byte[] bytesOf(Set<Long> set) {
        ByteWriter out = new ByteWriter();
        set.forEach(out::i64);
        return out.toArray();
    }

    private void addInLoop(long key) {
        inLoops = inLoops.isEmpty() ? new HashSet<>() : inLoops;
        if (inLoops.size() < MOST_IN_LOOPS) {
            inLoops.add(key);
        }
    }

    private void add(long key) {
        keys = keys.isEmpty() ? new HashSet<>() : keys;
        sum += keys.add(key) ? key : 0;
    }

    void addAll(StepKeys others) {
        others.keys.forEach(this::add);
        others.inLoops.forEach(this::addInLoop);
        hasStep |= others.hasStep;
        hasLoop |= others.hasLoop;
    }

    void clear() {
        keys = inLoops = Set.of();
        sum = 0;
        hasStep = hasLoop = areResumed = false;
    }
}
