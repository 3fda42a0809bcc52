package io.muster.state.records;

/** One record for the named workers of a crowd. Their calls are of one object. */
final class JointRecord {
    /** In place of a link, for a member that has been given a record of its own. */
    static final int SEPARATE = -1;

    // The cells of a member.
    private static final int SEQUENCE = 0;
    private static final int FINGERPRINT = 1;
    private static final int EARLIER_AND_ROW = 2;
    private static final int CELLS = 3;

    private static final int OVERHEAD_BYTES = 96;

    /** It has the slot, and the first member's result. */
    final CallRecord first;

    private final long[] members;
    MemberResults results;

    /** The first member that still needs it, and the handle of the next record that the same worker keeps alive. */
    int keeper;

    int nextKept;
    boolean hasSeparated;

    /** Whether a snapshot has begun since it was made. */
    boolean isFrozen;

    JointRecord(CallRecord first, MemberResults results, int size) {
        this(first, results, new long[CELLS * size]);
    }

    private JointRecord(CallRecord first, MemberResults results, long[] members) {
        this.first = first;
        this.results = results;
        this.members = members;
    }

    int size() {
        return members.length / CELLS;
    }

    /** It counts for no less than its members' own records would, so that giving them those needs little room. */
    long bytes() {
        return OVERHEAD_BYTES + (long) Client.BYTES_PER_RECORD * size();
    }

    void set(int member, long sequence, long fingerprint, int row, int earlier) {
        members[CELLS * member + SEQUENCE] = sequence;
        members[CELLS * member + FINGERPRINT] = fingerprint;
        members[CELLS * member + EARLIER_AND_ROW] = (long) earlier << Integer.SIZE | row;
    }

    long sequenceOf(int member) {
        return members[CELLS * member + SEQUENCE];
    }

    int rowOf(int member) {
        return (int) members[CELLS * member + EARLIER_AND_ROW];
    }

    /** The link to the member's joint record before this one. */
    int earlierOf(int member) {
        return (int) (members[CELLS * member + EARLIER_AND_ROW] >> Integer.SIZE);
    }

    void setEarlier(int member, int link) {
        members[CELLS * member + EARLIER_AND_ROW] = (long) link << Integer.SIZE | rowOf(member);
    }

    void separate(int member) {
        setEarlier(member, SEPARATE);
        hasSeparated = true;
    }

    /** A parked one's result is still to change. */
    JointRecord frozen() {
        isFrozen = true;
        return first.form == CallRecord.PARKED ? new JointRecord(first.copy(), results, members) : this;
    }

    CallRecord recordOf(int member) {
        CallRecord own = first.copy();
        own.sequence = sequenceOf(member);
        own.fingerprint = members[CELLS * member + FINGERPRINT];
        results.giveTo(own, member);
        return own;
    }
}
