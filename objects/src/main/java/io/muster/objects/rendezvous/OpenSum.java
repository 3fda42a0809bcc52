package io.muster.objects.rendezvous;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Invocation;
import io.muster.objects.rendezvous.Contribution.Terms;
import io.muster.objects.values.Footprint;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.Merge;
import io.muster.objects.vectors.Total;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A round whose vectors are merged. A sum of integers may wrap round on the way, since only its total must fit. */
final class OpenSum extends OpenRound {
    private final Merge merge;
    private final Accumulator accumulator;

    /** How often each element has wrapped upwards, less downwards. Empty until one may have. Never changed in place. */
    private long[] carries = {};

    private OpenSum(long number, int parties, Merge merge, BitSet counted, Accumulator accumulator) {
        super(number, new Terms(parties, Contributions.nameOf(merge), accumulator.layout()), counted);
        this.merge = merge;
        this.accumulator = accumulator;
    }

    static OpenSum of(Contributions first, Invocation call) {
        Contributions.Target target = first.target();
        Total total = first.total();
        call.reserve(bytesToOpen(first, call.rules()));
        call.requireRoomToSend(total.resultBytes());
        return new OpenSum(target.round(), target.parties(), target.merge(), new BitSet(), total.toAccumulator());
    }

    static long bytesToOpen(Contributions first, LogRules rules) {
        return (long) Long.BYTES * first.total().layout().length()
                + rules.sums().roomToStart(first.total())
                + first.target().parties() / 8;
    }

    Accumulator accumulator() {
        return accumulator;
    }

    @Override
    void collect(Contribution more, Invocation call) {
        Total total = ((Contributions) more).total();
        Refusal overflow = overflowBy(total);
        if (overflow != null && !call.rules().letsSumsWrap()) {
            throw overflow;
        }
        if (overflow == null && carries.length == 0) {
            call.reserveFootprint(call.rules().sums().roomToMerge(total, accumulator));
            total.mergeInto(accumulator);
        } else if (call.method().equals(Combiner.METHOD)
                && more.waits()
                && count() + more.members() == terms.parties()) {
            // A combined call whose result is an error is taken to have changed nothing.
            throw new Refusal(Status.OVERFLOW, "the total of round " + number + " might not fit");
        } else {
            call.reserve((long) Long.BYTES * (accumulator.layout().length() - carries.length));
            // For the copies of the sum, and of the carries if it has any, that last until this has been added.
            call.requireFree(
                    call.rules().admitsEveryCall()
                            ? (long) Long.BYTES * (total.layout().length() + carries.length)
                            : 0);
            addWrapping(total);
        }
    }

    private @Nullable Refusal overflowBy(Total total) {
        try {
            total.checkOverflow(accumulator, "round " + number);
            return null;
        } catch (Refusal overflow) {
            return overflow;
        }
    }

    /** A total's own elements fit their type, so the difference that it makes tells them. */
    private void addWrapping(Total total) {
        Accumulator before = accumulator.snapshot();
        total.mergeInto(accumulator);
        carries = Arrays.copyOf(carries, accumulator.layout().length());
        // Shifted up, 32-bit elements wrap where longs do.
        int shift = Long.SIZE - Byte.SIZE * accumulator.layout().type().width();
        for (int i = 0; i < carries.length; i++) {
            long held = before.integerAt(i) << shift;
            long sum = accumulator.integerAt(i) << shift;
            long added = sum - held;
            if (((held ^ sum) & (added ^ sum)) < 0) {
                carries[i] += Long.signum(added);
            }
        }
    }

    @Override
    long leastBytes() {
        return (long) Long.BYTES * accumulator.layout().length();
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
        return new OpenSum(number, in.natural(), Merge.read(in), readParties(in), Accumulator.readFirstPiece(in));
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
