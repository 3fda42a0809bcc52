package io.muster.objects.rendezvous;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CrcPair;
import io.muster.protocol.Layout;
import org.jspecify.annotations.Nullable;

/** What one or more parties bring to a round of an allreduce. */
sealed interface Contribution permits Contributions, PartyValue {
    /** Of a party that counted before fingerprints were kept. It matches anything. */
    long NO_FINGERPRINT = 0;

    /**
     * What all the parties of a round must agree on.
     *
     * @param operation a merge's name, "allgather", or "broadcast from party N"
     * @param layout null unless they are merged
     */
    record Terms(int parties, String operation, @Nullable Layout layout) {
        @Override
        public String toString() {
            return "the " + operation + " of " + parties + " parties" + (layout == null ? "" : " with " + layout);
        }
    }

    long round();

    Terms terms();

    /** Whether its calls wait for the round's result. */
    boolean waits();

    int members();

    int party(int member);

    /** Tells a repeat of a party's contribution from another one, but for one chance in 2^64. */
    long fingerprint(int member);

    /** The first member's fingerprint if a client that packed no arrays had sent it, or {@link #NO_FINGERPRINT}. */
    long unpackedFingerprint();

    /** Of the bytes from {@code start} up to the reader's place. */
    static long fingerprintOf(ByteReader in, int start) {
        long both = CrcPair.of(in.array(), start, in.position() - start);
        return both == NO_FINGERPRINT ? 1 : both;
    }
}
