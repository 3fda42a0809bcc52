package io.muster.node.relay;

import io.muster.node.wire.Envelopes;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gives out a relay's tags, and keeps the sheets that have rows under them. A tag is a serial number that no earlier run used,
 * around the two bits that {@link Envelopes} defines.
 */
final class CallSheets {
    /** Calls that run side by side go to different sheets and runs, so that each follows the same call of the chain before. */
    static final int SIDES = 4;

    /** A sheet is kept whole for its last row, and no credit counts that. Beyond these, calls keep their objects. */
    static final int MOST_SHEETS = 128;

    private static final long FLAGS = Envelopes.ASKS_IF_PARKED | Envelopes.MAY_READ_WHOLE;
    private static final int BITS_BELOW_FLAGS = Long.numberOfTrailingZeros(FLAGS);

    private final Long2ObjectMap<CallSheet> byFirstTag = new Long2ObjectLinkedOpenHashMap<>();

    /** One for each side, and the last for members of totals. */
    private final @Nullable CallSheet[] open = new CallSheet[SIDES + 1];

    private long serial;
    private int rows;

    CallSheets(RandomGenerator random) {
        serial = random.nextLong() << BITS_BELOW_FLAGS;
    }

    static int sideOf(PendingCall call) {
        return Math.max(0, call.place) % SIDES;
    }

    int rows() {
        return rows;
    }

    /** The first of so many consecutive tags, which must be a power of two. */
    long takeTags(int count) {
        long first = (serial + count - 1) & -count;
        serial = first + count;
        return first >>> BITS_BELOW_FLAGS << Envelopes.LOWER_TAG_BITS | (first & ((1L << BITS_BELOW_FLAGS) - 1));
    }

    /** The sheet whose next row the call may take. */
    @Nullable
    CallSheet openFor(PendingCall call, boolean isMember) {
        int which = isMember ? SIDES : sideOf(call);
        CallSheet sheet = open[which];
        if (sheet != null && !sheet.isFull()) {
            return sheet;
        } else if (byFirstTag.size() == MOST_SHEETS) {
            return null;
        }
        sheet = new CallSheet(takeTags(CallSheet.ROWS));
        byFirstTag.put(sheet.firstTag, sheet);
        open[which] = sheet;
        return sheet;
    }

    void add(CallSheet sheet, PendingCall call) {
        sheet.add(call);
        rows++;
    }

    /** Null unless the tag's call is still a row. */
    @Nullable
    CallSheet sheetOf(long tag) {
        CallSheet sheet = byFirstTag.get(tag & ~FLAGS & -CallSheet.ROWS);
        return sheet == null || sheet.requestAt(CallSheet.rowOf(tag)) == null ? null : sheet;
    }

    void strike(CallSheet sheet, int row) {
        sheet.strike(row);
        rows--;
        if (sheet.isEmpty() && sheet.isFull()) {
            byFirstTag.remove(sheet.firstTag);
        }
    }

    /** A copy, with the oldest first. */
    List<CallSheet> all() {
        return rows == 0 ? List.of() : List.copyOf(byFirstTag.values());
    }
}
