package io.muster.objects.vectors;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Layout;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Operands on their way to one accumulator, merged with each other as they meet. A lone one stays where it lies until
 * {@link #retain}. Integers of 32 bits may outgrow their type here, since their object decides what fits. One thread
 * owns it at a time.
 */
public final class RunningTotal {
    private static final int HEAP_BYTES_WHEN_EMPTY = 160;
    private static final int HEAD_BYTES = 128;

    private final Merge merge;
    private final Layout layout;

    // It has one of these until it is released or absorbed.
    private @Nullable Total lone;
    private @Nullable PackedAccumulator sum;

    private boolean isRetained;

    /** For a sum of integers, the sum of the operands' magnitudes. */
    private long magnitude;

    public RunningTotal(Total first) {
        lone = first;
        merge = first.merge();
        layout = first.layout();
        magnitude = merge == Merge.SUM ? first.bound() : 0;
    }

    public Layout layout() {
        return layout;
    }

    /** The heap that it takes or points to. */
    public long bytes() {
        return HEAP_BYTES_WHEN_EMPTY + (lone != null ? lone.heapBytes() : sum == null ? 0 : sum.bytes());
    }

    /** The most that {@link #writeTo} writes. */
    public long mostEncodedBytes() {
        return 2 * Long.BYTES + (lone != null ? lone.size() + layout.blockCount() : sum().mostTotalBytes());
    }

    /** The part of that which is seldom needed: the rounding errors of doubles fit floats, and floats have hardly any. */
    public long unlikelyBytes() {
        if (lone != null || !layout.type().isFloating()) {
            return 0;
        }
        long usual = (long) (layout.type().width() + Float.BYTES) * layout.length();
        long beyond = mostEncodedBytes() - usual - usual / 64 - HEAD_BYTES;
        return Math.max(0, Math.min(beyond, 2L * Double.BYTES * layout.length())); // Any more is in lower layers.
    }

    public boolean canAbsorb(RunningTotal other) {
        return merge == other.merge && layout.equals(other.layout) && magnitude < Long.MAX_VALUE - other.magnitude;
    }

    /** About the most heap that {@link #absorb} takes beyond the {@link #bytes} of both. */
    public long growthOnAbsorbing(RunningTotal other) {
        if (lone != null && other.lone != null) {
            long layers = lone.lowerLayerBytes() + other.lone.lowerLayerBytes();
            return Math.max(
                    0, Math.max(layers, lone.roomToStart() + other.lone.roomToStart()) - bytes() - other.bytes());
        } else if (lone != null) {
            return other.growthOnAbsorbing(this);
        }
        long room = other.lone != null ? other.lone.roomToMerge(sum()) : sum().roomToAbsorb(merge, other.sum());
        return Math.max(0, room - other.bytes());
    }

    /** Takes the operands of a total that it {@link #canAbsorb}, which must not be used again. It keeps none of their bytes. */
    public void absorb(RunningTotal other, Pages pages) {
        if (other.magnitude != 0) {
            magnitude += other.magnitude;
        }
        if (other.lone != null) {
            other.lone.mergeInto(open(pages));
        } else if (lone != null) {
            sum = other.sum();
            lone.mergeInto(sum);
            lone = null;
        } else {
            sum().absorb(merge, other.sum());
        }
        other.lone = null;
        other.sum = null;
    }

    /** Copies the bytes that it still points to. */
    public void retain(Pages pages) {
        if (lone == null || isRetained) {
            return;
        }
        isRetained = true;
        if (lone.isValue() && (pages == Pages.FRESH || lone.size() < Pages.PAGE_BYTES)) {
            lone = lone.copy();
        } else {
            open(pages);
        }
    }

    public void writeTo(ByteWriter out) {
        if (lone != null) {
            lone.writeTo(out);
        } else {
            sum().writeTotal(out.varint(magnitude));
        }
    }

    /** Gives back its pages. It must not be used again. */
    public void release() {
        if (sum != null) {
            sum.release();
        }
        sum = null;
        lone = null;
    }

    private PackedAccumulator open(Pages pages) {
        if (lone != null) {
            sum = lone.toAccumulator(pages);
            lone = null;
        }
        return sum();
    }

    private PackedAccumulator sum() {
        return Objects.requireNonNull(sum, "the total has been released or absorbed");
    }
}
