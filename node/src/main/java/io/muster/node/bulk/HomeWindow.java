package io.muster.node.bulk;

import io.muster.node.flow.Credits;

/** A node's memory for its clients' bulk, whatever their number. All its relays share it. */
public final class HomeWindow {
    private static final int SLOW_UNITS = 4;

    /** For senders that keep pace, and for whole calls until they are added up or answered. */
    public final Credits prompt;

    /** For senders that have fallen behind, who so hold up only each other. */
    final Credits slow;

    /** For what has come from those who fell behind while there was no room among the slow. */
    final Credits setAside;

    final LinkTurns link = new LinkTurns();

    public HomeWindow(long unitBytes) {
        prompt = new Credits(unitBytes);
        slow = new Credits(SLOW_UNITS * unitBytes);
        setAside = new Credits(unitBytes);
    }

    public long uploadedBytes() {
        return link.uploadedBytes();
    }

    public boolean hasUploads() {
        return link.hasUploads();
    }
}
