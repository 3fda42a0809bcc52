package io.muster.protocol.eras;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/** Asks whether the history that led to the later of a slot's two eras has the earlier as far as {@code index}. */
public record EraQuestion(int slot, Pair eras, long index) {
    /** Where the earlier ended on the way to the later never changes, so anybody may keep the answer. */
    public record Pair(Era earlier, Era later) {
        public static Pair read(ByteReader in) {
            return new Pair(Era.read(in), Era.read(in));
        }

        public ByteWriter write(ByteWriter out) {
            return later.write(earlier.write(out));
        }
    }

    public static EraQuestion read(ByteReader in) {
        return new EraQuestion(in.natural(), Pair.read(in), in.varint());
    }

    public ByteWriter write(ByteWriter out) {
        return eras.write(out.varint(slot)).varint(index);
    }
}
