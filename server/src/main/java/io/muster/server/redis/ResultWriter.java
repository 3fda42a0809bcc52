package io.muster.server.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.ext.redis.Resp;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.PackedArray;
import io.muster.protocol.ValueWalk;
import io.muster.protocol.Values;
import io.muster.server.text.NumberListText;
import io.muster.server.text.PackedElements;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes any call's result as a Redis reply, and stops as soon as that would be too long. */
final class ResultWriter {
    static final int MAX_REPLY_BYTES = 32 << 20;
    static final String OVER_LIMIT = "over the limit of " + (MAX_REPLY_BYTES >> 20) + " MiB";

    /** The most that one byte of an unpacked result takes in a reply, as a boolean in an array does. */
    private static final int MOST_GROWTH = 7;

    private final Resp reply;
    private final long end;

    private ResultWriter(Resp reply) {
        this.reply = reply;
        end = (long) reply.out().size() + MAX_REPLY_BYTES;
    }

    static int mostBytesFor(long unpackedBytes) {
        return (int) Math.min(MOST_GROWTH * unpackedBytes, MAX_REPLY_BYTES);
    }

    /** Whether it could be written in that version of Redis's protocol. The reader stays where it is. */
    static boolean fits(ByteReader result, int version) {
        return write(result.duplicate(), new Resp(new ByteWriter(), version));
    }

    /** Returns false, having written nothing, if the reply would be too long. */
    static boolean write(ByteReader result, Resp reply) {
        int start = reply.out().size();
        boolean fits =
                ValueWalk.unpackedSize(result) <= MAX_REPLY_BYTES && new ResultWriter(reply).writeEncoded(result);
        if (!fits) {
            reply.out().truncate(start);
        }
        return fits;
    }

    /** Lists and maps are copied an item at a time, since decoded they can take fifty times their bytes. */
    private boolean writeEncoded(ByteReader value) {
        int tag = value.peek();
        if (tag == Values.PACKED) {
            return writePacked(PackedArray.read(value)) && hasRoomFor(0);
        } else if (tag != Values.LIST && tag != Values.MAP) {
            return writeFlat(Values.read(value)) && hasRoomFor(0);
        }
        value.u8();
        int count = value.count();
        if (tag == Values.MAP) {
            reply.map(count);
        } else {
            reply.array(count);
        }
        for (int i = 0; i < count; i++) {
            if (tag == Values.MAP) {
                reply.bulk(value.text());
            }
            if (!writeEncoded(value)) {
                return false;
            }
        }
        return hasRoomFor(0);
    }

    private boolean writePacked(PackedArray array) {
        PackedElements elements = new PackedElements(array);
        if (array.layout().tag() == Values.ARRAY) {
            return writeText(elements.asText());
        }
        reply.array(array.layout().length());
        for (int i = 0; i < array.layout().length() && hasRoomFor(0); i++) {
            writeFlat(elements.apply(i));
        }
        return true;
    }

    private boolean writeFlat(@Nullable Object value) {
        switch (value) {
            case null -> reply.nil();
            case Boolean truth -> reply.flag(truth);
            case Long number -> reply.integer(number);
            case Double number -> reply.real(number);
            case String text -> reply.bulk(text);
            case byte[] bytes -> reply.bulk(bytes);
            case long[] longs ->
                Arrays.stream(longs).takeWhile(_ -> hasRoomFor(0)).forEach(reply.array(longs.length)::integer);
            case double[] doubles ->
                Arrays.stream(doubles).takeWhile(_ -> hasRoomFor(0)).forEach(reply.array(doubles.length)::real);
            default -> {
                return writeText(NumberListText.of(value));
            }
        }
        return true;
    }

    /** The text is measured first, as its length goes before it. */
    private boolean writeText(NumberListText text) {
        long length = 0;
        for (int i = 0; i < text.pieces() && hasRoomFor(length); i++) {
            length += text.piece(i).length();
        }
        if (!hasRoomFor(length)) {
            return false;
        }
        reply.out().raw(("$" + length + "\r\n").getBytes(UTF_8)).makeRoom((int) length);
        for (int i = 0; i < text.pieces(); i++) {
            reply.out().raw(text.piece(i).getBytes(UTF_8));
        }
        reply.out().u8('\r').u8('\n');
        return true;
    }

    private boolean hasRoomFor(long bytes) {
        return reply.out().size() + bytes <= end;
    }
}
