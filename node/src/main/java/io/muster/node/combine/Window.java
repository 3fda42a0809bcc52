package io.muster.node.combine;

/** Says how long a total stays open for more calls. Any thread may use it. */
interface Window {
    /** How much longer a total that was opened then should wait, or 0. */
    long nanosLeft(long openedAt, long nowNanos);
}
