package io.muster.protocol;

/**
 * In old logs, where a call stands in a named client's program. A change is known by its object and {@code count}, so a rerun may
 * skip or add calls to other objects. A read is known by its operation, {@code count}, {@code anchor} and {@code repeat},
 * so a rerun may skip or add other reads. Both are counted afresh from each checkpoint.
 *
 * @param floor the number of the first change after the last checkpoint, or 0 if that is one of version 1
 * @param sequence the number of this change among all the client's changes, or for a read that of the next
 * @param count how many changes the client has made to the object, with this one
 * @param repeat 0 for a change; for a read, how often it has been made since the anchor, with this time
 * @param anchor stands for the last change or wait before a read
 * @param steps tell a read from the equal ones that a rerun has skipped or added before its step
 */
public record Position(long floor, long sequence, long count, long repeat, long anchor, PriorSteps steps) {
    /** Sequence numbers stay below this. */
    public static final long LIMIT = 1L << 62;

    public Position(long floor, long sequence, long count, long repeat, long anchor) {
        this(floor, sequence, count, repeat, anchor, PriorSteps.NONE);
    }

    public boolean isChange() {
        return repeat == 0;
    }

    void write(ByteWriter out) {
        out.varint(sequence).varint(sequence - floor).varint(count).varint(repeat);
        if (!isChange()) {
            out.i64(anchor);
        }
        if (!steps.isEmpty()) {
            steps.write(out);
        }
    }
}
