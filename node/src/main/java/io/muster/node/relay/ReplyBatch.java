package io.muster.node.relay;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.IdentityHashMap;

/**
 * Replies on their way to one relay: each is a 64-bit tag, a varint length and the result. A large result is carried
 * once; its repeats have the length 0, then its offset and length.
 */
public final class ReplyBatch {
    private static final int SHARED_FROM_BYTES = 256;

    private final ByteWriter out = new ByteWriter();
    private final IdentityHashMap<byte[], Integer> offsets = new IdentityHashMap<>();

    /** Receives the replies of a batch. */
    interface Reader {
        void onReply(long tag, byte[] bytes, int offset, int length);
    }

    public void add(long tag, byte[] result) {
        out.i64(tag);
        boolean shared = result.length >= SHARED_FROM_BYTES;
        Integer earlier = shared ? offsets.get(result) : null;
        if (earlier != null) {
            out.varint(0).varint(earlier).varint(result.length);
            return;
        }
        out.blob(result);
        if (shared) {
            offsets.put(result, out.size() - result.length);
        }
    }

    public void add(long tag, long value) {
        int lengthAt = out.i64(tag).reserve(1);
        out.u8(Status.OK.code()).u8(Values.LONG).signed(value);
        out.array()[lengthAt] = (byte) (out.size() - lengthAt - 1);
    }

    /** Whether the result is in the batch already, so that another reply with it costs only a few bytes. */
    public boolean carries(byte[] result) {
        return result.length >= SHARED_FROM_BYTES && offsets.containsKey(result);
    }

    public ByteWriter bytes() {
        return out;
    }

    public void clear() {
        out.clear();
        if (!offsets.isEmpty()) {
            offsets.clear();
        }
    }

    /** Reads one reply of the batch that begins at {@code start}. */
    static void readNext(ByteReader in, int start, Reader reader) {
        long tag = in.i64();
        int resultLength = in.count();
        if (resultLength > 0) {
            reader.onReply(tag, in.array(), in.skip(resultLength), resultLength);
        } else {
            int batchLength = in.position() + in.remaining() - start;
            int earlier = in.upTo(batchLength - 1);
            reader.onReply(tag, in.array(), start + earlier, in.upTo(batchLength - earlier));
        }
    }
}
