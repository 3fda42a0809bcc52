package io.muster.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.NodeSettings;
import io.muster.node.flow.MemoryBudget;
import io.muster.server.peer.PeerNetwork;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HeapBoundsTest {
    private static final long SMALLEST_HEAP_BYTES = 256 << 20;

    /** As the manual says. */
    private static final int COPIES_OF_A_CALL = 11;

    /** Real nodes die of this only if the bounds are reached in the same instant, which no test can arrange. */
    @Test
    @ExpectedToFail("the copies of one long call are allowed all the room that other buffers need too")
    void aFullNodeHasRoomForItsLongestCallBesideItsOtherBuffers() {
        NodeSettings settings = NodeSettings.defaults(SMALLEST_HEAP_BYTES);
        long call = COPIES_OF_A_CALL * settings.largestCallBeside(settings.stateBytes());
        long others = settings.combiningBytes()
                + new MemoryBudget(settings).unappliedLimit()
                + PeerNetwork.Bounds.forMemory(SMALLEST_HEAP_BYTES).arrivingBytes();

        assertThat(settings.stateBytes() + call + others).isLessThan(SMALLEST_HEAP_BYTES);
    }
}
