package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;

/** A run of {@link Envelopes} of one kind for one group, as it goes from a relay to a primary. Its bytes must not change. */
public record CallSection(int group, Envelopes.Kind kind, byte[] bytes, int offset, int length) {
    public static CallSection read(ByteReader in) {
        int group = in.natural();
        Envelopes.Kind kind = Envelopes.Kind.read(in);
        int length = in.count();
        return new CallSection(group, kind, in.array(), in.skip(length), length);
    }

    /** The calls between these places in the array. */
    public CallSection slice(int from, int to) {
        return new CallSection(group, kind, bytes, from, to - from);
    }

    /** The same calls, fit to be kept for long. */
    public CallSection compact() {
        ByteReader kept = Payload.of(bytes, offset, length).compact().reader();
        return new CallSection(group, kind, kept.array(), kept.position(), length);
    }

    public int count() {
        if (kind == Envelopes.Kind.COMBINED) {
            return 1;
        }
        int count = 0;
        for (Envelopes calls = new Envelopes().wrap(bytes, offset, length); calls.next(); ) {
            count++;
        }
        return count;
    }

    public void write(ByteWriter out) {
        writeAddress(out).varint(length).raw(bytes, offset, length);
    }

    /** What comes before the length and the envelopes. */
    public ByteWriter writeAddress(ByteWriter out) {
        return out.varint(group).varint(kind.code());
    }
}
