package io.muster.state.records;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.LittleEndian;
import io.muster.protocol.MalformedException;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.AbstractList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Many callers' calls that have one operation, or a few: those that ask for the same thing, or the members of a total. A member has no
 * object of its own unless somebody asks for one. Named workers whose calls differ only in their names, and have consecutive tags, also
 * share one header.
 */
public final class CallList extends AbstractList<Envelope> {
    // The cells of a header.
    private static final int TAG = 0;
    private static final int FINGERPRINT = 1;
    private static final int CLIENT_KEY = 2;
    private static final int ORIGIN_AND_WHOLE = 3;
    private static final int OFFSET_AND_LENGTH = 4;
    private static final int FIRST_MEMBER_AND_ALIKE = 5;
    private static final int SEQUENCE = 6;
    private static final int FLOOR = 7;
    private static final int TURN = 8;
    private static final int STAMP = 9;
    private static final int CELLS = 10;

    /** It goes on for a word past the last name, so that names can be read by words. */
    final byte[] bytes;

    private final long[] cells;

    /** For each member, its header and where its name's length is. That is 0 unless it is a named worker's, and one byte. */
    private final long[] members;

    private final boolean mayBeCombined;
    private final Envelope cursor = new Envelope();

    /** The header whose operation the cursor has. */
    private int parsedWhole = -1;

    private int parsedMember = -1;
    private @Nullable Envelope @Nullable [] kept;

    /** Gathers one list after another. */
    public static final class Builder {
        private static final int KEPT_MEMBERS = 4096;

        private final ByteWriter bytes = new ByteWriter(0);
        private long[] cells = {};
        private long[] members = {};
        private int end;
        private int size;
        private int lastWhole;

        /** Adds a whole call, or a header that has the operation of the last whole one. */
        public void add(int origin, long tag, long fingerprint, boolean isWhole, byte[] call, int offset, int length) {
            cells = LongArrays.grow(cells, end + CELLS);
            members = LongArrays.grow(members, size + 1);
            lastWhole = isWhole ? end : lastWhole;
            cells[end + TAG] = tag;
            cells[end + FINGERPRINT] = fingerprint;
            cells[end + CLIENT_KEY] = Envelope.NOT_YET;
            cells[end + ORIGIN_AND_WHOLE] = pair(origin, lastWhole);
            cells[end + OFFSET_AND_LENGTH] = pair(bytes.size(), length);
            cells[end + FIRST_MEMBER_AND_ALIKE] = pair(size, 0);
            members[size++] = pair(end, 0);
            bytes.raw(call, offset, length);
            end += CELLS;
        }

        /**
         * Adds members that have the last header and the next tags. Their names have one start, and each end follows a byte with its length.
         * Returns where the last end began.
         */
        public int addNames(ByteReader start, ByteReader ends, int count) {
            members = LongArrays.grow(members, size + count);
            int shared = start.remaining();
            byte[] from = ends.array();
            int next = ends.position();
            int last = next;
            for (int i = 0; i < count; i++) {
                last = ends.position();
                ends.skip(ends.u8());
            }
            int at = bytes.reserve(count * shared + ends.position() - next + Long.BYTES);
            byte[] to = bytes.array();
            for (int i = 0; i < count; i++) {
                int own = from[next] & 0xFF;
                if (shared + own == 0 || shared + own > Byte.MAX_VALUE) {
                    throw new MalformedException("a member's name is empty or too long");
                }
                members[size++] = pair(end - CELLS, at);
                to[at] = (byte) (shared + own);
                copyShort(start.array(), start.position(), to, at + 1, shared);
                copyShort(from, next + 1, to, at + 1 + shared, own);
                at += 1 + shared + own;
                next += 1 + own;
            }
            return last;
        }

        /** It may write a whole word, which is quicker than copying a few bytes. */
        private static void copyShort(byte[] from, int offset, byte[] to, int at, int length) {
            if (length <= Long.BYTES && offset <= from.length - Long.BYTES) {
                LittleEndian.putLong(to, at, LittleEndian.getLong(from, offset));
            } else {
                System.arraycopy(from, offset, to, at, length);
            }
        }

        /** Throws {@link MalformedException} unless every member can be parsed. */
        public CallList build() {
            return new CallList(
                    Arrays.copyOf(bytes.array(), bytes.size() + Long.BYTES),
                    Arrays.copyOf(cells, end),
                    Arrays.copyOf(members, size));
        }

        public void clear() {
            bytes.clear();
            end = size = 0;
            if (members.length > KEPT_MEMBERS) {
                cells = members = new long[0];
            }
        }
    }

