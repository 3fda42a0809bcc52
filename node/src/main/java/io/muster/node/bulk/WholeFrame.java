package io.muster.node.bulk;

import org.jspecify.annotations.Nullable;

/** A bulk frame that has arrived, and the room and the array that it holds. */
final class WholeFrame {
    final byte[] bytes;
    final int length;

    /** Null if it has come on the place of an attempt. */
    @Nullable
    WindowPlace place;

    /** What it holds until that is open. */
    @Nullable
    WindowPlace slowPlace;

    private final @Nullable FrameArrays lender;

    WholeFrame(byte[] bytes, int length, @Nullable FrameArrays lender) {
        this.bytes = bytes;
        this.length = length;
        this.lender = lender;
    }

    boolean ownsArray() {
        return lender == null;
    }

    /** Returns whether it may be handed on. If not, it is in line. */
    boolean tryPlace() {
        boolean placed = place == null || place.tryOpen();
        if (placed && slowPlace != null) {
            slowPlace.release();
        }
        return placed;
    }

    void releaseRoom() {
        if (place != null) {
            place.release();
        }
        if (slowPlace != null) {
            slowPlace.release();
        }
    }

    void free() {
        if (lender != null) {
            lender.giveBack(bytes);
        }
        releaseRoom();
    }
}
