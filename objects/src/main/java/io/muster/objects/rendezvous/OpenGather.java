package io.muster.objects.rendezvous;

import io.muster.objects.core.Invocation;
import io.muster.objects.core.SavedSums;
import io.muster.objects.rendezvous.Contribution.Terms;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Footprint;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Limits;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.Arrays;
import java.util.BitSet;

/** A round of an allgather, or of a broadcast, in which only the root's value is not null. */
final class OpenGather extends OpenRound {
    /** A result's status, and a list's tag and count. */
    private static final int MAX_HEADER_BYTES = 8;

    private static final int HEAP_BYTES_PER_PARTY = 32;

    /** By party, as results that are whole or in chunks. */
    private final Object[] values;

    /** Of all that were given. Once they cannot fit in a result, later ones are not kept. */
    private long givenBytes;

    private long heapBytes;

    private OpenGather(long number, Terms terms, BitSet counted) {
        super(number, terms, counted);
        values = new Object[terms.parties()];
        Arrays.fill(values, CommonResults.NULL);
    }

    static OpenGather of(PartyValue first, FinishedRounds earlier, Invocation call) {
        call.reserve((long) HEAP_BYTES_PER_PARTY * first.terms().parties());
        OpenGather round = new OpenGather(first.round(), first.terms(), new BitSet());
        round.collect(first, earlier, call);
        return round;
    }

    @Override
    void collect(Contribution more, FinishedRounds earlier, Invocation call) {
        byte[] value = ((PartyValue) more).result();
        boolean isLast = count() + 1 == terms.parties();
        call.reserve(value.length + (isLast && isAllgather() && fits() ? givenBytes : 0));
        earlier.requireRoomToSend(isLast && isAllgather() && fits() ? givenBytes + value.length : 0, call);
        if (isAllgather()) {
            givenBytes += value.length - 1;
        }
        if (fits()) {
            keep(more.party(0), value);
        }
    }

    private void keep(int party, Object value) {
        if (!isNull(value)) {
            heapBytes +=
                    StoredValues.heapBytes(value) - (isNull(values[party]) ? 0 : StoredValues.heapBytes(values[party]));
            values[party] = value;
        }
    }

    private static boolean isNull(Object value) {
        return value instanceof byte[] result && result[1] == Values.NULL;
    }

    boolean isAllgather() {
        return terms.operation().equals(PartyValue.ALLGATHER);
    }

    private boolean fits() {
        return givenBytes <= Limits.MAX_PAYLOAD_BYTES - MAX_HEADER_BYTES;
    }

    /** The last party also needs room for the list. */
    @Override
    long leastBytes() {
        return fits() ? givenBytes + (count() + 1 < terms.parties() ? Footprint.onAnyHeap(givenBytes) : 0) : 0;
    }

    @Override
    byte[] result() {
        if (!isAllgather()) {
            return Arrays.stream(values)
                    .filter(value -> !isNull(value))
                    .findAny()
                    .map(StoredValues::result)
                    .orElse(CommonResults.NULL);
        }
        if (!fits()) {
            return Status.TOO_LARGE.result("the values of round " + number + " have " + givenBytes
                    + " bytes together, and the limit is " + (Limits.MAX_PAYLOAD_BYTES - MAX_HEADER_BYTES));
        }
        ByteWriter header = new ByteWriter().u8(Values.LIST).varint(values.length);
        ByteWriter out = CommonResults.begin(header.size() + (int) givenBytes).raw(header.toArray());
        for (Object value : values) {
            StoredValues.write(value, out);
        }
        return out.array();
    }

    @Override
    long collectedBytes() {
        return (long) Long.BYTES * values.length + heapBytes;
    }

    @Override
    void save(RoundsSnapshot snapshot) {
        ByteWriter header =
                new ByteWriter().varint(number).varint(terms.parties()).text(terms.operation());
        Object[] held = values.clone();
        for (int party = 0; party < held.length; party++) {
            if (StoredValues.isSavedInPieces(held[party])) {
                snapshot.addPartyValue(number, party, held[party]);
                held[party] = CommonResults.NULL;
            }
        }
        snapshot.records()
                .add(RoundsSnapshot.GATHER, writeParties(header).varint(givenBytes))
                .add(
                        RoundsSnapshot.VALUE,
                        held.length,
                        (out, i) -> out.varint(number).varint(i).blob(StoredValues.result(held[i])));
    }

    /** Reads what follows the round's number in the header. */
    static OpenGather read(long number, ByteReader in) {
        OpenGather round = new OpenGather(number, new Terms(in.natural(), in.text(), null), readParties(in));
        round.givenBytes = in.varint();
        return round;
    }

    void readValue(ByteReader in) {
        keep(in.natural(), in.blob());
    }

    void readValuePiece(ByteReader in) {
        int party = in.natural();
        keep(party, SavedSums.readPiece(isNull(values[party]) ? null : values[party], in));
    }
}
