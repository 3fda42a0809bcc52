package io.muster.objects.core;

import io.muster.objects.vectors.Pages;
import io.muster.protocol.ByteWriter;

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
    boolean absorb(Partial other, Pages pages);

    default boolean absorb(Partial other) {
        return absorb(other, Pages.FRESH);
    }

    /** Whether all that it can absorb have one layout, so that they lengthen it little. */
    default boolean hasOneLayout() {
        return false;
    }

    /** About the most heap that absorbing the other would take beyond the {@link #bytes} of both. */
    default long growthOnAbsorbing(Partial other) {
        return 0;
    }

    /** Copies the bytes that it still points to. */
    void retain(Pages pages);

    /** Gives back its pages. It must not be used again. */
    default void release() {}

    int members();

    /** The heap that it takes or points to. */
    long bytes();

    /** The most that {@link #writeTo} writes. */
    default long mostEncodedBytes() {
        return bytes();
    }

    /** What it writes, unless its numbers are unusual. */
    default long likelyEncodedBytes() {
        return mostEncodedBytes();
    }

    /** Whether it only adds, so that its order among other sums cannot matter. */
    default boolean isSum() {
        return false;
    }

    void writeTo(ByteWriter out);
}
