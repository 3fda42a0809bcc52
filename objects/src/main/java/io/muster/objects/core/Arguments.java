package io.muster.objects.core;

import io.muster.objects.compat.OldSizeLimits;
import io.muster.objects.values.Key;
import io.muster.objects.values.Refusal;
import io.muster.objects.values.ValueKinds;
import io.muster.objects.vectors.Merge;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import org.jspecify.annotations.Nullable;

/**
 * Reads a call's arguments in order. One that is missing, of the wrong kind or out of range refuses the call with a
 * message that names it, so read them all and call {@link #end} before changing anything.
 */
public final class Arguments {
    public static final long LAST_ROUND = Long.MAX_VALUE - 1;

    private static final int WRAPPING_BYTES = 32;

    private final String method;
    private final ByteReader in;
    private int maxValueBytes = Canonical.MAX_VALUE_BYTES;

    public Arguments(Invocation call) {
        this(call.method(), call.arguments());
        if (!call.rules().takesLargeValues() && !method.equals(Combiner.METHOD)) {
            maxValueBytes = OldSizeLimits.MAX_VALUE_BYTES;
            OldSizeLimits.checkArrays(in);
        }
    }

    public Arguments(String method, ByteReader in) {
        this.method = method;
        this.in = in;
    }

    /** Whether an optional argument follows. A null in its place counts as left out, and is stepped over. */
    public boolean hasMore() {
        if (in.hasMore() && in.peek() == Values.NULL) {
            in.u8();
            return false;
        }
        return in.hasMore();
    }

    /** For a run of arguments of any length, in which a null does not count as left out. */
    public boolean isAtEnd() {
        return !in.hasMore();
    }

    public long integer(String name) {
        expect(name, Values.LONG);
        return in.signed();
    }

    public long integer(String name, long min, long max) {
        long value = integer(name);
        if (value < min || value > max) {
            String range = max == Long.MAX_VALUE ? min + " or more" : "from " + min + " to " + max;
            throw bad(name + " must be " + range + ", not " + value);
        }
        return value;
    }

    public long round() {
        return integer("ROUND", 0, LAST_ROUND);
    }

    public boolean bool(String name) {
        boolean truth = peek(name) == Values.TRUE;
        expect(name, truth ? Values.TRUE : Values.FALSE);
        return truth;
    }

    public byte[] bytes(String name) {
        expect(name, Values.BYTES);
        return in.blob();
    }

    public long[] longs(String name) {
        return PackedLongs.read(expect(name, Values.LONGS));
    }

    /** Text of at most {@link Limits#MAX_NAME_BYTES}. */
    public String text(String name) {
        return key(name).toString();
    }

    /** Any value, as {@link Values#readUnpacked} gives it. */
    public @Nullable Object object(String name) {
        peek(name);
        return Values.readUnpacked(in);
    }

    /** Any value, checked and copied as a result that holds it. Equal values give equal bytes. */
    public byte[] value(String name) {
        peek(name);
        return Canonical.result(in, maxValueBytes, 0);
    }

    /** As {@link #value}, for a list of a value and a few scalars, which do not count against that value's limits. */
    public byte[] wrappedValue(String name) {
        peek(name);
        return Canonical.result(in, maxValueBytes + WRAPPING_BYTES, -1);
    }

    /** As {@link #value}, where null would be taken for the lack of one. */
    public byte[] presentValue(String name) {
        if (peek(name) == Values.NULL) {
            throw bad(name + " must not be null");
        }
        return value(name);
    }

    /** Refuses surplus arguments. */
    public void end() {
        if (in.hasMore()) {
            throw bad("too many arguments: did not expect " + ValueKinds.nameOf(in.peek()));
        }
    }

    public Refusal bad(String problem) {
        return new Refusal(Status.BAD_ARGUMENT, method + ": " + problem);
    }

    /** A String or a Long. */
    public Object party() {
        return switch (peek("PARTY")) {
            case Values.TEXT -> text("PARTY");
            case Values.LONG -> integer("PARTY", 0, Long.MAX_VALUE);
            default -> throw bad("PARTY must be text or an integer, not " + ValueKinds.nameOf(in.peek()));
        };
    }

    /** Valid only during the call. */
    public Key key(String name) {
        expect(name, Values.TEXT);
        return Key.read(in, name);
    }

    /** The reader, placed at the tag of the next argument. */
    public ByteReader at(String name) {
        peek(name);
        return in;
    }

    /** The reader, placed after the tag of the next argument. */
    public ByteReader expect(String name, int tag) {
        if (peek(name) != tag) {
            throw bad(name + " must be " + ValueKinds.nameOf(tag) + ", not " + ValueKinds.nameOf(in.peek()));
        }
        in.u8();
        return in;
    }

    /** Reads the optional OP argument. */
    public Merge merge() {
        if (!hasMore()) {
            return Merge.SUM;
        }
        String name = text("OP");
        return switch (name) {
            case "sum" -> Merge.SUM;
            case "min" -> Merge.MIN;
            case "max" -> Merge.MAX;
            default -> throw bad("OP must be sum, min or max, not '" + name + "'");
        };
    }

    /** Refuses values for which the merge has no meaning. */
    public void checkFits(Merge merge, Layout layout) {
        if (merge == Merge.SUM && layout.type() == ElementType.BOOL) {
            throw bad("an array of bool has no sum: use max for 'or', min for 'and', or integers to count");
        }
    }

    private int peek(String name) {
        if (!in.hasMore()) {
            throw bad(name + " is missing");
        }
        return in.peek();
    }
}
