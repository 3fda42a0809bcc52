package io.muster.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnRoundTest {
    private final ScriptedHome home = new ScriptedHome(1 << 20);

    @Test
    void aGroupThatHasSplitOffUnknownToTheRelayIsAskedToo() {
        TurnRound.Takeover ada = new TurnRound.Takeover(1, new byte[] {'a'}, 2, 1, 0);
        TurnRound.Takeover bob = new TurnRound.Takeover(2, new byte[] {'b'}, 5, 1, 0);
        List<byte[]> results = new ArrayList<>();
        new TurnRound(
                        home.relay.tasks,
                        0,
                        List.of(ada, bob),
                        () -> {},
                        () -> results.addAll(List.of(ada.result(), bob.result())))
                .begin(new int[] {0, Slots.DIRECTORY});

        answer(Slots.COUNT / 2, 3, 1);
        assertThat(results).isEmpty();
        answer(Slots.COUNT, 4, -Status.SUPERSEDED.code());

        assertThat(TurnRound.vectorIn(results.getFirst())).containsExactly(2, 7);
        assertThat(results.getLast()).startsWith(Status.SUPERSEDED.code());
    }

    private void answer(long... vector) {
        home.relay.turn();
        assertThat(home.forwarded).hasSize(1);
        home.answerAll(Values.result(vector));
        home.relay.turn();
    }
}
