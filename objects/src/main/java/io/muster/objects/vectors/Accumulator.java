package io.muster.objects.vectors;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Layout;
import java.lang.ref.WeakReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A number or an array that others are merged into. Sums are exact, and a floating one is rounded only when it is read,
 * so the value does not depend on the order or grouping of the terms. One thread owns it at a time.
 *
 * <p>How it is held does depend on that order. It is saved as it is, so that replicas which apply one log agree on that,
 * and on how much a merge will add, whichever of them has been restored from a snapshot.
 */
public abstract class Accumulator {
    protected final Layout layout;

    /** Weak, so that it takes no room from the state: whoever keeps a result counts it. */
    private @Nullable WeakReference<byte[]> result;

    protected Accumulator(Layout layout) {
        this.layout = layout;
    }

    public final Layout layout() {
        return layout;
    }

    /** The value as a successful result: the same array for all who read it, as long as any of them keeps it. */
    public final byte[] result() {
        byte[] known = result == null ? null : result.get();
        if (known == null) {
            known = encodeResult();
            result = new WeakReference<>(known);
        }
        return known;
    }

    /** Comes before each change. */
    protected final void forgetResult() {
        if (result != null) {
            result = null;
        }
    }

    /** The value as a successful result, which is not remembered. */
    public abstract byte[] encodeResult();

    /** No more than the length of that, whatever is merged into it. */
    public abstract int leastResultBytes();

    /** The heap that it takes. */
    public abstract long bytes();

    /** No more than that, and the same on every replica. */
    public abstract long leastBytes();

    /** About what {@link #encodeResult} costs, in bytes of copying. */
    public long readWork() {
        return bytes();
    }

    /** The elements of one of the layout's blocks, which must only be read. */
    public abstract List<Chunk> chunksOf(int block);

    /** The accumulator as it is now. It shares its contents with this one until they change, and must only be read. */
    public abstract Accumulator snapshot();

    /** Whether a map saves it as its {@link #result}. */
    public boolean isSavedAsResult() {
        return false;
    }

    /**
     * Writes some of it, stopping soon after the writer has {@code full} bytes.
     *
     * @param from 0 for the first piece, and then what the call before returned
     * @return 0 after the last piece
     */
    public abstract int writePiece(ByteWriter out, int from, int full);

    /** Reads a piece that is all of the reader's bytes. */
    public abstract void readLaterPiece(ByteReader in);
}
