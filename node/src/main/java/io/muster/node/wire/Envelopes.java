package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.LittleEndian;
import io.muster.protocol.MalformedException;
import io.muster.state.records.CallList;
import io.muster.state.records.Envelope;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A run of calls on their way from relays to a group, and into its log: each is a 32-bit length, its return address
 * (a 32-bit origin and a 64-bit tag), its 64-bit fingerprint and the call as the client sent it. Runs are joined by
 * concatenation. An envelope with no address holds a combined call, or in a log of version 1, a fold.
 *
 * <p>Calls that have the same operation and come one after another are a list. Only its first has an envelope. That is followed by
 * a flagged 32-bit length, a byte with the length of the first's header, and the others' {@link MemberRows}.
 */
public final class Envelopes {
    /** The bit of a tag by which a relay asks to be told if its call parks. */
    public static final long ASKS_IF_PARKED = 1L << 22;

    /** The bit by which it says that the call may read a whole map, so that node threads need not parse the others to know. */
    public static final long MAY_READ_WHOLE = ASKS_IF_PARKED << 1;

    /** Above these, a tag is a serial number. */
    public static final int LOWER_TAG_BITS = Long.numberOfTrailingZeros(MAY_READ_WHOLE) + 1;

    private static final int RELAY_BITS = 8;
    public static final int HEADER_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;
    private static final int FOLD = -1;
    private static final int COMBINED = -2;

    static final int ROWS = 1 << 30;

    // Logs before version 5 have a member's whole header, after a length with these flags.
    private static final int OLD_MEMBER = 1 << 31;
    private static final int SAME_ORIGIN = 1 << 30;
    private static final int SAME_FINGERPRINT = 1 << 29;
    private static final int LENGTH_MASK = SAME_FINGERPRINT - 1;

    public static final int MAX_RELAYS = 1 << RELAY_BITS;

    private final ByteReader in = new ByteReader(new byte[0]);
    private int start;
    private int origin;
    private long tag;
    private long fingerprint;
    private int callOffset;
    private int callLength;

    // The latest whole call, whose operation the members after it have.
    private int wholeOffset;
    private int wholeLength;

    private @Nullable MemberRows rows;
    private int rowsEnd;
    private CallList.@Nullable Builder members;

    /** How the primary treats a run. */
    public enum Kind {
        WRITES,
        /** Writes that may have a record already, and then need no new log entry. */
        RETRIES,
        READS,
        /** Reads that are being sent again. */
        REREADS,
        /** No envelopes, but {@link PileNotice}s. */
        COMBINED;

        private static final List<Kind> ALL = List.of(values());

        public static Kind read(ByteReader in) {
            return ofCode(in.upTo(ALL.size() - 1));
        }

        public static Kind ofCode(int code) {
            return ALL.get(code);
        }

        public static Kind of(boolean read, boolean again) {
            return read ? (again ? REREADS : READS) : (again ? RETRIES : WRITES);
        }

        public boolean isRead() {
            return this == READS || this == REREADS;
        }

        @SuppressWarnings("EnumOrdinal") // The order above is part of the protocol between nodes.
        public int code() {
            return ordinal();
        }
    }

    public static int origin(int node, int relay) {
        return node << RELAY_BITS | relay;
    }

    public static int nodeOf(int origin) {
        return origin >>> RELAY_BITS;
    }

    public static int relayOf(int origin) {
        return origin & (MAX_RELAYS - 1);
    }

    /** Whether the relay wants to be told if the call with this tag parks. */
    public static boolean asksIfParked(long tag) {
        return (tag & ASKS_IF_PARKED) != 0;
    }

    /** Writes a combined call with no total, which asks for the records of the members in this run. */
    public static void writeProbe(ByteWriter out, int origin, long tag, ByteWriter members) {
        int begun = beginCombined(out);
        CombinedView.begin(out, 0, new ByteWriter().i32(origin).i64(tag), members.size())
                .raw(members.array(), 0, members.size());
        end(out, begun);
    }

    /** A {@link CombinedView} follows. Pass the result to {@link #end(ByteWriter, int)}. */
    public static int beginCombined(ByteWriter out) {
        return out.i32(0).i32(COMBINED).i64(0).i64(0).size() - HEADER_BYTES;
    }

    /** Sets the length of the envelope that was begun there. */
    public static void end(ByteWriter out, int begun) {
        LittleEndian.putInt(out.array(), begun, out.size() - begun - HEADER_BYTES);
    }

    public Envelopes wrap(byte[] bytes, int offset, int length) {
        in.wrap(bytes, offset, length);
        wholeLength = -1;
        rowsEnd = 0;
        return this;
    }

    /** The reader is left as it is. */
    public Envelopes wrap(ByteReader run) {
        return wrap(run.array(), run.position(), run.remaining());
    }

    /** As {@link ByteReader#release}. */
    public void release() {
        in.release();
    }

