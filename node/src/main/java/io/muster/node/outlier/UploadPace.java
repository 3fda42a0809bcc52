package io.muster.node.outlier;

/** How fast the large calls of this node's clients come, while any are coming. */
final class UploadPace {
    /** In the last period that had any. */
    long bytesPerSecond;

    private long notedAt;
    private long allBytes;
    private long bytes;
    private long busyNanos;

    /** Returns whether there have been uploads since the last note. */
    boolean note(long nanos, boolean areUnderWay, long bytesSinceStart) {
        boolean isBusy = areUnderWay || bytesSinceStart > allBytes;
        busyNanos += isBusy ? nanos - notedAt : 0;
        bytes += bytesSinceStart - allBytes;
        allBytes = bytesSinceStart;
        notedAt = nanos;
        return isBusy;
    }

    /** Returns whether they took most of it. */
    boolean endPeriod(long nanos) {
        boolean tookMost = 2 * busyNanos > nanos;
        if (busyNanos > 0) {
            bytesPerSecond = (long) (bytes * 1e9 / busyNanos);
        }
        bytes = busyNanos = 0;
        return tookMost;
    }
}
