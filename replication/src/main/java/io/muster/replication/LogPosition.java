package io.muster.replication;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/** A place in a log. Of two logs, the one whose last position is greater is the more advanced. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    /** The position of a replica that has no state at all. */
    public static final LogPosition NOTHING = new LogPosition(0, 0);

    /** Where a new group's log starts. It is past {@link #NOTHING}, so an empty replica needs a snapshot. */
    public static final LogPosition BIRTH = new LogPosition(1, 1);

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    public boolean isBefore(LogPosition other) {
        return compareTo(other) < 0;
    }

    public void write(ByteWriter out) {
        out.varint(term).varint(index);
    }

    public static LogPosition read(ByteReader in) {
        return new LogPosition(in.varint(), in.varint());
    }
}
