package io.muster.objects.rendezvous;

import io.muster.objects.core.Invocation;
import io.muster.objects.core.Latecomers;
import io.muster.objects.rendezvous.Contribution.Terms;
import io.muster.objects.values.Footprint;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.BitSet;
import java.util.stream.IntStream;

/** A round of an allreduce to which some parties have contributed. Its subclasses collect what they brought. */
abstract sealed class OpenRound permits OpenSum, OpenGather {
    final long number;
    final Terms terms;
    final Latecomers latecomers = new Latecomers();
    private final BitSet counted;
    private int count;

    /** By party. It is empty in a round that only log entries before version 3 have reached. */
    private long[] fingerprints = {};

    OpenRound(long number, Terms terms, BitSet counted) {
        this.number = number;
        this.terms = terms;
        this.counted = counted;
        count = counted.cardinality();
    }

    /** Begins a round, or refuses. */
    static OpenRound of(Contribution first, FinishedRounds earlier, Invocation call) {
        reserveFingerprints(first.terms(), call);
        OpenRound round = first instanceof PartyValue value
                ? OpenGather.of(value, earlier, call)
                : OpenSum.of((Contributions) first, earlier, call);
        round.count(first, call);
        return round;
    }

    /** Adds parties that have not counted and have the round's terms, or refuses them all. */
    final void add(Contribution more, FinishedRounds earlier, Invocation call) {
        if (fingerprints.length == 0) {
            reserveFingerprints(terms, call);
        }
        collect(more, earlier, call);
        count(more, call);
    }

    /** Takes in what they brought, or refuses and changes nothing. */
    abstract void collect(Contribution more, FinishedRounds earlier, Invocation call);

    /** Once all have counted: what they get, which is an error if it does not fit. */
    abstract byte[] result();

    abstract long collectedBytes();

    /** The room that it needs beside the next contribution's, on any heap. */
    abstract long leastBytes();

    /** Adds the round as it is now. */
    abstract void save(RoundsSnapshot snapshot);

    private static void reserveFingerprints(Terms terms, Invocation call) {
        if (call.rules().hasFingerprints()) {
            call.reserve((long) Long.BYTES * terms.parties());
        }
    }

    private void count(Contribution given, Invocation call) {
        if (fingerprints.length == 0 && call.rules().hasFingerprints()) {
            fingerprints = new long[terms.parties()];
        }
        for (int member = 0; member < given.members(); member++) {
            counted.set(given.party(member));
            if (fingerprints.length > 0) {
                fingerprints[given.party(member)] = given.fingerprint(member);
            }
        }
        count += given.members();
    }

    final boolean has(long party) {
        return party >= 0 && party < terms.parties() && counted.get((int) party);
    }

    final BitSet counted() {
        return (BitSet) counted.clone();
    }

    final int firstParty() {
        return counted.nextSetBit(0);
    }

    final int count() {
        return count;
    }

    /** Changes as parties count. */
    final long[] fingerprints() {
        return fingerprints;
    }

    final IntStream missing() {
        return IntStream.range(0, terms.parties()).filter(party -> !has(party));
    }

    final long bytes() {
        return 272 + terms.parties() / 4 + Footprint.ofArray(8L * fingerprints.length) + collectedBytes();
    }

    final ByteWriter writeParties(ByteWriter out) {
        return out.blob(counted.toByteArray());
    }

    static BitSet readParties(ByteReader in) {
        return BitSet.valueOf(in.blob());
    }

    final void restoreFingerprints(long[] restored) {
        fingerprints = restored;
    }
}
