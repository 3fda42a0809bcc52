package io.muster.node.combine;

import io.muster.node.wire.PileNotice;
import java.util.List;

/** What a primary knows of a home's pile, from its offer until its total has been applied. */
final class OfferedPile {
    final Id id;

    /** The latest, since a pile grows until it is pulled. */
    PileNotice notice;

    /** Its size when it joined a line. */
    long queuedBytes;

    boolean goesApart;
    int timesLogged;
    boolean awaitsRoom;

    record Id(int home, long pile) {}

    OfferedPile(Id id, PileNotice notice) {
        this.id = id;
        this.notice = notice;
        goesApart = notice.goesApart();
    }

    static long bytesOf(List<OfferedPile> piles) {
        long bytes = 0;
        for (OfferedPile pile : piles) {
            bytes += pile.queuedBytes;
        }
        return bytes;
    }

    long homeAndTarget() {
        return (long) id.home << Integer.SIZE | Integer.toUnsignedLong(notice.targetHash());
    }
}
