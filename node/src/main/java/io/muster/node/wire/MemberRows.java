package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.MalformedException;
import io.muster.state.records.CallList;

/**
 * Writes and reads the members of a list after its first. A row says only how its member differs from the one before: a varint
 * of flags and the step in the tag's serial number, the step in the tag's lower bits, what the flags announce, and the bytes of one
 * stretch of the header. Workers that keep in step differ only in the ends of their names, so a row takes about seven bytes.
 *
 * <p>If they also have consecutive tags, one row stands for them all, and has only those ends. A group then parses nothing else.
 */
final class MemberRows {
    /** Groups judge a call's growth by its bytes in the log, so a longer header is written whole. */
    static final int MOST_HEADER_BYTES = 160;

    /** For a member that is no repeat of the one before. */
    static final int LEAST_ROW_BYTES = 2;

    /** A varint follows. */
    private static final int NEW_ORIGIN = 1;

    /** Eight bytes follow. */
    private static final int NEW_FINGERPRINT = 2;

    /** Three bytes follow: how many of the header's bytes come before the stretch, how many after it, and how many are in it. */
    private static final int NEW_STRETCH = 4;

    /**
     * In place of all else, a byte follows with the length of the start that the names share, and two with their count. Each name's end
     * then has a byte for its length.
     */
    private static final int NAMES = 8;

    private static final int NONE = -1;
    private static final int FLAG_BITS = 4;
    private static final int STRETCH_FIELDS = 3;
    private static final long LOWER_TAG_MASK = (1L << Envelopes.LOWER_TAG_BITS) - 1;

    // The latest member.
    final byte[] header = new byte[MOST_HEADER_BYTES];
    int headerLength;
    int origin;
    long tag;
    long fingerprint;

    private int before;
    private int after;

    // Of a row of names: where the header has the name's length, and how many of its bytes they all share.
    private int nameAt;
    private int sharedBytes;

    /** How many have been written, or are still to be read. */
    private int names;

    /** Where their count is written. */
    private int countAt;

    void startFrom(int firstOrigin, long firstTag, long firstFingerprint, byte[] bytes, int offset, int length) {
        origin = firstOrigin;
        tag = firstTag;
        fingerprint = firstFingerprint;
        System.arraycopy(bytes, offset, header, 0, length);
        before = headerLength = length;
        after = names = 0;
    }

    void write(EnvelopeWriter.Call call, ByteWriter out) {
        byte[] bytes = call.bytes();
        int length = call.operationStart() - call.start();
        if (call.tag() == tag + 1
                && call.origin() == origin
                && call.fingerprint() == fingerprint
                && differsOnlyInName(bytes, call.start(), length)) {
            writeName(bytes, call.start() + nameAt, out);
            before = length;
            after = 0;
        } else {
            writeRow(call, length, out);
            names = 0;
        }
        origin = call.origin();
        tag = call.tag();
        fingerprint = call.fingerprint();
        System.arraycopy(bytes, call.start(), header, 0, length);
        headerLength = length;
    }

    private boolean differsOnlyInName(byte[] bytes, int offset, int length) {
        nameAt = names == 0 ? findName() : nameAt;
        if (nameAt == NONE || length <= nameAt) {
            return false;
        }
        int nameLength = bytes[offset + nameAt];
        int numbersAt = nameAt + 1 + header[nameAt];
        return nameLength > 0
                && length - nameLength == headerLength - header[nameAt]
                && countSame(0, bytes, offset, nameAt) == nameAt
                && numbersAt + countSame(numbersAt, bytes, offset + nameAt + 1 + nameLength, headerLength - numbersAt)
                        == headerLength;
    }

    /** Where the header has its name's length, if it is a named worker's and that is one byte. */
    private int findName() {
        ByteReader in = new ByteReader(header, 0, headerLength);
        if (CallHeader.kindIn(in.u8()) != CallHeader.NUMBERED) {
            return NONE;
        }
        in.varint(); // The namespace.
        in.varint(); // The wait limit.
        return in.peek() <= Byte.MAX_VALUE && in.peek() < in.remaining() ? in.position() : NONE;
    }

    private int countSame(int inHeader, byte[] bytes, int offset, int most) {
        int same = 0;
        while (same < most && bytes[offset + same] == header[inHeader + same]) {
            same++;
        }
        return same;
    }

    private void writeName(byte[] bytes, int at, ByteWriter out) {
        int length = bytes[at];
        int same = countSame(nameAt + 1, bytes, at + 1, Math.min(length, names == 0 ? header[nameAt] : sharedBytes));
        if (names == 0 || same < sharedBytes) {
            names = 0;
            sharedBytes = same;
            countAt = out.signed(NAMES).u8(same).reserve(Short.BYTES);
        }
        out.u8(length - sharedBytes).raw(bytes, at + 1 + sharedBytes, length - sharedBytes);
        out.array()[countAt] = (byte) ++names;
        out.array()[countAt + 1] = (byte) (names >> Byte.SIZE);
    }

