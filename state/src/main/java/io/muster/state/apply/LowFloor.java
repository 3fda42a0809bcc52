package io.muster.state.apply;

import io.muster.protocol.Status;
import java.util.Arrays;

/** An overfull group's answer to a call that is too far above its floor. Only its client can send it with a higher one. */
public final class LowFloor {
    static final byte[] ANSWER = Status.LATER.result("a node is overfull, so the client's older calls go first");

    private LowFloor() {}

    public static boolean isAnswer(byte[] bytes, int offset, int length) {
        return Arrays.equals(ANSWER, 0, ANSWER.length, bytes, offset, offset + length);
    }
}
