package io.muster.node.route;

import io.muster.node.link.Junctions;
import io.muster.node.wire.TagRanges;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import io.muster.protocol.eras.EraRange;
import org.jspecify.annotations.Nullable;

/** The message that answers some calls of one relay with one of the {@link SharedResults}. Its tags are in ranges. */
record SharedReplies(int relay, long id, @Nullable EraRange range, long index, Delivery delivery, ByteReader tags) {
    static final ByteReader NOTHING = new ByteReader(new byte[0]);

    /**
     * How the result gets to the relay's node.
     *
     * @param carried the result, or no bytes
     * @param holder the node to pull it from, if it is not carried and has not come before
     */
    record Delivery(ByteReader carried, int holder, int length) {}

    static SharedReplies read(ByteReader in) {
        SharedReplies replies = new SharedReplies(
                in.natural(),
                in.i64(),
                in.bool() ? EraRange.read(in) : null,
                in.varint(),
                new Delivery(in.slice(in.count()), in.natural(), in.natural()),
                in.slice(in.count()));
        TagRanges.forEach(
                replies.tags, (_, _) -> {}); // So that malformed ones are found here, and not on a relay's thread.
        return replies;
    }

    ByteReader carried() {
        return delivery.carried;
    }

    SharedReplies by(Delivery other) {
        return new SharedReplies(relay, id, range, index, other, tags);
    }

    /** Without any result, and so fit to be kept. */
    SharedReplies apartFromPacket() {
        ByteReader own = new ByteReader(Payload.of(tags).toArray());
        return new SharedReplies(relay, id, range, index, new Delivery(NOTHING, delivery.holder, delivery.length), own);
    }

    /** The writer is the message that the junctions have just begun. */
    void write(ByteWriter out, Junctions junctions) {
        out.varint(relay).i64(id).bool(range != null);
        (range == null ? out : range.write(out)).varint(index);
        junctions.writeBlob(delivery.carried);
        out.varint(delivery.holder).varint(delivery.length);
        out.varint(tags.remaining()).raw(tags);
    }
}
