package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import java.util.Arrays;
import java.util.List;

/** What a primary tells a home of one of its piles. Each follows the pile's id, in replies to {@link #RELAY}. */
public enum PileVerdict {
    /** Its members have been answered, are waiting in their object, or have been told to come again. */
    SETTLED,
    /** None of its members has run, so it is to be offered. */
    WANTED,
    /** The same, but it may have spoiled a sum. */
    WANTED_APART,
    /** The same, after a pause. */
    LATER,
    /** The primary has the offer or the total, and will get to it. */
    NOTED,
    /** Its party has not counted, and is in no other offer. */
    NEW_PARTY;

    /** Stands for a node's piles in a return address. No relay has this number. */
    public static final int RELAY = Envelopes.MAX_RELAYS - 1;

    /** A group's reply to a total that would run if it were logged again in a moment. */
    private static final byte[] AWAITS_ROOM =
            Status.LATER.result("the replicas have yet to set room aside for the total");

    private static final List<PileVerdict> ALL = List.of(values());

    /** For a group's reply to the sender of a combined call. */
    public static PileVerdict of(Status status) {
        return switch (status) {
            case RESEND -> WANTED;
            case RESEND_ALONE -> WANTED_APART;
            default -> status.outcome() == Status.Outcome.SEND_AGAIN ? LATER : SETTLED;
        };
    }

    public static byte[] awaitsRoom() {
        return AWAITS_ROOM.clone();
    }

    public static boolean awaitsRoom(byte[] reply) {
        return Arrays.equals(reply, AWAITS_ROOM);
    }

    public static boolean isAddress(int origin) {
        return Envelopes.relayOf(origin) == RELAY;
    }

    public static PileVerdict read(ByteReader in) {
        return ALL.get(in.upTo(ALL.size() - 1));
    }

    public void write(ByteWriter out) {
        out.varint(ALL.indexOf(this));
    }
}
