package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/**
 * Says that a total is among the last of a node's round, and for how much of the fleet that node speaks.
 *
 * @param cohort tells this round of the node from its others
 */
public record FleetShare(long cohort, int workers, int parties) {
    public static final FleetShare NONE = new FleetShare(0, 0, 0);

    static FleetShare read(ByteReader in) {
        int parties = in.natural();
        return parties == 0 ? NONE : new FleetShare(in.i64(), in.natural(), parties);
    }

    void write(ByteWriter out) {
        out.varint(parties);
        if (endsRound()) {
            out.i64(cohort).varint(workers);
        }
    }

    public boolean endsRound() {
        return parties > 0;
    }
}
