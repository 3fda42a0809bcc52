package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;

/**
 * A combined call as it is sent and logged: the body of one envelope.
 *
 * @param targetHash is the same in calls that may be added up; a group ignores it
 * @param senders the return addresses of the homes that keep its parts and can send them again
 * @param members a run of envelopes, whose calls end before their arguments
 * @param total the members' partial result; empty in a probe, which only asks for its member's record
 */
public record CombinedView(int targetHash, ByteReader senders, ByteReader members, ByteReader total) {
    public static final int SENDER_BYTES = Integer.BYTES + Long.BYTES;

    /** Receives a return address. */
    public interface Sender {
        void at(int origin, long tag);
    }

    public static CombinedView read(ByteReader in) {
        int targetHash = in.natural();
        ByteReader senders = in.slice(in.count());
        if (senders.remaining() % SENDER_BYTES != 0) {
            throw new MalformedException("a combined call's senders are cut short");
        }
        return new CombinedView(targetHash, senders, in.slice(in.count()), in);
    }

    /** The members follow, and then the total. */
    public static ByteWriter begin(ByteWriter out, int targetHash, ByteWriter senders, int membersBytes) {
        return out.varint(targetHash)
                .varint(senders.size())
                .raw(senders.array(), 0, senders.size())
                .varint(membersBytes);
    }

    public boolean isProbe() {
        return !total.hasMore();
    }

    /** Whether several homes' combined calls were added up on the way. */
    public boolean hasSeveralSenders() {
        return senders.remaining() > SENDER_BYTES;
    }

    public void forEachSender(Sender action) {
        ByteReader in = senders.duplicate();
        while (in.hasMore()) {
            action.at(in.i32(), in.i64());
        }
    }
}
