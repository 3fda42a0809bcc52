package io.muster.objects.rendezvous;

import io.muster.objects.core.RecordRuns;
import io.muster.objects.rendezvous.Contribution.Terms;
import io.muster.objects.values.Footprint;
import io.muster.objects.vectors.Merge;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The results that an allreduce keeps for slow parties and reruns: the latest, or all from a round that a caller set. */
final class FinishedRounds {
    /** A party that waits in every round may still need the total before the latest. */
    private static final int LEAST_KEPT = 2;

    private static final int MOST_KEPT = 64;
    private static final long MOST_KEPT_BYTES = 64 << 20;
    private static final long NOT_SET = -1;

    /** A round that has ended. Its terms have no layout, which the fingerprints cover. */
    static final class Round {
        final long number;
        final Terms terms;
        final byte[] result;
        final long[] fingerprints;

        Round(long number, int parties, String operation, byte[] result, long[] fingerprints) {
            this.number = number;
            this.result = result;
            this.fingerprints = fingerprints;
            terms = new Terms(parties, operation, null);
        }

        private long dataBytes() {
            return result.length + (long) Long.BYTES * fingerprints.length;
        }

        private long heapBytes() {
            return 160 + Footprint.ofArray(result.length) + Footprint.ofArray(8L * fingerprints.length);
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
    void forgetOldest(long freeBytes) {
        while (!rounds.isEmpty() && (keptFrom == NOT_SET ? areTooMany(freeBytes) : rounds.firstKey() < keptFrom)) {
            Round oldest = rounds.pollFirstEntry().getValue();
            dataBytes -= oldest.dataBytes();
            heapBytes -= oldest.heapBytes();
            forgottenBytes += oldest.heapBytes();
            forgottenBelow = Math.max(forgottenBelow, oldest.number + 1);
        }
    }

    private boolean areTooMany(long freeBytes) {
        boolean tooLarge = dataBytes > MOST_KEPT_BYTES || Footprint.atMost(dataBytes) > freeBytes;
        return rounds.size() > MOST_KEPT || (rounds.size() > LEAST_KEPT && tooLarge);
    }

    /** The allreduce's own record holds {@link #forgottenBelow}. */
    void save(RecordRuns records) {
        List<Round> kept = List.copyOf(rounds.values());
        records.add(RoundsSnapshot.FINISHED, kept.size(), (out, i) -> write(kept.get(i), out));
        if (keptFrom != NOT_SET) {
            records.add(RoundsSnapshot.KEPT_FROM, new long[] {keptFrom});
        }
    }

    private static void write(Round round, ByteWriter out) {
        out.varint(round.number).varint(round.terms.parties()).text(round.terms.operation());
        RoundsSnapshot.writeLongs(out.blob(round.result), round.fingerprints);
    }

    void restoreForgottenBelow(long number) {
        forgottenBelow = number;
    }

    void restore(int tag, ByteReader in) {
        long number = in.varint();
        switch (tag) {
            case RoundsSnapshot.KEPT_FROM -> keptFrom = number;
            case RoundsSnapshot.FINISHED ->
                add(new Round(number, in.natural(), in.text(), in.blob(), RoundsSnapshot.readLongs(in)));
            case RoundsSnapshot.FINISHED_IN_FORMAT_2 ->
                add(new Round(number, in.natural(), Contributions.nameOf(Merge.read(in)), in.blob(), new long[0]));
            default -> throw RecordRuns.unknown(tag);
        }
    }
}
