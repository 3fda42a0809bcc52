package io.muster.state.records;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import java.util.AbstractList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Many callers' calls that have one operation, or a few: those that ask for the same thing, or the members of a total. A member
 * is a row of numbers and a header, and has no object of its own unless somebody asks for one.
 */
public final class CallList extends AbstractList<Envelope> {
    private static final int TAG = 0;
    private static final int FINGERPRINT = 1;
    private static final int CLIENT_KEY = 2;
    private static final int ORIGIN_AND_WHOLE = 3;
    private static final int OFFSET_AND_LENGTH = 4;
    private static final int CELLS = 5;

    private final byte[] bytes;
    private final long[] cells;
    private final boolean mayBeCombined;
    private final Envelope cursor = new Envelope();

    /** The member whose operation the cursor has. */
    private int parsedWhole = -1;

    private @Nullable Envelope @Nullable [] kept;

    /** Gathers one list after another. */
    public static final class Builder {
        private static final int KEPT_CELLS = 4096 * CELLS;

        private final ByteWriter bytes = new ByteWriter(0);
        private long[] cells = {};
        private int end;
        private int lastWhole;

        public int size() {
            return end / CELLS;
        }

        /** Adds a whole call, or a header that has the operation of the last whole one. */
        public void add(int origin, long tag, long fingerprint, boolean isWhole, byte[] call, int offset, int length) {
            if (end == cells.length) {
                cells = Arrays.copyOf(cells, 2 * end + CELLS);
            }
            lastWhole = isWhole ? size() : lastWhole;
            cells[end + TAG] = tag;
            cells[end + FINGERPRINT] = fingerprint;
            cells[end + CLIENT_KEY] = Envelope.NOT_YET;
            cells[end + ORIGIN_AND_WHOLE] = pair(origin, lastWhole);
            cells[end + OFFSET_AND_LENGTH] = pair(bytes.size(), length);
            bytes.raw(call, offset, length);
            end += CELLS;
        }

        /** Throws {@link io.muster.protocol.MalformedException} unless every member can be parsed. */
        public CallList build() {
            return new CallList(bytes.toArray(), Arrays.copyOf(cells, end));
        }

        public void clear() {
            bytes.clear();
            end = 0;
            if (cells.length > KEPT_CELLS) {
                cells = new long[0];
            }
        }
    }

    private CallList(byte[] bytes, long[] cells) {
        this.bytes = bytes;
        this.cells = cells;
        int kind = cells.length == 0 ? CallHeader.UNRECORDED : moveTo(0).call().kind();
        boolean allMay = true;
        for (int i = 0, size = size(); i < size; i++) {
            Envelope member = moveTo(i);
            CallView call = member.call();
            cells[i * CELLS + CLIENT_KEY] = call.kind() == CallHeader.UNRECORDED ? 0 : member.clientKey();
            allMay &= call.kind() == kind && CombinedMembers.mayInclude(call);
        }
        mayBeCombined = allMay;
    }

    /** Whether all have one kind of identity, and each may be a member of a total. */
    public boolean mayBeCombined() {
        return mayBeCombined;
    }

    @Override
    public int size() {
        return cells.length / CELLS;
    }

    /** As {@link Envelope#clientKey}, or 0 if the member has no client. */
    public long clientKeyOf(int member) {
        return cells[member * CELLS + CLIENT_KEY];
    }

    /** The list's one envelope, which stands for this member until it is moved again. */
    public Envelope moveTo(int member) {
        int whole = wholeOf(member);
        if (whole != parsedWhole) {
            parseWhole(whole, cursor);
            parsedWhole = whole;
        }
        return parseHeader(member, cursor);
    }

    /** An envelope that is the member's own. */
    @Override
    public Envelope get(int member) {
        if (kept == null) {
            kept = new Envelope[size()];
        }
        Envelope own = kept[member];
        if (own == null) {
            own = parseHeader(member, parseWhole(wholeOf(member), new Envelope()));
            kept[member] = own;
        }
        return own;
    }

    private int wholeOf(int member) {
        return (int) cells[member * CELLS + ORIGIN_AND_WHOLE];
    }

    private Envelope parseWhole(int member, Envelope into) {
        long span = cells[member * CELLS + OFFSET_AND_LENGTH];
        return into.wrap(0, 0, 0, bytes, firstOf(span), (int) span);
    }

    private Envelope parseHeader(int member, Envelope into) {
        int at = member * CELLS;
        long span = cells[at + OFFSET_AND_LENGTH];
        int origin = firstOf(cells[at + ORIGIN_AND_WHOLE]);
        return into.takeHeader(
                origin, cells[at + TAG], cells[at + FINGERPRINT], cells[at + CLIENT_KEY], firstOf(span), (int) span);
    }

    private static long pair(int first, int second) {
        return (long) first << Integer.SIZE | second;
    }

    private static int firstOf(long pair) {
        return (int) (pair >> Integer.SIZE);
    }
}
