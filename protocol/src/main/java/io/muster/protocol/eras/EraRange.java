package io.muster.protocol.eras;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.TurnCalls;
import java.util.List;

/**
 * The slots that a group owned when it gave an answer, from {@code start} to just before {@code end}, and its era.
 *
 * @param previousEnd the last index of the era before, so that a failover costs no questions while the nodes are busiest
 */
public record EraRange(int start, int end, Era era, Era previous, long previousEnd) {
    private static final Era NONE = new Era(0, 0, 0);

    /** Of an era that follows none. */
    public EraRange(int start, int end, Era era) {
        this(start, end, era, NONE, 0);
    }

    public EraRange {
        if (start >= end) {
            throw new MalformedException("an era's range has no slots");
        }
    }

    public static EraRange read(ByteReader in) {
        return new EraRange(in.natural(), in.natural(), Era.read(in), Era.read(in), in.varint());
    }

    public ByteWriter write(ByteWriter out) {
        return previous.write(era.write(out.varint(start).varint(end))).varint(previousEnd);
    }

    /** What {@link TurnCalls#EXPECT_ERAS} compares. The ranges are in the order of their slots. */
    public static long digestOf(List<EraRange> ranges) {
        ByteWriter out = new ByteWriter();
        ranges.forEach(range -> range.era.write(out.varint(range.start).varint(range.end)));
        return new ByteReader(TurnCalls.sha256().digest(out.toArray())).i64();
    }

    /** For two that share a slot. A split narrows a range in the middle of an era. */
    boolean isBefore(EraRange other) {
        return era.equals(other.era) ? end - start > other.end - other.start : era.isBefore(other.era);
    }
}
