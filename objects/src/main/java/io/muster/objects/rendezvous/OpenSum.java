package io.muster.objects.rendezvous;

import io.muster.objects.core.Combiner;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.SavedSums;
import io.muster.objects.rendezvous.Contribution.Terms;
import io.muster.objects.values.Footprint;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.Addend;
import io.muster.objects.vectors.Chunk;
import io.muster.objects.vectors.IntegerChunk;
import io.muster.objects.vectors.Merge;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.Status;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A round whose vectors are merged. A sum of integers may wrap round on the way, since only its total must fit. */
final class OpenSum extends OpenRound {
    private final Merge merge;
    private Accumulator accumulator;

    /** How often each element has wrapped upwards, less downwards. Empty until one may have. Never changed in place. */
    private long[] carries = {};

    private OpenSum(long number, int parties, Merge merge, BitSet counted, Accumulator accumulator) {
        super(number, new Terms(parties, Contributions.nameOf(merge), accumulator.layout()), counted);
        this.merge = merge;
        this.accumulator = accumulator;
    }

    static OpenSum of(Contributions first, Invocation call) {
        Contributions.Target target = first.target();
        Addend total = first.addend();
        total.checkOverflow(null, "round " + target.round(), true);
        call.reserve(bytesToOpen(first));
        call.requireRoomToSend(total.resultBytes());
        return new OpenSum(target.round(), target.parties(), target.merge(), new BitSet(), total.toAccumulator());
    }

    static long bytesToOpen(Contributions first) {
        return first.addend().bytesToOpen(null)
                + first.addend().roomToStart()
                + first.target().parties() / 8;
    }

    Accumulator accumulator() {
        return accumulator;
    }

    @Override
    void collect(Contribution more, Invocation call) {
        Addend total = ((Contributions) more).addend();
        Accumulator sum = total.open(accumulator);
        Refusal overflow = overflowBy(total, sum);
        if (overflow != null && !call.rules().letsSumsWrap()) {
            throw overflow;
        }
        if (overflow == null && carries.length == 0) {
            call.reserveFootprint(total.roomToMerge(sum));
            total.mergeInto(sum);
        } else if (call.method().equals(Combiner.METHOD)
                && more.waits()
                && count() + more.members() == terms.parties()) {
            // A combined call whose result is an error is taken to have changed nothing.
            throw new Refusal(Status.OVERFLOW, "the total of round " + number + " might not fit");
        } else {
            call.reserve((long) Long.BYTES * (accumulator.layout().length() - carries.length));
            call.reserveFootprint(total.roomToMerge(sum));
            // For the copies of the sum, and of the carries if it has any, that last until this has been added.
            call.requireFree(
                    call.rules().admitsEveryCall()
                            ? (long) Long.BYTES * (total.layout().length() + carries.length)
                            : 0);
            addWrapping(total, sum);
        }
        accumulator = sum;
    }

    private @Nullable Refusal overflowBy(Addend total, Accumulator sum) {
        try {
            total.checkOverflow(sum, "round " + number, false);
            return null;
        } catch (Refusal overflow) {
            return overflow;
        }
    }

    private void addWrapping(Addend total, Accumulator sum) {
        Accumulator before = sum.snapshot();
        total.mergeInto(sum);
        Layout layout = sum.layout();
        carries = Arrays.copyOf(carries, layout.length());
        for (int block = 0, place = 0; block < layout.blockCount(); block++) {
            Iterator<Chunk> earlier = before.chunksOf(block).iterator();
            for (Chunk chunk : sum.chunksOf(block)) {
                long[] held = ((IntegerChunk) earlier.next()).values();
                long[] sums = ((IntegerChunk) chunk).values();
                for (int i = 0; i < sums.length; i++) {
                    carries[place++] += carryOf(held[i], sums[i], layout.type());
                }
            }
        }
    }

    /** Narrower elements are held in longs, which do not wrap. A total's own elements fit a long, so the difference tells them. */
    private static long carryOf(long held, long sum, ElementType type) {
        if (type == ElementType.INT32) {
            return ((sum - (int) sum) - (held - (int) held)) >> Integer.SIZE;
        }
        long added = sum - held;
        return ((held ^ sum) & (added ^ sum)) < 0 ? Long.signum(added) : 0;
    }

    @Override
    long leastBytes() {
        return accumulator.leastBytes();
    }

    @Override
    byte[] result() {
        for (int i = 0; i < carries.length; i++) {
            if (carries[i] != 0) {
                String where = accumulator.layout().isScalar() ? "" : "element " + i + " of ";
                int bits = Byte.SIZE * accumulator.layout().type().width();
                return Status.OVERFLOW.result(
                        where + "the total of round " + number + " does not fit " + bits + " bits");
            }
        }
        return accumulator.encodeResult();
    }

    @Override
    long collectedBytes() {
        return accumulator.bytes() + Footprint.ofArray((long) Long.BYTES * carries.length);
    }

    @Override
    void save(RoundsSnapshot saved) {
        ByteWriter header = writeParties(merge.writeTo(new ByteWriter().varint(terms.parties())));
        saved.addSum(number, header.toArray(), accumulator.snapshot());
        saved.addLongs(RoundsSnapshot.CARRIES, number, carries);
    }

    /** Reads the header that {@link #save} gave, and the accumulator's first piece. */
    static OpenSum readFirstPiece(long number, ByteReader in) {
        return new OpenSum(number, in.natural(), Merge.read(in), readParties(in), SavedSums.readFirstPiece(in));
    }

    static ByteReader skipHeader(ByteReader in) {
        in.natural();
        Merge.read(in);
        readParties(in);
        return in;
    }

    void readLaterPiece(ByteReader in) {
        accumulator.readLaterPiece(in);
    }

    void restoreCarries(long[] restored) {
        carries = restored;
    }
}
