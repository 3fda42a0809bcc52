package io.muster.objects.rendezvous;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.core.SavedSums;
import io.muster.objects.rendezvous.Contribution.Terms;
import io.muster.objects.values.Footprint;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.Merge;
import io.muster.objects.vectors.NarrowForm;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Limits;
import io.muster.protocol.Status;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The results that an allreduce keeps for slow parties and reruns: the latest, or all from a round that a caller set. */
final class FinishedRounds {
    /** A party that waits in every round may still need the total before the latest. */
    private static final int LEAST_KEPT = 2;

    private static final int MOST_KEPT = 64;
    private static final long MOST_KEPT_BYTES = 64 << 20;
    private static final long NOT_SET = -1;

    /** Gathered values differ a little from round to round. */
    private static final int LONGER_BY_ONE_IN = 16;

    /** A shorter total is not worth the time. */
    private static final int LEAST_NARROWED_BYTES = 32 << 10;

    /** A round that has ended. Its terms have no layout, which the fingerprints cover. */
    static final class Round {
        final long number;
        final Terms terms;
        final long[] fingerprints;
        private final int length;

        /** One of the forms of {@link StoredValues}, which is saved alike however the replica came by it. */
        private final Object stored;

        private Round(long number, Terms terms, long[] fingerprints, int length, Object stored) {
            this.number = number;
            this.terms = terms;
            this.fingerprints = fingerprints;
            this.length = length;
            this.stored = stored;
        }

        static Round of(long number, int parties, String operation, byte[] result, long[] fingerprints) {
            Accumulator narrow = result.length < LEAST_NARROWED_BYTES ? null : NarrowForm.of(result);
            return new Round(
                    number,
                    new Terms(parties, operation, null),
                    fingerprints,
                    result.length,
                    narrow == null ? result : narrow);
        }

        byte[] result() {
            return StoredValues.result(stored);
        }

        /** Null if it is held as a result. */
        @Nullable
        Accumulator narrowForm() {
            return stored instanceof Accumulator sum ? sum : null;
        }

        boolean isAborted() {
            return stored instanceof byte[] result && result[0] == Status.ABORTED.code();
        }

        /** No more than its result's heap, and the same on every replica. */
        long leastBytes() {
            return stored instanceof Accumulator sum ? sum.leastBytes() : length;
        }

        private long dataBytes() {
            return length + (long) Long.BYTES * fingerprints.length;
        }

        private long heapBytes() {
            return 160 + StoredValues.heapBytes(stored) + Footprint.ofArray(8L * fingerprints.length);
        }
    }

    private final TreeMap<Long, Round> rounds = new TreeMap<>();

    /** A round below this that is not open is over, or a late party would begin it again. */
    private long forgottenBelow;

    private long keptFrom = NOT_SET;
    private long dataBytes;
    private long heapBytes;
    private long forgottenBytes;

    @Nullable
    Round get(long number) {
        return rounds.get(number);
    }

    long forgottenBelow() {
        return forgottenBelow;
    }

    long oldestKept() {
        return rounds.isEmpty() ? forgottenBelow : rounds.firstKey();
    }

    long next() {
        return Math.max(forgottenBelow, rounds.isEmpty() ? 0 : rounds.lastKey() + 1);
    }

    long bytes() {
        return heapBytes;
    }

    /** The heap of all the rounds that it has ever let go. */
    long forgottenBytes() {
        return forgottenBytes;
    }

    /** Throws {@code Refusal} unless a total of this length could be sent. A kept one of about that length has shown it. */
    void requireRoomToSend(long resultBytes, Invocation call) {
        if (resultBytes > Limits.MODEST_PAYLOAD_BYTES && !(call.rules().trustsKeptTotals() && hasAbout(resultBytes))) {
            call.requireRoomToSend(resultBytes);
        }
    }

    private boolean hasAbout(long resultBytes) {
        return rounds.values().stream()
                .anyMatch(round -> resultBytes <= round.length + round.length / LONGER_BY_ONE_IN);
    }

