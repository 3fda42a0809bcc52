package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/**
 * Says that a total is among the last of a node's round, and for how much of the fleet that node speaks.
 *
 * @param cohort tells this round of the node from its others
 * @param isAhead whether the node's round has ended only for this key
 */
public record FleetShare(long cohort, int workers, int parties, boolean isAhead) {
    public static final FleetShare NONE = new FleetShare(0, 0, 0);

    public FleetShare(long cohort, int workers, int parties) {
        this(cohort, workers, parties, false);
    }

    static FleetShare read(ByteReader in) {
        int parties = in.natural();
        return parties == 0 ? NONE : new FleetShare(in.i64(), in.natural(), parties, in.bool());
    }

    void write(ByteWriter out) {
        out.varint(parties);
        if (endsRound()) {
            out.i64(cohort).varint(workers).bool(isAhead);
        }
    }

    public boolean endsRound() {
        return parties > 0;
    }
}
