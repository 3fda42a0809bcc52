package io.muster.objects.rendezvous;

import io.muster.objects.core.Combiner;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.SavedSums;
import io.muster.objects.rendezvous.Contribution.Terms;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.Addend;
import io.muster.objects.vectors.Carries;
import io.muster.objects.vectors.Merge;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A round whose vectors are merged. A sum of integers may wrap round on the way, since only its total must fit. */
final class OpenSum extends OpenRound {
    private final Merge merge;
    private Accumulator accumulator;

    /** Null until an element may have wrapped. */
    private @Nullable Carries carries;

    private OpenSum(long number, int parties, Merge merge, BitSet counted, Accumulator accumulator) {
        super(number, new Terms(parties, Contributions.nameOf(merge), accumulator.layout()), counted);
        this.merge = merge;
        this.accumulator = accumulator;
    }

    static OpenSum of(Contributions first, FinishedRounds earlier, Invocation call) {
        Contributions.Target target = first.target();
        Addend total = first.addend();
        total.checkOverflow(null, "round " + target.round(), true);
        call.reserve(bytesToOpen(first));
        earlier.requireRoomToSend(total.resultBytes(), call);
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
    void collect(Contribution more, FinishedRounds earlier, Invocation call) {
        Addend total = ((Contributions) more).addend();
        Accumulator sum = total.open(accumulator);
        carries = call.rules().keepsOnlyTrueCarries()
                ? admit(more, total, sum, call)
                : admitAsBefore(more, total, sum, call);
        total.mergeInto(sum);
        accumulator = sum;
    }

    /** Takes the room for a contribution, or refuses it. Returns the carries that it will leave. */
    private @Nullable Carries admit(Contribution more, Addend total, Accumulator sum, Invocation call) {
        boolean mayWrap = merge == Merge.SUM && !sum.layout().type().isFloating();
        Carries after = mayWrap ? total.carriesAfter(carriesSoFar(), sum) : Carries.NONE;
        if (after.firstOverflow() >= 0) {
            refuseIfCombinedAndLast(more, call);
        }
        call.reserveFootprint(
                total.roomToMerge(sum) + after.bytes() - carriesSoFar().bytes());
        return after.firstOverflow() < 0 ? null : after;
    }

    /** The same for an entry that was charged a carry for every element, as soon as any might wrap in some order. */
    private @Nullable Carries admitAsBefore(Contribution more, Addend total, Accumulator sum, Invocation call) {
        Refusal overflow = overflowBy(total, sum);
        if (overflow != null && !call.rules().letsSumsWrap()) {
            throw overflow;
        }
        if (overflow == null && carries == null) {
            call.reserveFootprint(total.roomToMerge(sum));
            return null;
        }
        refuseIfCombinedAndLast(more, call);
        long denseBytes = (long) Long.BYTES * sum.layout().length();
        call.reserve(carries == null ? denseBytes : 0);
        call.reserveFootprint(total.roomToMerge(sum));
        if (call.rules().admitsEveryCall()) {
            call.requireFree(carries == null ? denseBytes : 2 * denseBytes);
        }
        return total.carriesAfter(carriesSoFar(), sum);
    }

    /** A combined call whose result is an error is taken to have changed nothing. */
    private void refuseIfCombinedAndLast(Contribution more, Invocation call) {
        if (call.method().equals(Combiner.METHOD) && more.waits() && count() + more.members() == terms.parties()) {
            throw new Refusal(Status.OVERFLOW, "the total of round " + number + " might not fit");
        }
    }

    private Carries carriesSoFar() {
        return carries == null ? Carries.NONE : carries;
    }

    private @Nullable Refusal overflowBy(Addend total, Accumulator sum) {
        try {
            total.checkOverflow(sum, "round " + number, false);
            return null;
        } catch (Refusal overflow) {
            return overflow;
        }
    }

    @Override
    long leastBytes() {
        return accumulator.leastBytes();
    }

    @Override
    byte[] result() {
        int place = carriesSoFar().firstOverflow();
        if (place >= 0) {
            String where = accumulator.layout().isScalar() ? "" : "element " + place + " of ";
            int bits = Byte.SIZE * accumulator.layout().type().width();
            return Status.OVERFLOW.result(where + "the total of round " + number + " does not fit " + bits + " bits");
        }
        return accumulator.encodeResult();
    }

    @Override
    long collectedBytes() {
        return accumulator.bytes() + carriesSoFar().bytes();
    }

    @Override
    void save(RoundsSnapshot saved) {
        ByteWriter header = writeParties(merge.writeTo(new ByteWriter().varint(terms.parties())));
        saved.addSum(number, header, accumulator.snapshot());
        if (carries != null) {
            saved.addCarries(number, carries);
        }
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

    void readCarries(ByteReader in) {
        carries = carriesSoFar().withPiece(in);
    }

    void restoreCarries(Carries restored) {
        carries = restored;
    }
}
