package io.muster.objects;

import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.Merge;
import io.muster.objects.vectors.Total;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import java.util.BitSet;
import java.util.stream.IntStream;

/** A round of an allreduce to which some parties have contributed. */
final class OpenRound {
    final long number;
    final int parties;
    final Merge merge;
    final Accumulator accumulator;
    private final BitSet counted;
    private int count;

    private OpenRound(long number, int parties, Merge merge, BitSet counted, Accumulator accumulator) {
        this.number = number;
        this.parties = parties;
        this.merge = merge;
        this.counted = counted;
        this.accumulator = accumulator;
        count = counted.cardinality();
    }

    /** Begins a round, or refuses. */
    static OpenRound of(Contributions first, Invocation call) {
        Contributions.Target target = first.target();
        Total total = first.total();
        call.reserve((long) Long.BYTES * total.layout().length()
                + total.roomToStart(call.isBeforeVersion3())
                + target.parties() / 8);
        BitSet counted = new BitSet();
        first.contributors().forEach(counted::set);
        return new OpenRound(target.round(), target.parties(), target.merge(), counted, total.toAccumulator());
    }

    /** Adds parties that have not counted, or refuses them all. */
    void add(Contributions more, Invocation call) {
        Total total = more.total();
        if (!total.layout().equals(accumulator.layout())) {
            throw new Refusal(
                    Status.BAD_ARGUMENT,
                    "cannot add " + total.layout() + " to round " + number + ", which holds " + accumulator.layout());
        }
        total.checkOverflow(accumulator, "round " + number);
        call.reserveFootprint(
                call.isBeforeVersion3()
                        ? Footprint.atMost(total.growthInVersion2(accumulator))
                        : total.roomToMergeInto(accumulator));
        total.mergeInto(accumulator, false);
        more.contributors().forEach(counted::set);
        count += more.members();
    }

    boolean has(int party) {
        return counted.get(party);
    }

    int count() {
        return count;
    }

    IntStream missing() {
        return IntStream.range(0, parties).filter(party -> !has(party));
    }

    long bytes() {
        return 160 + parties / 4 + accumulator.bytes();
    }

    OpenRound snapshot() {
        return new OpenRound(number, parties, merge, (BitSet) counted.clone(), accumulator.snapshot());
    }

    /** Writes as {@link Accumulator#writePiece} does, and the rest of the round with the first piece. */
    int writePiece(ByteWriter out, int first, int full) {
        out.varint(number);
        if (first == 0) {
            merge.writeTo(out.varint(parties)).blob(counted.toByteArray());
        }
        return accumulator.writePiece(out, first, full);
    }

    /** Reads what follows the number. */
    static OpenRound readFirstPiece(long number, ByteReader in) {
        return new OpenRound(
                number, in.natural(), Merge.read(in), BitSet.valueOf(in.blob()), Accumulator.readFirstPiece(in));
    }
}
