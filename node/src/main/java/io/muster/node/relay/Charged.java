package io.muster.node.relay;

/** What takes credit from a relay's {@link RelayShares} for the bytes that it keeps. */
abstract sealed class Charged permits ClientRequest, PendingCall {
    /** It keeps an array that is so much longer than it needs. */
    static final int SLACK_BYTES = 256;

    /** A call or chain below this size is small. */
    static final int SMALL_BYTES = 2 << 10;

    Share share;
    int chargedBytes;

    Charged(Share share) {
        this.share = share;
    }

    abstract int weight();

    abstract boolean isSmall();

    /** Lets go of a much larger array than it needs. */
    abstract void trim();
}
