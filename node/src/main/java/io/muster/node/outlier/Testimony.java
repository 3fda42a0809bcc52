package io.muster.node.outlier;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/**
 * What a node tells a neighbour after each period.
 *
 * @param ofYou how late the receiver was
 * @param ofOthers how late the sender's other neighbours were
 * @param peakBytes about the most that the sender has lately moved in a second
 * @param clients how many the sender has, or -1 if it takes none
 */
record Testimony(Lateness ofYou, Lateness ofOthers, long peakBytes, int clients) {
    static Testimony read(ByteReader in) {
        return new Testimony(Lateness.read(in), Lateness.read(in), in.varint(), (int) in.signed());
    }

    void write(ByteWriter out) {
        ofOthers.write(ofYou.write(out)).varint(peakBytes).signed(clients);
    }
}