    void add(Round round) {
        rounds.put(round.number, round);
        dataBytes += round.dataBytes();
        heapBytes += round.heapBytes();
    }

    /** It only rises, so a rerun may repeat it. */
    void keepFrom(long number) {
        keptFrom = Math.max(keptFrom, number);
        forgottenBelow = Math.max(forgottenBelow, keptFrom);
    }

    /** Unless a caller has said what to keep, old results take no more than the room that is still free. */
    void forgetOldest(long freeBytes, LogRules rules) {
        while (!rounds.isEmpty()
                && (keptFrom == NOT_SET ? areTooMany(freeBytes, rules) : rounds.firstKey() < keptFrom)) {
            Round oldest = rounds.pollFirstEntry().getValue();
            uncount(oldest);
            forgottenBytes += oldest.heapBytes();
            forgottenBelow = Math.max(forgottenBelow, oldest.number + 1);
        }
    }

    private boolean areTooMany(long freeBytes, LogRules rules) {
        boolean tooLarge = dataBytes > MOST_KEPT_BYTES || Footprint.atMost(dataBytes) > freeBytes;
        return rounds.size() > MOST_KEPT || (tooLarge && countTotals(rules) > LEAST_KEPT);
    }

    private long countTotals(LogRules rules) {
        return rounds.values().stream()
                .filter(round -> !round.isAborted() || !rules.keepsTotalsThroughFailures())
                .count();
    }

    /** The allreduce's own record holds {@link #forgottenBelow}. */
    void save(RoundsSnapshot snapshot) {
        for (Round round : rounds.values()) {
            if (StoredValues.isSavedInPieces(round.stored)) {
                ByteWriter header = writeTerms(round, new ByteWriter());
                RoundsSnapshot.writeLongs(header, round.fingerprints);
                snapshot.addTotal(round.number, header.varint(round.length), round.stored);
            } else {
                snapshot.records().add(RoundsSnapshot.FINISHED, 1, (out, only) -> write(round, out));
            }
        }
        if (keptFrom != NOT_SET) {
            snapshot.records().add(RoundsSnapshot.KEPT_FROM, new long[] {keptFrom});
        }
    }

    private static void write(Round round, ByteWriter out) {
        RoundsSnapshot.writeLongs(writeTerms(round, out.varint(round.number)).blob(round.result()), round.fingerprints);
    }

    private static ByteWriter writeTerms(Round round, ByteWriter out) {
        return out.varint(round.terms.parties()).text(round.terms.operation());
    }

    void restorePiece(ByteReader in) {
        long number = in.varint();
        Round begun = rounds.get(number);
        if (begun == null) {
            Terms terms = new Terms(in.natural(), in.text(), null);
            add(new Round(number, terms, RoundsSnapshot.readLongs(in), in.natural(), SavedSums.readPiece(null, in)));
        } else {
            uncount(begun);
            add(new Round(
                    number, begun.terms, begun.fingerprints, begun.length, SavedSums.readPiece(begun.stored, in)));
        }
    }

    private void uncount(Round round) {
        dataBytes -= round.dataBytes();
        heapBytes -= round.heapBytes();
    }

    void restoreForgottenBelow(long number) {
        forgottenBelow = number;
    }

    void restore(int tag, ByteReader in) {
        long number = in.varint();
        switch (tag) {
            case RoundsSnapshot.KEPT_FROM -> keptFrom = number;
            case RoundsSnapshot.FINISHED ->
                add(Round.of(number, in.natural(), in.text(), in.blob(), RoundsSnapshot.readLongs(in)));
            case RoundsSnapshot.FINISHED_IN_FORMAT_2 ->
                add(Round.of(number, in.natural(), Contributions.nameOf(Merge.read(in)), in.blob(), new long[0]));
            default -> throw RecordRuns.unknown(tag);
        }
    }
}
