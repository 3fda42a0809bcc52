package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.protocol.eras.EraRange;
import org.jspecify.annotations.Nullable;

/**
 * Replies on their way to one relay. Each is a 64-bit tag, a varint of its result's length and its form, and what that form has. One
 * may answer a range of consecutive tags.
 */
public final class ReplyBatch {
    /** The result follows. */
    private static final int ONE = 0;

    /** A count of tags follows, and their one result. */
    private static final int RANGE = 1;

    /** A count of tags follows, the number that the first is given, and the step to each next one's. */
    private static final int NUMBERS = 2;

    /** An index stands in place of the tag, and an {@link EraRange} follows. They say where the replies after them come from. */
    private static final int SOURCE = 3;

    private static final int FORMS = 4;

    private final ByteWriter out = new ByteWriter();
    private @Nullable EraRange lastRange;
    private long lastIndex;

    /** Receives the replies of a batch. */
    public interface Reader {
        void onReply(long tag, byte[] bytes, int offset, int length);

        default void onReplies(long firstTag, int count, byte[] bytes, int offset, int length) {
            for (int i = 0; i < count; i++) {
                onReply(firstTag + i, bytes, offset, length);
            }
        }

        default void onNumbers(long firstTag, int count, long first, long step) {
            ByteWriter result = new ByteWriter();
            for (int i = 0; i < count; i++) {
                result.clear();
                writeResult(result, first + i * step);
                onReply(firstTag + i, result.array(), 0, result.size());
            }
        }

        /** It must read the range. */
        void onSource(ByteReader range, long index);
    }

    /** Says where the next replies come from. With no range, they rest on no entry. */
    public ReplyBatch from(@Nullable EraRange range, long index) {
        if (range != null && (index != lastIndex || !range.equals(lastRange))) {
            lastRange = range;
            lastIndex = index;
            range.write(out.i64(index).varint(SOURCE));
        }
        return this;
    }

    public void add(long tag, byte[] result) {
        add(tag, 1, result);
    }

    public void add(long firstTag, int count, byte[] result) {
        out.i64(firstTag).varint((long) FORMS * result.length + (count == 1 ? ONE : RANGE));
        (count == 1 ? out : out.varint(count)).raw(result);
    }

    public void add(long tag, long value) {
        int lengthAt = out.i64(tag).reserve(1);
        writeResult(out, value);
        out.array()[lengthAt] = (byte) (FORMS * (out.size() - lengthAt - 1) + ONE);
    }

    public void addNumbers(long firstTag, int count, long first, long step) {
        if (count == 1) {
            add(firstTag, first);
        } else {
            out.i64(firstTag).varint(NUMBERS).varint(count).signed(first).signed(step);
        }
    }

    public static ByteWriter writeResult(ByteWriter to, long value) {
        return to.u8(Status.OK.code()).u8(Values.LONG).signed(value);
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
        int lengthAndForm = in.natural();
        int length = lengthAndForm / FORMS;
        switch (lengthAndForm % FORMS) {
            case ONE -> reader.onReply(tag, in.array(), in.skip(length), length);
            case RANGE -> reader.onReplies(tag, TagRanges.readCount(in), in.array(), in.skip(length), length);
            case NUMBERS -> reader.onNumbers(tag, TagRanges.readCount(in), in.signed(), in.signed());
            default -> reader.onSource(in, tag);
        }
    }
}