    private void writeRow(EnvelopeWriter.Call call, int length, ByteWriter out) {
        byte[] bytes = call.bytes();
        int flags = (call.origin() == origin ? 0 : NEW_ORIGIN)
                | (call.fingerprint() == fingerprint ? 0 : NEW_FINGERPRINT)
                | (movesStretch(bytes, call.start(), length) ? NEW_STRETCH : 0);
        long serialStep = (call.tag() >> Envelopes.LOWER_TAG_BITS) - (tag >> Envelopes.LOWER_TAG_BITS);
        out.signed(serialStep << FLAG_BITS | flags).signed((call.tag() & LOWER_TAG_MASK) - (tag & LOWER_TAG_MASK));
        if ((flags & NEW_ORIGIN) != 0) {
            out.varint(call.origin());
        }
        if ((flags & NEW_FINGERPRINT) != 0) {
            out.i64(call.fingerprint());
        }
        if ((flags & NEW_STRETCH) != 0) {
            out.u8(before).u8(after).u8(length - before - after);
        }
        out.raw(bytes, call.start() + before, length - before - after);
    }

    /** Keeps the last row's stretch if that covers all that differs, and saying so would save no bytes. */
    private boolean movesStretch(byte[] bytes, int offset, int length) {
        int common = Math.min(length, headerLength);
        int same = countSame(0, bytes, offset, common);
        int sameAtEnd = 0;
        while (same + sameAtEnd < common
                && bytes[offset + length - 1 - sameAtEnd] == header[headerLength - 1 - sameAtEnd]) {
            sameAtEnd++;
        }
        if (length == headerLength
                && same >= before
                && sameAtEnd >= after
                && same - before + sameAtEnd - after <= STRETCH_FIELDS) {
            return false;
        }
        before = same;
        after = sameAtEnd;
        return true;
    }

    /** Reads a row into a list, with all its names if it has several. */
    void readInto(ByteReader in, CallList.Builder list) {
        if (beginRow(in)) {
            int last = list.addNames(new ByteReader(header, nameAt + 1, sharedBytes), in, names);
            tag += names - 1;
            names = 1;
            readName(new ByteReader(in.array(), last, in.position() - last));
        } else {
            list.add(origin, tag, fingerprint, false, header, 0, headerLength);
        }
    }

    /** Passes over all but the last of the names that are left in the row. */
    void skipNames(ByteReader in) {
        for (; names > 1; names--, tag++) {
            in.skip(in.u8());
        }
    }

    /** Moves to the next member. */
    void read(ByteReader in) {
        if (names > 0 || beginRow(in)) {
            readName(in);
        }
    }

    /** Reads a row, or returns true before its names. */
    private boolean beginRow(ByteReader in) {
        long stepAndFlags = in.signed();
        if (stepAndFlags != NAMES) {
            readRow(stepAndFlags, in);
            return false;
        }
        nameAt = findName();
        sharedBytes = in.u8();
        names = in.u8() | in.u8() << Byte.SIZE;
        if (nameAt == NONE || sharedBytes > header[nameAt] || names == 0) {
            throw new MalformedException("a row of names does not fit the member before it");
        }
        return true;
    }

    private void readName(ByteReader in) {
        int count = in.upTo(Byte.MAX_VALUE - sharedBytes);
        moveStretch(nameAt + 1 + sharedBytes, headerLength - nameAt - 1 - header[nameAt], count);
        System.arraycopy(in.array(), in.skip(count), header, before, count);
        header[nameAt] = (byte) (sharedBytes + count);
        before = headerLength;
        after = 0;
        tag++;
        names--;
    }

    private void readRow(long stepAndFlags, ByteReader in) {
        tag += (stepAndFlags >> FLAG_BITS << Envelopes.LOWER_TAG_BITS) + in.signed();
        origin = (stepAndFlags & NEW_ORIGIN) == 0 ? origin : in.natural();
        fingerprint = (stepAndFlags & NEW_FINGERPRINT) == 0 ? fingerprint : in.i64();
        if ((stepAndFlags & NEW_STRETCH) != 0) {
            moveStretch(in.u8(), in.u8(), in.u8());
        }
        int count = headerLength - before - after;
        System.arraycopy(in.array(), in.skip(count), header, before, count);
    }

    private void moveStretch(int newBefore, int newAfter, int count) {
        before = newBefore;
        after = newAfter;
        int length = before + after + count;
        if (before + after > headerLength || length > MOST_HEADER_BYTES) {
            throw new MalformedException("a member's header does not fit the one before it");
        }
        System.arraycopy(header, headerLength - after, header, length - after, after);
        headerLength = length;
    }
}
