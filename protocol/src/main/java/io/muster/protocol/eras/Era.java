package io.muster.protocol.eras;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/**
 * The part of a group's log that one primary wrote.
 *
 * @param random tells it from the era that has the same term after the group has gone back in time
 */
public record Era(int group, long term, int random) {
    public static Era read(ByteReader in) {
        return new Era(in.natural(), in.varint(), in.i32());
    }

    public ByteWriter write(ByteWriter out) {
        return out.varint(group).varint(term).i32(random);
    }

    /** For two eras of one slot. A group that is split off has a higher id than its parent, and counts terms afresh. */
    public boolean isBefore(Era other) {
        return group == other.group ? term < other.term : group < other.group;
    }
}
