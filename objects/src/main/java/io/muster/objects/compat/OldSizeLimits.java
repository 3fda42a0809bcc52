package io.muster.objects.compat;

import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Layout;
import io.muster.protocol.Limits;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;

/** The lower limits of versions 1 and 2. Their logs hold calls that only these refused, and whose callers were told so. */
public final class OldSizeLimits {
    public static final int MAX_VALUE_BYTES = (16 << 20) + (32 << 10);

    private static final int MAX_ELEMENTS = 2 << 20;

    private OldSizeLimits() {}

    /** Leaves the reader where it is. */
    public static void checkArrays(ByteReader arguments) {
        ByteReader in = arguments.duplicate();
        try {
            while (in.hasMore()) {
                check(in, 0);
            }
        } catch (MalformedException leftToTheMethod) {
            // It meets the same fault when it reads that far.
        }
    }

    private static void check(ByteReader in, int depth) {
        int tag = in.peek();
        if (Layout.describes(tag) && tag != Values.PACKED) {
            long extent = 1;
            for (int size : OldOperand.read(in).layout().shape()) {
                extent *= Math.max(size, 1);
            }
            if (extent > MAX_ELEMENTS) {
                throw new Refusal(Status.BAD_ARGUMENT, "an array had at most " + MAX_ELEMENTS + " elements");
            }
        } else if ((tag == Values.LIST || tag == Values.MAP) && depth <= Limits.MAX_NESTING) {
            in.u8();
            for (int left = in.count(); left > 0; left--) {
                in.skip(tag == Values.MAP ? in.count() : 0);
                check(in, depth + 1);
            }
        } else {
            Values.read(in);
        }
    }
}