    private CallList(byte[] bytes, long[] cells, long[] members) {
        this.bytes = bytes;
        this.cells = cells;
        this.members = members;
        int kind = isEmpty() ? CallHeader.UNRECORDED : moveTo(0).call().kind();
        boolean allMay = true;
        long namespace = 0;
        long waitLimit = 0;
        for (int header = 0; header < cells.length; header += CELLS) {
            int member = firstMemberOf(header);
            CallView call = moveTo(member).call();
            cells[header + SEQUENCE] = call.sequence();
            cells[header + FLOOR] = call.floor();
            cells[header + TURN] = call.turn();
            cells[header + STAMP] = call.stamp();
            allMay &= call.kind() == kind && CombinedMembers.mayInclude(call);

            boolean hasShortName = call.kind() == CallHeader.NUMBERED
                    && bytes[call.client().offset() - 1] == call.client().length();
            if (hasShortName) {
                members[member] = pair(header, call.client().offset() - 1);
            } else if (endOfHeader(member) > member + 1) {
                throw new MalformedException("only named workers share a header");
            } else {
                cells[header + CLIENT_KEY] = call.kind() == CallHeader.UNRECORDED ? 0 : cursor.clientKey();
            }
            boolean isAlike = (hasShortName || call.kind() == CallHeader.GENERATED)
                    && wholeOf(header) != header
                    && bytes[offsetOf(header)] == bytes[offsetOf(header - CELLS)]
                    && call.namespace() == namespace
                    && call.waitLimitMillis() == waitLimit;
            cells[header + FIRST_MEMBER_AND_ALIKE] |= isAlike ? 1 : 0;
            namespace = call.namespace();
            waitLimit = call.waitLimitMillis();
        }
        mayBeCombined = allMay;
    }

    /** Whether all have one kind of identity, and each may be a member of a total. */
    public boolean mayBeCombined() {
        return mayBeCombined;
    }

    @Override
    public int size() {
        return members.length;
    }

    /** Whether a member has the operation, flags, namespace and wait limit of the one before, and may be in a {@link CallCrowd}. */
    public boolean isLikeLast(int member) {
        int header = headerOf(member);
        return firstMemberOf(header) < member || (int) cells[header + FIRST_MEMBER_AND_ALIKE] != 0;
    }

    /** The first later member that does not share this one's header. */
    int endOfHeader(int member) {
        int next = headerOf(member) + CELLS;
        return next == cells.length ? size() : firstMemberOf(next);
    }

    int originOf(int member) {
        return firstOf(cells[headerOf(member) + ORIGIN_AND_WHOLE]);
    }

    long tagOf(int member) {
        return cells[headerOf(member) + TAG] + member - firstMemberOf(headerOf(member));
    }

    long fingerprintOf(int member) {
        return cells[headerOf(member) + FINGERPRINT];
    }

    long sequenceOf(int member) {
        return cells[headerOf(member) + SEQUENCE];
    }

    long floorOf(int member) {
        return cells[headerOf(member) + FLOOR];
    }

    long turnOf(int member) {
        return cells[headerOf(member) + TURN];
    }

    long stampOf(int member) {
        return cells[headerOf(member) + STAMP];
    }

    int nameAt(int member) {
        return (int) members[member];
    }

    /** As {@link Envelope#clientKey}, or 0 if the member has no client. */
    public long clientKeyOf(int member) {
        return nameAt(member) == 0
                ? cells[headerOf(member) + CLIENT_KEY]
                : ClientKeys.of(CallHeader.NUMBERED, bytes, nameAt(member) + 1, bytes[nameAt(member)]);
    }

    /** The list's one envelope, which stands for this member until it is moved again. */
    public Envelope moveTo(int member) {
        int whole = wholeOf(headerOf(member));
        if (whole != parsedWhole) {
            parseWhole(whole, cursor);
            parsedWhole = whole;
        }
        if (member != parsedMember) {
            parseHeader(member, cursor);
            parsedMember = member;
        }
        return address(member, cursor);
    }

    /** An envelope that is the member's own. */
    @Override
    public Envelope get(int member) {
        if (kept == null) {
            kept = new Envelope[size()];
        }
        Envelope own = kept[member];
        if (own == null) {
            own = parseWhole(wholeOf(headerOf(member)), new Envelope());
            parseHeader(member, own);
            kept[member] = address(member, own);
        }
        return own;
    }

    private int headerOf(int member) {
        return firstOf(members[member]);
    }

    private int firstMemberOf(int header) {
        return firstOf(cells[header + FIRST_MEMBER_AND_ALIKE]);
    }

    private int wholeOf(int header) {
        return (int) cells[header + ORIGIN_AND_WHOLE];
    }

    private int offsetOf(int header) {
        return firstOf(cells[header + OFFSET_AND_LENGTH]);
    }

    private Envelope parseWhole(int header, Envelope into) {
        return into.wrap(0, 0, 0, bytes, offsetOf(header), (int) cells[header + OFFSET_AND_LENGTH]);
    }

    private void parseHeader(int member, Envelope into) {
        int header = headerOf(member);
        into.call().takeHeader(offsetOf(header), (int) cells[header + OFFSET_AND_LENGTH]);
        if (firstMemberOf(header) < member) {
            into.call().takeClient(nameAt(member) + 1, bytes[nameAt(member)]);
        }
    }

    private Envelope address(int member, Envelope into) {
        return into.takeCaller(
                originOf(member), tagOf(member), fingerprintOf(member), cells[headerOf(member) + CLIENT_KEY]);
    }

    private static long pair(int first, int second) {
        return (long) first << Integer.SIZE | second;
    }

    private static int firstOf(long pair) {
        return (int) (pair >> Integer.SIZE);
    }
}
