package io.muster.node.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.eras.Era;
import io.muster.protocol.eras.EraRange;
import java.util.ArrayList;
import java.util.List;

/** The latest eras of a group's slots, oldest first, and where each ended. It begins with those of the group's parent. */
public record EraTable(List<Row> rows) {
    public static final EraTable EMPTY = new EraTable(List.of());
    public static final int MOST_ERAS = 2048;

    /** The end of an era that is still running. */
    public static final long ENDLESS = Long.MAX_VALUE;

    /** The end of an era that is no part of this history. */
    public static final long UNKNOWN = -1;

    /** The end of an era that is too old to be judged. */
    public static final long FORGOTTEN = -2;

    private static final String METHOD = "eras";
    private static final byte[] METHOD_BYTES = METHOD.getBytes(UTF_8);
    private static final byte[] TYPE_BYTES = Operation.RANGE_TYPE.getBytes(UTF_8);

    /** An era, and the index of its last entry. */
    public record Row(Era era, long end) {}

    /** The read whose result is the table of the group that owns the slot, as bytes. */
    public static ByteWriter askAt(int slot) {
        return new SystemCall(Operation.RANGE_TYPE, Integer.toString(slot), METHOD, List.of(), false)
                .write(new ByteWriter());
    }

    public static boolean isAskedFor(CallView call) {
        return call.isSystem()
                && call.isRead()
                && call.method().is(METHOD_BYTES)
                && call.type().is(TYPE_BYTES);
    }

    public static EraTable read(ByteReader in) {
        List<Row> rows = new ArrayList<>();
        for (int left = in.upTo(MOST_ERAS); left > 0; left--) {
            rows.add(new Row(Era.read(in), in.varint()));
        }
        return new EraTable(rows);
    }

    public ByteWriter write(ByteWriter out) {
        out.varint(rows.size());
        rows.forEach(row -> row.era.write(out).varint(row.end));
        return out;
    }

    /** With an era whose first entry has this index. */
    public EraTable beginning(Era era, long index) {
        List<Row> longer = new ArrayList<>(endingAt(index - 1).rows);
        if (longer.size() == MOST_ERAS) {
            longer.removeFirst();
        }
        longer.add(new Row(era, ENDLESS));
        return new EraTable(longer);
    }

    /** With the era that is running, if one is, ended at this index. */
    public EraTable endingAt(long index) {
        return new EraTable(rows.stream()
                .map(row -> row.end == ENDLESS ? new Row(row.era, index) : row)
                .toList());
    }

    /** The table must not be empty. */
    public EraRange latestIn(int start, int end) {
        Era latest = rows.getLast().era;
        if (rows.size() == 1) {
            return new EraRange(start, end, latest);
        }
        Row previous = rows.get(rows.size() - 2);
        return new EraRange(start, end, latest, previous.era, previous.end);
    }

    public boolean has(Era era) {
        return rows.stream().anyMatch(row -> row.era.equals(era));
    }

    public long endOf(Era era) {
        for (Row row : rows.reversed()) {
            if (row.era.equals(era)) {
                return row.end;
            }
        }
        return rows.size() == MOST_ERAS && era.isBefore(rows.getFirst().era) ? FORGOTTEN : UNKNOWN;
    }
}
