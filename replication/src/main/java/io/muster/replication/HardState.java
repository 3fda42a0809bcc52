package io.muster.replication;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/**
 * What a replica keeps on disk beside its log.
 *
 * @param commit a lower bound, saved now and then
 * @param trustedLineage the disk's lineage when the replica last finished recovering; under any other it is suspect
 * @param trustedAfter no entry past this index had been committed before that recovery
 * @param lost the replica is known to have lost data, and has not been refilled
 */
public record HardState(long term, int votedFor, long commit, long trustedLineage, long trustedAfter, boolean lost) {
    /** As a commit index, it says that the log on disk is all that there will be. */
    public static final long ALL_COMMITTED = Long.MAX_VALUE;

    /** A founding replica. It is suspect like any other, since a copy of its folder may come back later. */
    public static final HardState FOUNDED = new HardState(LogPosition.BIRTH.term(), Membership.NOBODY, 0, 0, 0, false);

    /** A replica made from nothing, which may have had an earlier life on this node. */
    public static HardState empty(long term) {
        return new HardState(term, Membership.NOBODY, 0, 0, 0, true);
    }

    /** An empty replica on a node that is not known to have lost any of the group's data. */
    public static HardState unfilled() {
        return new HardState(0, Membership.NOBODY, 0, 0, 0, false);
    }

    /** For a replica whose log starts at the position. */
    public HardState bornAt(LogPosition birth) {
        HardState born = term >= birth.term()
                ? this
                : new HardState(birth.term(), Membership.NOBODY, commit, trustedLineage, trustedAfter, lost);
        return LegacyForces.isStandIn(birth) ? born.damaged() : born;
    }

    public HardState damaged() {
        return new HardState(term, votedFor, commit, 0, 0, true);
    }

    public void write(ByteWriter out) {
        out.varint(term)
                .signed(votedFor)
                .varint(commit)
                .i64(trustedLineage)
                .varint(trustedAfter)
                .bool(lost);
    }

    public static HardState read(ByteReader in) {
        return new HardState(in.varint(), (int) in.signed(), in.varint(), in.i64(), in.varint(), in.bool());
    }
}
