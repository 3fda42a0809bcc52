package io.muster.node.route;

import io.muster.node.link.Junctions;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.eras.EraRange;
import org.jspecify.annotations.Nullable;

/**
 * The message that answers some calls of one relay with one of the {@link SharedResults}.
 *
 * @param carried the result, or no bytes if it has crossed this link before
 */
record SharedReplies(int relay, long id, @Nullable EraRange range, long index, ByteReader carried, ByteReader tags) {
    static final ByteReader NOTHING = new ByteReader(new byte[0]);

    static SharedReplies read(ByteReader in) {
        SharedReplies replies = new SharedReplies(
                in.natural(), in.i64(), in.bool() ? EraRange.read(in) : null, in.varint(), slice(in), slice(in));
        if (replies.tags.remaining() % Long.BYTES != 0) {
            throw new MalformedException("the tags of a shared result are cut short");
        }
        return replies;
    }

    SharedReplies carrying(ByteReader result) {
        return new SharedReplies(relay, id, range, index, result, tags);
    }

    /** The writer is the message that the junctions have just begun. */
    void write(ByteWriter out, Junctions junctions) {
        out.varint(relay).i64(id).bool(range != null);
        (range == null ? out : range.write(out)).varint(index);
        junctions.writeBlob(carried);
        out.varint(tags.remaining()).raw(tags.array(), tags.position(), tags.remaining());
    }

    private static ByteReader slice(ByteReader in) {
        int length = in.count();
        return new ByteReader(in.array(), in.skip(length), length);
    }
}
