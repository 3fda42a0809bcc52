package io.muster.protocol;

/**
 * The steps that could alter a positional read, among those that its client has begun since its last change.
 *
 * @param begun how many there are
 * @param own how many of them the read's own caller began, so that they come before it in every run
 * @param isCallerShared whether that caller may stand for several, as a pool's threads do
 * @param sum if a caller's own step came between the anchor and an equal read, the hashes of the last such caller's steps
 * @param repeat how often the read has been made since that step, with this time, or 0 if there is none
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
