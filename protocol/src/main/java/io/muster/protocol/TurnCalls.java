package io.muster.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The calls by which a named client's run gets its turn and keeps its checkpoint, and the keys in a call's context. */
public final class TurnCalls {
    /** Its calls are unrecorded and {@link CallHeader#LOGGED}, in the client's namespace, and name the client. */
    public static final String TYPE = "$turns";

    /** Gives the turn 1 to a name's first run ever, and 0 to any other. */
    public static final String BEGIN = "begin";

    /** Given a call's number: a vector of a new turn, and of how many records there are from that number on. Or zeros, to ask again. */
    public static final String TAKE_OVER = "take-over";

    /** Given FROM TO for each of some rising ranges of slots: null, in an answer that names the present eras of their groups. */
    public static final String CHECK_ERAS = "check-eras";

    /**
     * Given the digest of the eras that the client expects, and then the same: null if the groups
     * have those eras, and otherwise {@link Status#ABORTED}, in an answer that names the present ones.
     */
    public static final String EXPECT_ERAS = "expect-eras";

    public static final String CHECKPOINT_TYPE = "checkpoint";

    /** With a client's name after it, the object that holds its checkpoint. */
    public static final String CHECKPOINT_PREFIX = "$checkpoint/";

    /** Given NUMBER SERIAL KEYS STATE, under a generated id: false if another run's checkpoint is in the way. */
    public static final String STORE = "store";

    /** A read: null, or a list of what was stored. */
    public static final String LOAD = "load";

    /** The most keys between two numbered calls. */
    public static final int MAX_KEYS = 1 << 20;

    private static final byte[] TYPE_BYTES = TYPE.getBytes(UTF_8);

    private TurnCalls() {}

    public static boolean include(CallView call) {
        return call.isSystem() && call.type().is(TYPE_BYTES);
    }

    public static long keyOfStep(String step) {
        return key(0, step);
    }

    /** For a loop that ended because all the set's tasks were done. */
    public static long keyOfFinishedTasks(String set) {
        return key(1, set);
    }

    /** For a loop that ended because the set was aborted or deleted. */
    public static long keyOfAbortedTasks(String set) {
        return key(2, set);
    }

    static long key(int kind, String name) {
        return LittleEndian.getLong(digest(kind, name.getBytes(UTF_8)), 0);
    }

    static byte[] digest(int kind, byte[] name) {
        MessageDigest digest = sha256();
        digest.update((byte) kind);
        return digest.digest(name);
    }

    /** Tells a checkpoint's state from others. */
    public static ByteBuffer digestOfState(byte[] state) {
        return ByteBuffer.wrap(sha256().digest(state));
    }

    public static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform must have SHA-256", e);
        }
    }
}
