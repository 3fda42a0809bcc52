package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;

/** Replies on their way to one relay: each is a 64-bit tag, a varint length and the result. */
public final class ReplyBatch {
    private final ByteWriter out = new ByteWriter();

    /** Receives the replies of a batch. */
    public interface Reader {
        void onReply(long tag, byte[] bytes, int offset, int length);
    }

    public void add(long tag, byte[] result) {
        out.i64(tag).blob(result);
    }

    public void add(long tag, long value) {
        int lengthAt = out.i64(tag).reserve(1);
        out.u8(Status.OK.code()).u8(Values.LONG).signed(value);
        out.array()[lengthAt] = (byte) (out.size() - lengthAt - 1);
    }

    public ByteWriter bytes() {
        return out;
    }

    public void clear() {
        out.clear();
    }

    public static void readNext(ByteReader in, Reader reader) {
        long tag = in.i64();
        int length = in.count();
        if (length == 0) {
            throw new MalformedException("a reply has no result");
        }
        reader.onReply(tag, in.array(), in.skip(length), length);
    }
}
