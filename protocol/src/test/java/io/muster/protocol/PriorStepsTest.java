package io.muster.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class PriorStepsTest {
    private final CallView view = new CallView();

    @Test
    void aViewKeepsNoStepsFromItsLastCall() {
        for (PriorSteps steps : List.of(new PriorSteps(3, 2, true, -5, 1), PriorSteps.NONE)) {
            assertThat(parsed(2, steps)).isEqualTo(steps);
        }
    }

    @Test
    void stepsThatDoNotFitTheirPositionAreMalformed() {
        assertMalformed(0, new PriorSteps(1, 0, false, 0, 0));
        assertMalformed(1, new PriorSteps(1, 2, false, 5, 1));
        assertMalformed(1, new PriorSteps(1, 1, false, 5, 2));
        assertMalformed(1, new PriorSteps(1, 1, false, 5, -1));
    }

    private void assertMalformed(long repeat, PriorSteps steps) {
        assertThatThrownBy(() -> parsed(repeat, steps))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("prior steps");
    }

    private PriorSteps parsed(long repeat, PriorSteps steps) {
        ByteWriter out = new ByteWriter();
        Position position = new Position(1, 1, 0, repeat, 7, steps);
        CallHeader.positional(out, 0, 0, CallHeader.NO_WAIT_LIMIT, new byte[] {'w'}, position);
        byte[] call = Operation.begin(out, "counter", "c", "get").toArray();
        return view.wrap(call, 0, call.length).position().steps();
    }
}
