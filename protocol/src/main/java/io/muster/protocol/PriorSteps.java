package io.muster.protocol;

/**
 * In old logs, the steps that could alter a positional read. All but {@code begun} are as in the latest equal read that was the first
 * after a step of its own caller's, or 0 if there is none.
 *
 * @param begun at least how many may have been first begun since its client's last change, and before the read
 * @param own how many of them the caller had made, at the places where they were first begun
 * @param isCallerShared whether that caller may stand for several, as a pool's threads do
 * @param sum the hashes of those steps
 * @param repeat how often the read has been made since the last of them, with this time
 */
public record PriorSteps(int begun, int own, boolean isCallerShared, long sum, long repeat) {
    public static final PriorSteps NONE = new PriorSteps(0, 0, false, 0, 0);

    public boolean isEmpty() {
        return begun == 0;
    }

    void write(ByteWriter out) {
        out.varint(begun).varint(own).u8(isCallerShared ? 1 : 0).varint(repeat);
        if (repeat > 0) {
            out.i64(sum);
        }
    }

    static PriorSteps read(ByteReader in, long repeatOfRead) {
        int begun = in.natural();
        int own = in.natural();
        int shared = in.u8();
        long repeat = in.varint();
        if (repeatOfRead == 0 || begun == 0 || own > begun || shared > 1 || repeat < 0 || repeat > repeatOfRead) {
            throw new MalformedException("the call's prior steps do not fit its position");
        }
        return new PriorSteps(begun, own, shared == 1, repeat == 0 ? 0 : in.i64(), repeat);
    }
}
