package io.muster.state.namespace;

import static io.muster.state.Caller.named;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.state.Replica;
import io.muster.state.api.RoundSummary;
import org.junit.jupiter.api.Test;

class RoundTimesTest {
    private final Replica group = new Replica();

    @Test
    void aFirstRoundLastsFromItsFirstWaitAndTheNextFromItsRelease() {
        group.pass(5000);
        group.send(named("w", 1).in(2).await("b", 2));
        group.pass(300);
        group.send(named("x", 1).in(2).await("b", 2));
        assertThat(group.state.view().takeRounds()).containsExactly(new RoundSummary(2, 1, 300, 300));

        for (int round = 2; round <= 3; round++) {
            group.pass(1000L * round);
            group.send(named("w", round).in(2).await("b", 2));
            group.send(named("x", round).in(2).await("b", 2));
        }
        assertThat(group.state.view().takeRounds()).containsExactly(new RoundSummary(2, 2, 5000, 3000));
        assertThat(group.state.view().takeRounds()).isEmpty();
    }

    @Test
    void aRoundThatBeganBeforeASnapshotIsNotTimed() {
        group.send(named("w", 1).in(2).await("b", 2));
        Replica restored = group.restored();
        restored.pass(300);
        restored.send(named("x", 1).in(2).await("b", 2));
        assertThat(restored.state.view().takeRounds()).isEmpty();
    }
}
