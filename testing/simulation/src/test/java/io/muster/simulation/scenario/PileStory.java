package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.SimulatedNetwork.Packet;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;

/** Stories whose vectors are bulk, so that their totals move only when they are pulled. Each ends with no pile left. */
abstract class PileStory extends CombiningStory {
    static final int BYTES = 32 << 10;

    /** With this, a total of 8 KiB is bulk. */
    static final int QUEUED_BYTES = 1 << 20;

    static final ModelRequest BULK_MERGE = mergeInto("sums");

    static Vector bulk(long times) {
        return Vector.of(new SplittableRandom(1)
                .longs(BYTES / Long.BYTES, -1L << 50, 1L << 50)
                .map(each -> each * times)
                .toArray());
    }

    static ModelRequest mergeInto(String key) {
        return ModelRequest.of("map", TOTAL.name(), "merge", key, bulk(1));
    }

    static Predicate<Packet> totalsFrom(Machine home) {
        return packet -> packet.from().equals(home) && packet.bytes() != null && packet.bytes().length >= BYTES;
    }

    long totalsLogged() {
        return timesReached(Moment.COMBINED_RAN) / 3;
    }

    @AfterEach
    void noPileIsLeft() {
        within(
                10 * SECOND,
                () -> cluster.machines().stream()
                        .allMatch(machine -> machine.running() == null
                                || machine.running().node().pileBytes() == 0));
    }
}
