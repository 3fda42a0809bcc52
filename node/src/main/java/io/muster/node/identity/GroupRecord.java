package io.muster.node.identity;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Versions;
import io.muster.replication.HardState;
import io.muster.replication.Membership;

/**
 * What is on disk about a replica, beside its entries and snapshot.
 *
 * @param end a founded group's first slot past its range
 * @param membership a founded group's first, or the one that removed this replica
 * @param version the one that a founded group begins at
 */
public record GroupRecord(Base base, HardState hardState, int end, Membership membership, int version) {
    private static final int FORMAT = 1;

    /** Where the state that the log starts from is found. The order is part of the format. */
    public enum Base {
        /** Nowhere: the replica is empty and waits for a snapshot. */
        NONE,
        /** It is empty, as the cluster was created. */
        FOUNDED,
        /** In the parent, by replaying its log to the split. */
        SPLIT,
        SNAPSHOT,
        /** The replica was removed, and this record is the marker that says so. */
        REMOVED
    }

    public static GroupRecord founded(int end, Membership membership, int version) {
        return new GroupRecord(Base.FOUNDED, HardState.FOUNDED, end, membership, version);
    }

    public static GroupRecord removed(long term, Membership proof) {
        return new GroupRecord(Base.REMOVED, HardState.empty(term), 0, proof, Versions.VERSION_6);
    }

    public static GroupRecord of(Base base, HardState hardState) {
        return new GroupRecord(base, hardState, 0, Membership.UNKNOWN, Versions.VERSION_6);
    }

    public GroupRecord with(HardState newer) {
        return new GroupRecord(base, newer, end, membership, version);
    }

    @SuppressWarnings("EnumOrdinal")
    public byte[] encode() {
        ByteWriter out = new ByteWriter().varint(FORMAT).varint(base.ordinal());
        hardState.write(out);
        membership.write(out.varint(end));
        return (version > Versions.VERSION_6 ? out.varint(version) : out).toArray();
    }

    @SuppressWarnings("EnumOrdinal")
    public static GroupRecord decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        expectFormat(in, FORMAT, "a replica's record");
        Base base = Base.values()[in.upTo(Base.values().length - 1)];
        return new GroupRecord(
                base,
                HardState.read(in),
                in.natural(),
                Membership.read(in),
                in.hasMore() ? Math.max(in.upTo(Versions.CURRENT), Versions.VERSION_6) : Versions.VERSION_6);
    }

    public static void expectFormat(ByteReader in, int format, String what) {
        long found = in.varint();
        if (found != format) {
            throw new MalformedException(what + " is in format " + found + ", and this version reads " + format);
        }
    }
}
