package io.muster.node.bulk;

import io.muster.protocol.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The parts of one large attempt, which come in order on one connection, and share one place in the window. */
public final class HeldParts {
    /** It tells this upload from the worker's others, whose writes may differ. */
    public final long id;

    final WindowPlace place;

    /** Whether a frame has been let in as the next part. It may turn out to be another call. */
    boolean isNextLetIn;

    private final long[] sizes;
    private final List<ByteReader> parts = new ArrayList<>();
    private final List<WholeFrame> frames = new ArrayList<>();
    private long arrivedBytes;
    private @Nullable Consumer<Boolean> waiter;

    HeldParts(long id, long[] sizes, WindowPlace place) {
        this.id = id;
        this.sizes = sizes;
        this.place = place;
    }

    /** Those that have come. */
    public List<ByteReader> parts() {
        return parts;
    }

    /** The most that the next part may take, which is 0 after the last. */
    public long nextSize() {
        return parts.size() < sizes.length ? sizes[parts.size()] : 0;
    }

    /** Whether it was announced with these sizes, and has a part for each. */
    public boolean hasAll(long[] named) {
        return parts.size() == sizes.length && Arrays.equals(sizes, named);
    }

    /** Once it has left its inlet, any thread may do this. */
    public void free() {
        frames.forEach(WholeFrame::free);
        place.release();
        tell(false);
    }

    boolean expects(int frameBytes) {
        return !isNextLetIn
                && nextSize() > 0
                && frameBytes >= nextSize() / 2
                && frameBytes <= nextSize() + BulkLimits.HEAD_BYTES;
    }

    long arrivedBytes() {
        return arrivedBytes + (isNextLetIn ? nextSize() : 0);
    }

    void add(ByteReader part, @Nullable WholeFrame itsFrame) {
        arrivedBytes += nextSize();
        isNextLetIn = false;
        parts.add(itsFrame == null ? new ByteReader(part.raw(part.remaining())) : part);
        if (itsFrame != null) {
            itsFrame.releaseRoom();
            frames.add(itsFrame);
        }
    }

    boolean isWaiting() {
        return waiter != null;
    }

    void await(Consumer<Boolean> mayGoOn) {
        tell(false);
        waiter = mayGoOn;
    }

    void tell(boolean mayGoOn) {
        Consumer<Boolean> told = waiter;
        waiter = null;
        if (told != null) {
            told.accept(mayGoOn);
        }
    }
}
