package io.muster.node.relay;

import io.muster.protocol.Status;
import io.muster.protocol.eras.EraRange;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A result on its way through a relay, and the entries that it rests on. One object serves all the calls that get it. */
final class CallResult {
    final byte[] bytes;
    final int offset;
    final int length;
    final List<Source> sources;
    private @Nullable CallResult copy;

    /** An entry of a group's log. The label stands for the range in what clients are told. */
    record Source(EraRange range, int label, long index) {}

    /** The bytes last only while it is being passed on. */
    CallResult(byte[] bytes, int offset, int length, List<Source> sources) {
        this.bytes = bytes;
        this.offset = offset;
        this.length = length;
        this.sources = sources;
    }

    /** One of the node's own. */
    static CallResult of(byte[] result) {
        return new CallResult(result, 0, result.length, List.of());
    }

    Status status() {
        return Status.of(bytes[offset]);
    }

    boolean isOk() {
        return bytes[offset] == Status.OK.code();
    }

    boolean hasBytes(byte[] other, int from, int count) {
        return Arrays.equals(bytes, offset, offset + length, other, from, from + count);
    }

    /** What its caller is told instead. */
    CallResult replacedBy(byte[] result) {
        return new CallResult(result, 0, result.length, sources);
    }

    boolean isKept() {
        return copy != null;
    }

    /** A copy that lasts, which all who ask share. */
    CallResult keep() {
        if (copy == null) {
            copy = replacedBy(Arrays.copyOfRange(bytes, offset, offset + length));
        }
        return copy;
    }
}
