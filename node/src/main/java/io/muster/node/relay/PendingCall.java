package io.muster.node.relay;

import io.muster.objects.values.Footprint;

/** What a relay has passed on and has no answer to yet: its bytes, its group, and when it is to be sent again. */
abstract sealed class PendingCall permits ClientCall {
    /** A call or chain below this size is small. */
    static final int SMALL_BYTES = 2 << 10;

    /** This object and its place in the table. */
    private static final int BOOKKEEPING_BYTES = 192;

    static final byte[] NO_BYTES = {};

    long tag;

    /** Whether it is no longer pending. */
    boolean hasLeft;

    Share share = Share.COMMON;
    int chargedBytes;

    byte[] bytes = NO_BYTES;
    int offset;
    int length;

    /** Negative if no group is to answer it. */
    int slot;

    int group;
    long receivedAt;
    long resendAt;
    long resendEveryMillis;

    /** Whether {@link #resendAt} is a short pause that the group asked for, rather than the guard against loss. */
    boolean deferred;

    /** Whether it is one of the {@link ResumedCopies}. */
    boolean resumes;

    static int weightOf(int arrayBytes) {
        return BOOKKEEPING_BYTES + (int) Footprint.ofArray(arrayBytes);
    }

    int weight() {
        return weightOf(bytes.length);
    }

    /** Of the call that is under way and any after it. */
    int unfinishedBytes() {
        return length;
    }

    final boolean isSmall() {
        return unfinishedBytes() < SMALL_BYTES;
    }

    /** Loads what lies so many pointers away, of all that its answer will use. The result means nothing. */
    long touch(int depth) {
        return tag;
    }

    /** Whether a total is being sent for it. */
    boolean awaitsTotal() {
        return false;
    }

    abstract void noteResent();

    /** It has left the table. */
    abstract void release();
}
