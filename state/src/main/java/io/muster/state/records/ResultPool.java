package io.muster.state.records;

import io.muster.state.core.Hashes;
import io.muster.state.table.SharedResult;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Holds each of one namespace's distinct results once, and gives records a handle on it. So whether a result is held is
 * the same on every replica. A large array that has been seen before is recognised without a look at its bytes, which
 * is what makes it cheap for thousands of workers to read one value.
 */
public final class ResultPool {
    /** A {@link SharedResult}, and its share of the tables here. */
    public static final int OVERHEAD_BYTES = 96;

    /** Hashing and comparing a smaller array costs about as much as looking it up by its identity. */
    private static final int RECOGNISED_FROM_BYTES = 256;

    private final Long2ObjectOpenHashMap<SharedResult> byHash = new Long2ObjectOpenHashMap<>(0);
    private final IdentityHashMap<byte[], SharedResult> byArray = new IdentityHashMap<>(0);
    private final List<@Nullable SharedResult> byHandle = new ArrayList<>();
    private final IntArrayList freeHandles = new IntArrayList();

    /** Other arrays that are equal to a held result, as when two objects have the same value. It keeps none alive. */
    private @Nullable WeakHashMap<byte[], WeakReference<SharedResult>> equalArrays;

    /** The result last interned or held, which may have no holder yet. */
    private @Nullable SharedResult last;

    private long bytes;
    private long releasedBytes;

    public long bytes() {
        return bytes;
    }

    /** Of all the results that it has ever let go. */
    long releasedBytes() {
        return releasedBytes;
    }

    public SharedResult get(long handle) {
        return Objects.requireNonNull(byHandle.get((int) handle));
    }

    /** As {@link #get} is now, though handles are later given to others. */
    LongFunction<SharedResult> frozen() {
        List<@Nullable SharedResult> copy = new ArrayList<>(byHandle);
        return handle -> Objects.requireNonNull(copy.get((int) handle));
    }

    /** Whether the result is held here, or nowhere. */
    public boolean mayHold(SharedResult shared) {
        return shared.holders == 0 || (shared.handle < byHandle.size() && byHandle.get(shared.handle) == shared);
    }

    /** The held result that has this hash, or null if none or several have it. */
    public @Nullable SharedResult onlyOneWith(long hash) {
        SharedResult shared = byHash.get(hash);
        return shared == null || shared.sameHash != null ? null : shared;
    }

    /** The held result that is equal to this one, or else a new one without holders. */
    public SharedResult intern(byte[] result) {
        SharedResult known = recognise(result);
        if (known != null) {
            return known;
        }
        long hash = Hashes.of(result, 0, result.length);
        for (SharedResult held = byHash.get(hash); held != null; held = held.sameHash) {
            if (Arrays.equals(held.bytes(), result)) {
                prefer(held, result);
                return held;
            }
        }
        last = new SharedResult(result, hash);
        return last;
    }

    /** Lets go of a result that was interned, and will not be held after all. */
    public void forgetUnheld() {
        last = null;
    }

    public int hold(SharedResult shared) {
        if (shared.holders++ == 0) {
            add(shared);
        }
        if (last != shared) {
            last = shared;
        }
        return shared.handle;
    }

    void release(SharedResult shared) {
        addHolders(shared, -1);
    }

    void addHolders(SharedResult shared, int count) {
        shared.holders += count;
        if (shared.holders == 0) {
            remove(shared);
        }
    }

    private @Nullable SharedResult recognise(byte[] result) {
        if (last != null && last.array() == result) {
            return last;
        }
        if (result.length < RECOGNISED_FROM_BYTES) {
            return null;
        }
        SharedResult known = byArray.get(result);
        if (known != null || equalArrays == null) {
            return known;
        }
        WeakReference<SharedResult> reference = equalArrays.get(result);
        SharedResult equal = reference == null ? null : reference.get();
        return equal != null && equal.holders > 0 ? equal : null;
    }

    /** The newer array is the one that its object holds and will give again, so the older can be collected. */
    private void prefer(SharedResult held, byte[] equal) {
        byte[] older = held.array();
        if (older == null) {
            recogniseWeakly(equal, held);
            return;
        }
        if (equal.length >= RECOGNISED_FROM_BYTES) {
            recogniseWeakly(older, held);
            byArray.remove(older);
            byArray.put(equal, held);
        }
        held.replaceBy(equal);
    }

    private void recogniseWeakly(byte[] equal, SharedResult held) {
        if (equalArrays == null) {
            equalArrays = new WeakHashMap<>();
        }
        equalArrays.put(equal, new WeakReference<>(held));
    }

    private void add(SharedResult shared) {
        byte[] whole = shared.array();
        shared.compact();
        bytes += footprint(shared);
        shared.sameHash = byHash.put(shared.hash, shared);
        if (whole != null && shared.array() == null) {
            recogniseWeakly(whole, shared);
        } else if (whole != null && whole.length >= RECOGNISED_FROM_BYTES) {
            byArray.put(whole, shared);
        }
        if (freeHandles.isEmpty()) {
            shared.handle = byHandle.size();
            byHandle.add(shared);
        } else {
            shared.handle = freeHandles.popInt();
            byHandle.set(shared.handle, shared);
        }
    }

    private void remove(SharedResult shared) {
        bytes -= footprint(shared);
        releasedBytes += footprint(shared);
        for (SharedResult next = byHash.remove(shared.hash); next != null; ) {
            SharedResult other = next;
            next = other.sameHash;
            other.sameHash = other == shared ? null : byHash.put(other.hash, other);
        }
        byte[] whole = shared.array();
        if (whole != null && whole.length >= RECOGNISED_FROM_BYTES) {
            byArray.remove(whole);
        }
        byHandle.set(shared.handle, null);
        freeHandles.push(shared.handle);
        if (last == shared) {
            last = null;
        }
    }

    public static long footprint(SharedResult shared) {
        return OVERHEAD_BYTES + shared.heapBytes();
    }
}
