package io.muster.node;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;

/**
 * The message that answers some calls of one relay with one of the {@link SharedResults}.
 *
 * @param carried the result, or no bytes if it has crossed this link before
 */
record SharedReplies(int relay, long id, ByteReader carried, ByteReader tags) {
    static final ByteReader NOTHING = new ByteReader(new byte[0]);

    static SharedReplies read(ByteReader in) {
        SharedReplies replies = new SharedReplies(in.natural(), in.i64(), slice(in), slice(in));
        if (replies.tags.remaining() % Long.BYTES != 0) {
            throw new MalformedException("the tags of a shared result are cut short");
        }
        return replies;
    }

    SharedReplies carrying(ByteReader result) {
        return new SharedReplies(relay, id, result, tags);
    }

    void write(ByteWriter out) {
        out.varint(relay).i64(id);
        write(out, carried);
        write(out, tags);
    }

    private static void write(ByteWriter out, ByteReader bytes) {
        out.varint(bytes.remaining()).raw(bytes.array(), bytes.position(), bytes.remaining());
    }

    private static ByteReader slice(ByteReader in) {
        int length = in.count();
        return new ByteReader(in.array(), in.skip(length), length);
    }
}
