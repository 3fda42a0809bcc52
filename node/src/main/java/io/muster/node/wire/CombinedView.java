package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;

/**
 * A combined call as it is sent and logged: the body of one envelope.
 *
 * @param roundTripMicros what its home node expects a trip to the log to take
 * @param senders the return addresses of the relays that keep its parts and can send them again
 * @param members a run of envelopes, whose calls end before their arguments
 * @param total the members' partial result; empty in a probe, which only asks for its member's record
 */
public record CombinedView(int roundTripMicros, ByteReader senders, ByteReader members, ByteReader total) {
    /** A larger one is dropped: it might not fit a packet, and a log entry that fits none would stop its group. */
    public static final int MAX_BYTES = 48 << 20;

    private static final int SENDER_BYTES = Integer.BYTES + Long.BYTES;

    /** Receives a return address. */
    public interface Sender {
        void at(int origin, long tag);
    }

    public static CombinedView read(ByteReader in) {
        int roundTripMicros = in.natural();
        ByteReader senders = blob(in);
        if (senders.remaining() % SENDER_BYTES != 0) {
            throw new MalformedException("a combined call's senders are cut short");
        }
        return new CombinedView(roundTripMicros, senders, blob(in), in);
    }

    /** The members follow, and then the total. */
    public static ByteWriter begin(ByteWriter out, long roundTripMicros, ByteWriter senders, int membersBytes) {
        return out.varint(roundTripMicros)
                .varint(senders.size())
                .raw(senders.array(), 0, senders.size())
                .varint(membersBytes);
    }

    public boolean isProbe() {
        return !total.hasMore();
    }

    /** Whether several relays' combined calls were added up on the way. */
    public boolean hasSeveralSenders() {
        return senders.remaining() > SENDER_BYTES;
    }

    public void forEachSender(Sender action) {
        ByteReader in = new ByteReader(senders.array(), senders.position(), senders.remaining());
        while (in.hasMore()) {
            action.at(in.i32(), in.i64());
        }
    }

    private static ByteReader blob(ByteReader in) {
        int length = in.count();
        return new ByteReader(in.array(), in.skip(length), length);
    }
}
