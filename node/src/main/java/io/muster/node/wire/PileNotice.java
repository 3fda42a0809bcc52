package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a home tells a primary of one of its piles. A section of {@link Envelopes.Kind#COMBINED} is a list of
 * {@link Pledge}s, which take effect last, and a run of these.
 *
 * @param goesApart whether it must not be added to others, since it is too long or has spoiled a sum
 * @param hasOneLayout whether a sum of such piles is about as long as one of them; with different keys it is as long as all
 * @param bytes about how long its combined call is
 * @param envelope empty in an offer
 * @param fleet whose round has no more for it at its home, or {@link #UNFINISHED}
 */
public record PileNotice(
        Form form,
        long id,
        int targetHash,
        boolean goesApart,
        boolean hasOneLayout,
        long bytes,
        Payload envelope,
        int fleet,
        @Nullable Parties parties) {
    /** The pile may yet grow, or has been waited for long enough. */
    public static final int UNFINISHED = -1;

    /** What it brings. */
    public enum Form {
        /** A small combined call. */
        TOTAL,
        /** Nothing: the primary pulls the combined call when it has room. */
        OFFER,
        /** The members alone, to find out whether they have run. */
        PROBE
    }

    /** One round of one allreduce. */
    public record RoundKey(long namespace, long objectKey, long round) {}

    /**
     * Who has contributed to a pile.
     *
     * @param count of the whole round
     * @param termsHash differs if the round cannot take both of two piles
     * @param patienceMillis for how long the primary may leave the pile at its home
     * @param asksIfNew whether the home would add it to another pile, if its party has not counted
     */
    public record Parties(
            RoundKey round, int count, int termsHash, BitSet present, long patienceMillis, boolean asksIfNew) {}

    private static final List<Form> FORMS = List.of(Form.values());

    /** The bytes must not change. */
    public static PileNotice read(ByteReader in) {
        Form form = FORMS.get(in.upTo(FORMS.size() - 1));
        long id = in.i64();
        int targetHash = in.i32();
        boolean goesApart = in.bool();
        boolean hasOneLayout = in.bool();
        long bytes = in.varint();
        int fleet = (int) in.signed();
        Parties parties = in.bool() ? readParties(in) : null;
        int length = in.i32();
        return new PileNotice(
                form,
                id,
                targetHash,
                goesApart,
                hasOneLayout,
                bytes,
                Payload.of(in.array(), in.skip(length), length),
                fleet,
                parties);
    }

    public boolean isFinished() {
        return fleet != UNFINISHED;
    }

    /** The action may write the envelope in its place, which spares a total a copy. */
    public void write(ByteWriter out, Runnable writeEnvelope) {
        out.varint(FORMS.indexOf(form))
                .i64(id)
                .i32(targetHash)
                .bool(goesApart)
                .bool(hasOneLayout)
                .varint(bytes)
                .signed(fleet);
        out.bool(parties != null);
        if (parties != null) {
            RoundKey round = parties.round;
            out.i64(round.namespace).i64(round.objectKey).varint(round.round);
            int first = parties.present.nextSetBit(0);
            out.varint(parties.count).i32(parties.termsHash).varint(first / Byte.SIZE);
            out.blob(parties.present
                    .get(first - first % Byte.SIZE, parties.count)
                    .toByteArray());
            out.varint(parties.patienceMillis).bool(parties.asksIfNew);
        }
        int begun = out.beginSection();
        envelope.writeTo(out);
        writeEnvelope.run();
        out.endSection(begun);
    }

    private static Parties readParties(ByteReader in) {
        RoundKey round = new RoundKey(in.i64(), in.i64(), in.varint());
        int count = in.natural();
        int termsHash = in.i32();
        int skipped = in.upTo(count / Byte.SIZE);
        int length = in.count();
        byte[] bits = new byte[skipped + length];
        System.arraycopy(in.array(), in.skip(length), bits, skipped, length);
        BitSet present = BitSet.valueOf(bits);
        return new Parties(round, count, termsHash, present, in.varint(), in.bool());
    }
}