    /** Moves to the next call, if there is one. */
    public boolean next() {
        if (!in.hasMore()) {
            return false;
        }
        start = in.position();
        if (start < rowsEnd) {
            readRow();
            return true;
        }

        int head = in.i32();
        boolean isWhole = (head & ~LENGTH_MASK) == 0;
        boolean beginsRows = (head & ~LENGTH_MASK) == ROWS;
        if (!isWhole && (wholeLength < 0 || (!beginsRows && (head & OLD_MEMBER) == 0))) {
            throw new MalformedException("an envelope refers to a call before it, and there is none");
        }
        if (beginsRows) {
            beginRows(head & LENGTH_MASK);
            readRow();
            return true;
        }
        origin = (head & SAME_ORIGIN) == 0 ? in.i32() : origin;
        tag = in.i64();
        fingerprint = (head & SAME_FINGERPRINT) == 0 ? in.i64() : fingerprint;
        callLength = head & LENGTH_MASK;
        callOffset = in.skip(callLength);
        if (isWhole) {
            wholeOffset = callOffset;
            wholeLength = isCombined() || isFold() ? -1 : callLength;
        }
        return true;
    }

    private void beginRows(int length) {
        rowsEnd = in.position() + length;
        int headerLength = in.u8();
        if (headerLength > Math.min(wholeLength, MemberRows.MOST_HEADER_BYTES)) {
            throw new MalformedException("a list's first call is shorter than its header");
        }
        if (rows == null) {
            rows = new MemberRows();
        }
        rows.startFrom(origin, tag, fingerprint, in.array(), wholeOffset, headerLength);
    }

    private void readRow() {
        MemberRows row = Objects.requireNonNull(rows);
        row.read(in);
        requireWithinRows();
        origin = row.origin;
        tag = row.tag;
        fingerprint = row.fingerprint;
        callOffset = 0;
        callLength = row.headerLength;
    }

    private void requireWithinRows() {
        if (in.position() > rowsEnd) {
            throw new MalformedException("a member goes past the end of its list");
        }
    }

    /** Whether the next call has this one's operation. */
    public boolean listGoesOn() {
        return in.position() < rowsEnd
                || (in.remaining() >= Integer.BYTES
                        && (LittleEndian.getInt(in.array(), in.position()) & ~LENGTH_MASK) != 0);
    }

    /** If this call begins a list, passes over its rows without reading them. Returns how many there were at most. */
    public int skipRows() {
        int bytes = beginsRows() ? in.i32() & LENGTH_MASK : 0;
        in.skip(bytes);
        return Math.min(EnvelopeWriter.MOST_ROWS, bytes / MemberRows.LEAST_ROW_BYTES);
    }

    /** May pass over some of the next members, which differ from this one only in their names. */
    public void skipAlike() {
        if (rows != null && start < rowsEnd) {
            rows.skipNames(in);
        }
    }

    private boolean beginsRows() {
        return isWhole()
                && wholeLength >= 0
                && listGoesOn()
                && (LittleEndian.getInt(in.array(), in.position()) & ~LENGTH_MASK) == ROWS;
    }

    /** This call, which must be whole, and the members after it. It moves past them all. */
    public CallList takeList() {
        CallList.Builder list = beginList();
        addTo(list);
        while (listGoesOn() && next()) {
            addTo(list);
        }
        return list.build();
    }

    /** All the calls of a run, such as a total's members. The reader is left as it is. */
    public CallList listOf(ByteReader run) {
        CallList.Builder list = beginList();
        for (wrap(run); next(); ) {
            addTo(list);
        }
        return list.build();
    }

    private CallList.Builder beginList() {
        if (members == null) {
            members = new CallList.Builder();
        }
        members.clear();
        return members;
    }

    private void addTo(CallList.Builder list) {
        list.add(origin, tag, fingerprint, isWhole(), callArray(), callOffset, callLength);
        if (beginsRows()) {
            for (beginRows(in.i32() & LENGTH_MASK); in.position() < rowsEnd; ) {
                Objects.requireNonNull(rows).readInto(in, list);
            }
            requireWithinRows();
        }
    }

    /** False for a list's later members. */
    public boolean isWhole() {
        return callOffset == wholeOffset;
    }

    private byte[] callArray() {
        return start < rowsEnd ? Objects.requireNonNull(rows).header : in.array();
    }

    /** The call's, for which no more of it is parsed. */
    public long namespace() {
        ByteReader header = new ByteReader(callArray(), callOffset, callLength);
        header.u8();
        return header.varint();
    }

    public int origin() {
        return origin;
    }

    public long tag() {
        return tag;
    }

    long fingerprint() {
        return fingerprint;
    }

    public int start() {
        return start;
    }

    public int end() {
        return in.position();
    }

    /** Of a list's later members, only the header counts. */
    public int callLength() {
        return callLength;
    }

    public boolean isFold() {
        return origin == FOLD;
    }

    public boolean isCombined() {
        return origin == COMBINED;
    }

    /** What a fold or a combined call holds. */
    public ByteReader body() {
        return new ByteReader(in.array(), callOffset, callLength());
    }

    /** A list's later member is copied, so {@link #takeList} is quicker for many. */
    public Envelope parseInto(Envelope envelope) {
        if (isWhole()) {
            return envelope.wrap(origin, tag, fingerprint, in.array(), callOffset, callLength);
        }
        CallView whole = envelope.call().wrap(in.array(), wholeOffset, wholeLength);
        int operationLength = whole.end() - whole.operationOffset();
        ByteWriter call = new ByteWriter(callLength + operationLength)
                .raw(callArray(), callOffset, callLength)
                .raw(in.array(), whole.operationOffset(), operationLength);
        return envelope.wrap(origin, tag, fingerprint, call.array(), 0, call.size());
    }

    public byte[] array() {
        return in.array();
    }
}
