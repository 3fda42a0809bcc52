package io.muster.replication;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/** A place in a log. Of two logs, the one whose last position is greater is the more advanced. */
public record Position(long term, long index) implements Comparable<Position> {
    /** The position of a replica that has no state at all. */
    public static final Position NOTHING = new Position(0, 0);

    /** Where a new group's log starts. It is past {@link #NOTHING}, so an empty replica needs a snapshot. */
    public static final Position BIRTH = new Position(1, 1);

    /** A child is born in the era of its split, and so replaces one whose split a force has undone. */
    public static Position birthBy(Entry split) {
        return new Position(Eras.firstTermOf(split.term()) + BIRTH.term, BIRTH.index);
    }

    /**
     * Where the log of a stand-in starts: a forced group's old copy of a range that may have been split off it. It is
     * just before the birth of any child split off since that copy, so it gives way to those and replaces older ones.
     * The index tells rival stand-ins apart, and puts the one from the nearer ancestor ahead.
     */
    public static Position standIn(long termOfCopy, int parent, Entry cession) {
        return new Position(Eras.firstTermOf(termOfCopy), 1 + Eras.withChanceOf(parent, cession.term()));
    }

    boolean isStandIn() {
        return index > 0 && term == Eras.firstTermOf(term);
    }

    @Override
    public int compareTo(Position other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    public boolean isBefore(Position other) {
        return compareTo(other) < 0;
    }

    public void write(ByteWriter out) {
        out.varint(term).varint(index);
    }

    public static Position read(ByteReader in) {
        return new Position(in.varint(), in.varint());
    }
}
