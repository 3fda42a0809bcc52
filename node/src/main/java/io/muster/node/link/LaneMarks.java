package io.muster.node.link;

import io.muster.node.env.Lane;

/** The numbered marks that show whether one lane to one peer delivers. At most one is on its way. */
final class LaneMarks {
    private static final long MARK_EVERY_MILLIS = 1000;

    /** A network that loses only large packets passes anything smaller, so each size gets marks of its own. */
    private static final int SMALL_BYTES = 1200;

    /** Reports are counted, and not time, so that a pause of either node costs only one. */
    private static final int IDLE_REPORTS = 3;

    final Lane lane;

    /** The number of the peer's latest mark on this lane. */
    long received;

    private long number;
    private boolean owed;
    private boolean connectionClosed;
    private long progress;
    private int idleReports;
    private long nextSmallAt;
    private long nextLargeAt;

    LaneMarks(Lane lane) {
        this.lane = lane;
    }

    /** Whether a packet of this size, which is about to be sent, must get the {@link #next} mark. */
    boolean takeTurn(int packetBytes, long now) {
        boolean large = packetBytes > SMALL_BYTES;
        if (owed || now < (large ? nextLargeAt : nextSmallAt)) {
            return false;
        }
        nextSmallAt = now + MARK_EVERY_MILLIS;
        nextLargeAt = large ? nextSmallAt : nextLargeAt;
        return true;
    }

    long next() {
        owed = true;
        connectionClosed = false;
        progress = -1;
        return ++number;
    }

    boolean isOwed() {
        return owed;
    }

    void onArrival(long mark) {
        owed &= mark != number;
    }

    /** What arrives from now on is on another connection, and says nothing for the mark. */
    void onConnectionClosed() {
        connectionClosed = true;
    }

    boolean hasConnectionClosed() {
        return connectionClosed;
    }

    /** Takes the peer's measure of what is arriving, and returns whether the mark must be given up. */
    boolean isStalledAt(long reported) {
        idleReports = progress < 0 || (reported != progress && !connectionClosed) ? 0 : idleReports + 1;
        progress = reported;
        return owed && idleReports >= IDLE_REPORTS;
    }
}
