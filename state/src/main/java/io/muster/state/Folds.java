package io.muster.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Values;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A primary's gathered merges, summed by key. Only vectors of unsigned bytes are taken: their partial sums only rise,
 * so if the total does not overflow, no member would have.
 *
 * <p>A fold is logged as one merge of the total, a count, and for each member its return address, its fingerprint and
 * its call without the arguments.
 */
public final class Folds {
    private static final byte[] MAP = "map".getBytes(UTF_8);
    private static final byte[] MERGE = "merge".getBytes(UTF_8);
    private static final int ADDRESS_AND_FINGERPRINT_BYTES = 20;

    private final Map<Target, List<Member>> byTarget = new LinkedHashMap<>();
    private final CallView view = new CallView();
    private final ByteReader arguments = new ByteReader(new byte[0]);
    private int loggedBytes;
    private long heldBytes;

    /** The operation's bytes run from the type's name to the vector's length. */
    private record Target(long namespace, ByteBuffer operation, int length) {}

    /** The vector's elements are the call's last bytes. */
    private record Member(int origin, long tag, byte[] bytes, int start, int end) {}

    public boolean isEmpty() {
        return byTarget.isEmpty();
    }

    /** About how much {@link #drain} will write. */
    public int loggedBytes() {
        return loggedBytes;
    }

    public long heldBytes() {
        return heldBytes;
    }

    /** Takes the call, which begins at {@code start} in bytes that must not change, if it can be folded. */
    public boolean offer(CallView call, int start, int origin, long tag) {
        if (call.isRetry()
                || call.kind() == CallHeader.UNRECORDED
                || !call.method().is(MERGE)
                || !call.type().is(MAP)) {
            return false;
        }
        int length = lengthOfByteVector(call);
        if (length <= 0) {
            return false;
        }
        int operationBytes = call.end() - length - call.operationOffset();
        ByteBuffer operation = ByteBuffer.wrap(call.bytes(), call.operationOffset(), operationBytes);
        List<Member> members =
                byTarget.computeIfAbsent(new Target(call.namespace(), operation, length), _ -> new ArrayList<>());
        members.add(new Member(origin, tag, call.bytes(), start, call.end()));
        loggedBytes += ADDRESS_AND_FINGERPRINT_BYTES + call.end() - start - (members.size() > 2 ? length : 0);
        heldBytes += call.end() - start;
        return true;
    }

    /** Writes the folds, and the merges that found no company as envelopes. */
    public void drain(ByteWriter folds, ByteWriter envelopes) {
        byTarget.forEach((target, members) -> {
            if (members.size() == 1) {
                Member only = members.getFirst();
                int length = only.end - only.start;
                envelopes.i32(length).i32(only.origin).i64(only.tag).raw(only.bytes, only.start, length);
            } else {
                write(folds, target.length, members);
            }
        });
        byTarget.clear();
        loggedBytes = 0;
        heldBytes = 0;
    }

    private int lengthOfByteVector(CallView call) {
        arguments.wrap(call.bytes(), call.argumentsOffset(), call.argumentsLength());
        try {
            if (arguments.u8() != Values.TEXT) {
                return -1;
            }
            arguments.skip(arguments.count());
            if (arguments.u8() != Values.LONGS) {
                return -1;
            }
            int length = arguments.count();
            return arguments.u8() == 1 && arguments.remaining() == length ? length : -1;
        } catch (MalformedException e) {
            return -1; // It gets its error when it is applied.
        }
    }

    private void write(ByteWriter out, int length, List<Member> members) {
        long[] sums = new long[length];
        for (Member member : members) {
            add(sums, member.bytes, member.end - length);
        }
        Member first = members.getFirst();
        view.wrap(first.bytes, first.start, first.end - first.start);
        arguments.wrap(first.bytes, view.argumentsOffset(), view.argumentsLength());
        arguments.u8();
        arguments.skip(arguments.count());
        int begun = out.beginSection();
        out.raw(first.bytes, first.start, arguments.position() - first.start);
        PackedLongs.write(out.u8(Values.LONGS), sums);
        out.endSection(begun);
        out.varint(members.size());
        for (Member member : members) {
            view.wrap(member.bytes, member.start, member.end - member.start);
            int headBytes = view.argumentsOffset() - member.start;
            out.i32(member.origin).i64(member.tag).i64(Group.fingerprint(view));
            out.i32(headBytes).raw(member.bytes, member.start, headBytes);
        }
    }

    private static void add(long[] sums, byte[] bytes, int at) {
        for (int i = 0; i < sums.length; i++) {
            sums[i] += bytes[at + i] & 0xFF;
        }
    }
}
