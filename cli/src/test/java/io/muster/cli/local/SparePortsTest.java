package io.muster.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SparePortsTest {
    /** The last range leaves no choice. */
    @ParameterizedTest
    @CsvSource({
        "32768, 60999, 20000, 32000",
        "16000, 65535, 11000, 16000",
        "1024, 60999, 61000, 65536",
        "1024, 65535, 20000, 32000"
    })
    void theFirstBlocksAvoidThePortsOfOutgoingConnections(int firstEphemeral, int lastEphemeral, int from, int end) {
        assertThat(SparePorts.blocksBestFirst(new SparePorts.PortRange(firstEphemeral, lastEphemeral))
                        .subList(0, 20))
                .allMatch(first -> first >= from && first + 2000 + LocalCluster.MAX_NODES <= end);
    }
}
