package io.muster.protocol.eras;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;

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

    /** For two that share a slot. A split narrows a range in the middle of an era. */
    boolean isBefore(EraRange other) {
        return era.equals(other.era) ? end - start > other.end - other.start : era.isBefore(other.era);
    }
}
