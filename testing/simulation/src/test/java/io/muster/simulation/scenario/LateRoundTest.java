package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Status;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import org.junit.jupiter.api.Test;

class LateRoundTest extends Story {
    @Override
    Setup setup() {
        return super.setup().stateBytes(512 << 10);
    }

    /** Seed 80043665. The history must have been told of it, or it takes the last answer for a wrong one. */
    @Test
    void aRoundThatEndsAfterLaterOnesWereForgottenIsForgottenToo() {
        contribute(0, 0);
        for (int round = 1; round < 3 || totalOf(1) == Status.OK; round++) {
            contribute(0, round);
            contribute(1, round);
            world.runFor(SECOND); // The offers of room settle.
        }
        contribute(1, 0);

        assertThat(totalOf(0)).isEqualTo(Status.FAILED);
    }

    private Status totalOf(int round) {
        return call(ModelRequest.of("allreduce", "sums", "total", round)).status();
    }

    private void contribute(int party, int round) {
        Vector vector = Vector.of(world.newDice().longs(4000, 0, 1L << 60).toArray());
        assertThat(call(ModelRequest.of("allreduce", "sums", "contribute", 2, party, round, "sum", vector))
                        .isOk())
                .isTrue();
    }
}
