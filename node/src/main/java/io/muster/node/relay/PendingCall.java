package io.muster.node.relay;

import org.jspecify.annotations.Nullable;

/** A call that a relay has passed on and that has no answer yet. Instances are reused, to make no garbage. */
final class PendingCall {
    private static final int KEPT_BYTES = 1024;
    private static final byte[] NO_BYTES = {};

    long tag;

    @Nullable
    Session session;

    long requestId;
    byte[] bytes = NO_BYTES;
    int length;
    int slot;
    int group;
    boolean isRead;
    long receivedAt;
    long meterNote;
    long resendAt;
    long resendEveryMillis;

    /** Whether {@link #resendAt} is a short pause that the group asked for, rather than the guard against loss. */
    boolean deferred;

    void keep(byte[] source, int offset, int count) {
        if (bytes.length < count) {
            bytes = new byte[count + 16];
        }
        System.arraycopy(source, offset, bytes, 0, count);
        length = count;
    }

    void release() {
        session = null;
        if (bytes.length > KEPT_BYTES) {
            bytes = NO_BYTES;
        }
    }
}
