package io.muster.node.flow;

import io.muster.state.api.StateView;
import io.muster.state.core.Room;

/** The room that one replica offers its group: a share of its node's, and a grant if calls have been put off. */
public final class RoomOffer {
    /** Longer than a relay's longest pause before it sends a call again. */
    private static final long WANTED_MILLIS = 1500;

    /** An offer that has been lowered may still be used for this long, until the primary has heard of it. */
    private static final long HELD_MILLIS = 300;

    private static final int WANTED_PER_ARRIVING_BYTE = 2;

    /** Whether the replica has turned away entries that it missed, for which it will never have room. */
    public boolean wantsSnapshot;

    private Room room = Room.UNLIMITED.withCeiling(0);
    private long pace = Backlog.ANY_PACE;
    private long forDeletes;
    private long forRounds = room.forRecords();
    private long charged;
    private long putOff;
    private long arrivingBytes;

    // Both are values of the group's count of charged bytes.
    private long wantedCeiling;
    private long heldCeiling;

    private long wantedUntil;
    private long heldUntil;

    // The highest ceilings that were offered in this period of HELD_MILLIS, and in the one before.
    private long highestCeiling;
    private long highestCeilingBefore;
    private long periodEndsAt;

    public Room room() {
        return room;
    }

    /** The highest ceiling that the primary may have taken from this replica's offers, which fall as its node fills. */
    public long promisedCeiling() {
        return Math.max(highestCeiling, highestCeilingBefore);
    }

    /** As in a {@link RoomReport}. */
    public long forRounds() {
        return forRounds;
    }

    public RoomReport report() {
        return new RoomReport(room, wantsSnapshot, pace, forDeletes, forRounds);
    }

    /** Sets what the node offers to each of its groups alike. */
    public void setCommon(long commonPace, long bytesForDeletes) {
        pace = commonPace;
        forDeletes = bytesForDeletes;
    }

    public void observe(StateView.Charges charges, long now) {
        charged = charges.total();
        if (charges.putOff() > putOff) {
            wantedCeiling = charged + Math.max(wantedBytes(now), charges.putOff() - putOff);
            wantedUntil = now + WANTED_MILLIS;
        }
        putOff = charges.putOff();
    }

    /** So much of a long call has been logged. Room is made while the rest comes, or the call would have to be logged again. */
    public void expect(long pieceBytes) {
        arrivingBytes = pieceBytes;
    }

    public long wantedBytes(long now) {
        if (arrivingBytes > 0) { // It may be the call that was put off, however long ago.
            return Math.max(wantedCeiling - charged, WANTED_PER_ARRIVING_BYTE * arrivingBytes);
        }
        return now < wantedUntil ? Math.max(0, wantedCeiling - charged) : 0;
    }

    /** What is left of the grants that the primary may know of. */
    long heldBytes(long now) {
        return now < heldUntil ? Math.max(0, heldCeiling - charged) : 0;
    }

    void set(Room limits, long bytesForRounds, long share, long grant, long now) {
        forRounds = bytesForRounds;
        if (grant >= heldBytes(now)) {
            heldCeiling = charged + grant;
            heldUntil = now + HELD_MILLIS;
        }
        room = limits.withCeiling(charged + share + grant);
        if (now >= periodEndsAt) {
            highestCeilingBefore = highestCeiling;
            highestCeiling = 0;
            periodEndsAt = now + HELD_MILLIS;
        }
        highestCeiling = Math.max(highestCeiling, room.ceiling());
    }
}
