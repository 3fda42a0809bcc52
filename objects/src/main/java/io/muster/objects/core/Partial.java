package io.muster.objects.core;

import io.muster.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What some calls of one object amount to. It points into the bytes that it and those it absorbed were read from, which
 * must not change until it is written or {@link #retain}ed. One thread owns it at a time.
 */
public interface Partial {
    /** Partial results for one object can go together only if their targets are equal. It points into no bytes. */
    Object target();

    /**
     * Takes the members of another, which must not be used again. Returns false, with both unchanged, if they cannot
     * go together.
     */
    boolean absorb(Partial other);

    /** About the most heap that absorbing the other would take beyond the {@link #bytes} of both. */
    default long growthOnAbsorbing(Partial other) {
        return 0;
    }

    /** Copies the bytes that it still points to. */
    void retain();

    int members();

    /** The heap that it takes or points to, which is about the most that {@link #writeTo} writes. */
    long bytes();

    /** Whether it only adds, so that its order among other sums cannot matter. */
    default boolean isSum() {
        return false;
    }

    /** About what the object gains, or one that holds none of this yet. A sparse vector counts as a dense one. */
    default long growth(@Nullable LiveObject object) {
        return bytes();
    }

    /** Makes one operand of each sum of integers, so that only the total must fit, whatever the order of its members. */
    default void collapse() {}

    void writeTo(ByteWriter out);
}
