package io.muster.node.outlier;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.RecordCodec;
import java.util.Collection;
import java.util.function.Predicate;

/**
 * What a node tells a neighbour after each period.
 *
 * @param bare of the pulses on the control lane
 * @param padded of those on the bulk lane
 * @param peakBytes about the most that the sender has lately moved in a second
 * @param uploadPace the bytes a second at which its clients' large calls last came
 * @param syncMillis about the longest that its syncs have lately taken
 * @param clients how many the sender has, or -1 if it takes none
 * @param contender the latest that the sender knows of, which may be itself
 */
record Testimony(
        Score bare, Score padded, long peakBytes, long uploadPace, long syncMillis, int clients, Contender contender) {
    private static final RecordCodec<Testimony> CODEC = new RecordCodec<>(Testimony.class);

    /** How late the receiver was, and how late the sender's other neighbours were. */
    record Score(Lateness ofYou, Lateness ofOthers) {
        static final Score PROMPT = new Score(new Lateness(0, 0, 0), new Lateness(0, 0, 0));

        int lagMillis() {
            return ofYou.excessMillis() - ofOthers.excessMillis();
        }
    }

    static boolean mostSay(Collection<Testimony> heard, Predicate<Testimony> claim) {
        return 2 * heard.stream().filter(claim).count() > heard.size();
    }

    static Testimony read(ByteReader in) {
        return CODEC.read(in);
    }

    void write(ByteWriter out) {
        CODEC.write(out, this);
    }
}
