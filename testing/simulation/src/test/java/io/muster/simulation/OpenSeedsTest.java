package io.muster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Failures that have yet to be traced. One that passes after a change may only be telling another story: see journal/targets.md. */
class OpenSeedsTest {
    @Test
    @ExpectedToFail("its calls are still unfinished three minutes after the faults")
    void aCrowdFinishes() {
        assertThat(SeededRun.run(730000536, null).violation()).isNull();
    }

    @Test
    @ExpectedToFail("its calls are still unfinished three minutes after the faults")
    void aTrainingRunFinishes() {
        assertThat(SeededRun.run(730002427, null).violation()).isNull();
    }

    @Test
    @ExpectedToFail("the checker sees a chain's read begin without the call before it")
    void aChainKeepsItsOrder() {
        assertThat(SeededRun.run(730000563, null).violation()).isNull();
    }
}
