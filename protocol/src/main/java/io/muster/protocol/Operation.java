package io.muster.protocol;

import io.muster.protocol.ValueWriter.ArrayForm;
import java.util.function.IntPredicate;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** What a call asks for. Two copies of a call are the same call only if these bytes are equal. */
public final class Operation {
    /** Answered by the node that receives it. */
    public static final String NODE_TYPE = "$node";

    /** Answered by the group that owns the slot whose number is the call's name. */
    public static final String RANGE_TYPE = "$range";

    /** Types that start with this are the system's own. All but the two above live in the directory. */
    public static final char SYSTEM_PREFIX = '$';

    /** In one {@link Frames#ROOM_WANTED}. */
    public static final int MOST_LABELS = 16;

    private static final int LONGEST_KEY_IN_LABEL = 127;

    private Operation() {}

    /** Which argument says how the method merges arrays, or -1 if it merges none. */
    public static int placeOfOp(String type, String method) {
        return switch (type) {
            case "map" -> method.equals("merge-all") ? 1 : method.startsWith("merge") ? 2 : -1;
            case "allreduce" -> method.equals("reduce") || method.equals("contribute") ? 3 : -1;
            default -> -1;
        };
    }

    /** How every sender writes the call's arrays. {@code isSumAt} says whether the argument at a place {@link #meansSum}. */
    public static ArrayForm arrayFormFor(String type, String method, IntPredicate isSumAt) {
        int placeOfOp = placeOfOp(type, method);
        if (placeOfOp >= 0) {
            return isSumAt.test(placeOfOp) ? ArrayForm.PACKED_FOR_SUM : ArrayForm.PACKED;
        }
        return type.equals(TaskCalls.TYPE) || type.indexOf(SYSTEM_PREFIX) == 0 ? ArrayForm.WHOLE : ArrayForm.PACKED;
    }

    /** An OP that is left out does too. */
    public static boolean meansSum(@Nullable Object op) {
        return op == null || op.equals("sum");
    }

    /** A CRC of the three names, and of the first argument if that is a short text, such as a key. */
    public static int labelOf(ByteReader operation) {
        int start = operation.position();
        for (int names = 0; names < 3; names++) {
            operation.skip(operation.count());
        }
        int end = operation.position();
        if (operation.hasMore() && operation.u8() == Values.TEXT && operation.peek() <= LONGEST_KEY_IN_LABEL) {
            operation.skip(operation.count());
            end = operation.position();
        }
        CRC32 label = new CRC32();
        label.update(operation.array(), start, end - start);
        return (int) label.getValue();
    }

    /** Writes the three names. The arguments follow as values, to the end of the call. */
    public static ByteWriter begin(ByteWriter out, String type, String name, String method) {
        return out.text(type).text(name).text(method);
    }
}
