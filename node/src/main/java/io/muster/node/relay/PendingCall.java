package io.muster.node.relay;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A call that a relay has passed on and that has no answer yet. Instances are reused, to make no garbage. */
final class PendingCall {
    private static final int KEPT_BYTES = 1024;
    private static final byte[] NO_BYTES = {};

    long tag;

    @Nullable
    Session session;

    long requestId;
    /** The call, or all those of its chain. */
    byte[] bytes = NO_BYTES;

    int keptLength;
    boolean chained;

    /** Where in the bytes the call that is under way lies. */
    int offset;

    int length;

    /** The replies to a chain's earlier calls, so that all go out in one write. */
    final ByteWriter heldReplies = new ByteWriter(0);

    long fingerprint;
    int slot;
    int group;
    boolean isRead;
    long receivedAt;
    long meterNote;
    long resendAt;
    long resendEveryMillis;

    /** Whether {@link #resendAt} is a short pause that the group asked for, rather than the guard against loss. */
    boolean deferred;

    void keep(byte[] source, int from, int count) {
        if (bytes.length < count) {
            bytes = new byte[count + 16];
        }
        System.arraycopy(source, from, bytes, 0, count);
        keptLength = count;
        offset = length = 0;
    }

    boolean hasNext() {
        return offset + length < keptLength;
    }

    /** Moves to the first call, or the next one of a chain. */
    void advance(ByteReader in) {
        in.wrap(bytes, offset + length, keptLength - offset - length);
        length = chained ? in.i32() : keptLength;
        offset = in.skip(length);
    }

    void release() {
        session = null;
        if (chained) {
            heldReplies.clear();
        }
        if (bytes.length > KEPT_BYTES) {
            bytes = NO_BYTES;
        }
    }
}
