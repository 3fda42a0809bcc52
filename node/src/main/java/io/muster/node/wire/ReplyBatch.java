package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.protocol.eras.EraRange;
import org.jspecify.annotations.Nullable;

/**
 * Replies on their way to one relay: each is a 64-bit tag, a varint length and the result. A 64-bit index, a length of 0 and an
 * {@link EraRange} say where the replies after them come from.
 */
public final class ReplyBatch {
    private final ByteWriter out = new ByteWriter();
    private @Nullable EraRange lastRange;
    private long lastIndex;

    /** Receives the replies of a batch. */
    public interface Reader {
        void onReply(long tag, byte[] bytes, int offset, int length);

        /** It must read the range. */
        void onSource(ByteReader range, long index);
    }

    /** Says where the next replies come from. With no range, they rest on no entry. */
    public ReplyBatch from(@Nullable EraRange range, long index) {
        if (range != null && (index != lastIndex || !range.equals(lastRange))) {
            lastRange = range;
            lastIndex = index;
            range.write(out.i64(index).varint(0));
        }
        return this;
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
        lastRange = null;
    }

    public static void readNext(ByteReader in, Reader reader) {
        long tag = in.i64();
        int length = in.count();
        if (length == 0) {
            reader.onSource(in, tag);
        } else {
            reader.onReply(tag, in.array(), in.skip(length), length);
        }
    }
}
