package io.muster.client.engine.calls;

import io.muster.client.DidNotHappenException;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Limits;
import io.muster.protocol.NdArray;
import io.muster.protocol.Operation;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Status;
import io.muster.protocol.ValueWriter;
import io.muster.protocol.ValueWriter.ArrayForm;
import io.muster.protocol.Values;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes what a call asks for, and refuses what no node would take before it can use up a number. */
public final class Operations {
    /** Also that of a varint of one byte. */
    private static final int ASCII_LIMIT = 128;

    /** Smaller arrays cost less to copy than to check. */
    private static final int LEAST_LENT_BYTES = 2048;

    private Operations() {}

    /** Throws {@link DidNotHappenException} if the call is too large or cannot be encoded. */
    public static byte[] encode(String type, String name, String method, @Nullable Object... arguments) {
        return of(type, name, method, arguments).bytes();
    }

    /** As {@link #encode}. Arrays that it borrows are checked from now on. */
    public static TaskWrite taskWrite(
            boolean borrows, String type, String name, String method, @Nullable Object[] arguments) {
        return new TaskWrite(of(borrows, type, name, method, arguments));
    }

    public static EncodedOperation of(String type, String name, String method, @Nullable Object... arguments) {
        return of(false, type, name, method, arguments);
    }

    static EncodedOperation of(boolean borrows, String type, String name, String method, @Nullable Object[] arguments) {
        ByteWriter names = new ByteWriter();
        SplicedBytes encoding = new SplicedBytes(names);
        ValueWriter out = new ValueWriter(names, arrayFormFor(type, method, arguments));
        try {
            writeName(names, "a type's name", type);
            writeName(names, "an object's name", name);
            writeName(names, "a method's name", method);
            long start = out.size();
            int gapsFilled = 0;
            for (Object argument : arguments) {
                checkSize("a vector's length", vectorLength(argument), maxLength(argument));
                if (argument instanceof byte[] bytes) {
                    checkSize("an argument's size in bytes", bytes.length, Limits.MAX_PAYLOAD_BYTES);
                }
                long filledBytes = out.gapBytes();
                if (argument instanceof TaskWrite.Several writes) {
                    writes.addTo(encoding);
                } else {
                    out.write(argument);
                }
                long gapBytes = out.gapBytes() - filledBytes;
                checkSize(
                        "the arguments' size in bytes", encoding.length() + gapBytes - start, Limits.MAX_PAYLOAD_BYTES);
                boolean isLent = borrows && gapBytes >= LEAST_LENT_BYTES;
                while (gapsFilled < out.gaps().size()) {
                    ValueWriter.Gap gap = out.gaps().get(gapsFilled++);
                    encoding.splice(gap.at(), isLent ? Piece.borrowing(gap.elements()) : Piece.copying(gap.elements()));
                }
            }
        } catch (IllegalArgumentException e) {
            throw new DidNotHappenException(Status.BAD_ARGUMENT, String.valueOf(e.getMessage()));
        }
        return new EncodedOperation(
                type,
                name,
                method,
                MethodEffect.of(type, method, arguments),
                ChangeScope.of(type, method, arguments),
                encoding);
    }

    private static ArrayForm arrayFormFor(String type, String method, @Nullable Object[] arguments) {
        return Operation.arrayFormFor(
                type, method, place -> place >= arguments.length || Operation.meansSum(arguments[place]));
    }

    public static List<@Nullable Object> argumentsOf(byte[] operation) {
        ByteReader in =
                new CallView().wrapOperation(operation, 0, operation.length).arguments();
        List<@Nullable Object> arguments = new ArrayList<>();
        while (in.hasMore()) {
            arguments.add(Values.read(in));
        }
        return arguments;
    }

    public static byte[] name(String what, String name) {
        byte[] bytes = Values.utf8(name);
        if (bytes.length == 0 || bytes.length > Limits.MAX_NAME_BYTES) {
            throw new IllegalArgumentException(
                    what + " must be 1 to " + Limits.MAX_NAME_BYTES + " bytes, not " + bytes.length);
        }
        return bytes;
    }

    /** Most names are short and ASCII, and need no array of their own. */
    private static void writeName(ByteWriter out, String what, String name) {
        int length = name.length();
        if (length > 0 && length < ASCII_LIMIT) {
            int at = out.reserve(1 + length);
            byte[] bytes = out.array();
            bytes[at] = (byte) length;
            int bits = 0;
            for (int i = 0; i < length; i++) {
                bits |= name.charAt(i);
                bytes[at + 1 + i] = (byte) name.charAt(i);
            }
            if (bits < ASCII_LIMIT) {
                return;
            }
            out.truncate(at);
        }
        out.blob(name(what, name));
    }

    private static int vectorLength(@Nullable Object argument) {
        if (NdArray.isArray(argument) && !(argument instanceof NdArray)) {
            return Array.getLength(argument);
        } else if (argument instanceof SparseLongs sparse) {
            return sparse.length();
        }
        return argument instanceof SparseDoubles sparse ? sparse.length() : 0;
    }

    private static int maxLength(@Nullable Object vector) {
        boolean narrow = vector instanceof boolean[] || vector instanceof int[] || vector instanceof float[];
        return narrow ? Limits.MAX_NARROW_ARRAY_LENGTH : Limits.MAX_VECTOR_LENGTH;
    }

    private static void checkSize(String what, long size, int limit) {
        if (size > limit) {
            throw new DidNotHappenException(Status.TOO_LARGE, what + " is " + size + ", over the limit of " + limit);
        }
    }
}
