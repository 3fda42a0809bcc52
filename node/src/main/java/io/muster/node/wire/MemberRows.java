package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;

/**
 * Writes and reads the members of a list after its first. A row says only how its member differs from the one before: a varint
 * of flags and the step in the tag's serial number, the step in the tag's lower bits, what the flags announce, and the bytes of one
 * stretch of the header. Workers that keep in step differ only in the ends of their names, so a row takes about seven bytes.
 */
final class MemberRows {
    /** Groups judge a call's growth by its bytes in the log, so a longer header is written whole. */
    static final int MOST_HEADER_BYTES = 160;

    /** A varint follows. */
    private static final int NEW_ORIGIN = 1;

    /** Eight bytes follow. */
    private static final int NEW_FINGERPRINT = 2;

    /** Three bytes follow: how many of the header's bytes come before the stretch, how many after it, and how many are in it. */
    private static final int NEW_STRETCH = 4;

    private static final int FLAG_BITS = 3;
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

    void startFrom(int firstOrigin, long firstTag, long firstFingerprint, byte[] bytes, int offset, int length) {
        origin = firstOrigin;
        tag = firstTag;
        fingerprint = firstFingerprint;
        System.arraycopy(bytes, offset, header, 0, length);
        before = headerLength = length;
        after = 0;
    }

    void write(EnvelopeWriter.Call call, ByteWriter out) {
        byte[] bytes = call.bytes();
        int length = call.operationStart() - call.start();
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

        origin = call.origin();
        tag = call.tag();
        fingerprint = call.fingerprint();
        System.arraycopy(bytes, call.start(), header, 0, length);
        headerLength = length;
    }

    /** Keeps the last row's stretch if that covers all that differs, and saying so would save no bytes. */
    private boolean movesStretch(byte[] bytes, int offset, int length) {
        int common = Math.min(length, headerLength);
        int same = 0;
        while (same < common && bytes[offset + same] == header[same]) {
            same++;
        }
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

    void read(ByteReader in) {
        long stepAndFlags = in.signed();
        tag += (stepAndFlags >> FLAG_BITS << Envelopes.LOWER_TAG_BITS) + in.signed();
        origin = (stepAndFlags & NEW_ORIGIN) == 0 ? origin : in.natural();
        fingerprint = (stepAndFlags & NEW_FINGERPRINT) == 0 ? fingerprint : in.i64();
        if ((stepAndFlags & NEW_STRETCH) != 0) {
            readStretch(in);
        }
        int count = headerLength - before - after;
        System.arraycopy(in.array(), in.skip(count), header, before, count);
    }

    private void readStretch(ByteReader in) {
        before = in.u8();
        after = in.u8();
        int length = before + after + in.u8();
        if (before + after > headerLength || length > MOST_HEADER_BYTES) {
            throw new MalformedException("a member's header does not fit the one before it");
        }
        System.arraycopy(header, headerLength - after, header, length - after, after);
        headerLength = length;
    }
}
