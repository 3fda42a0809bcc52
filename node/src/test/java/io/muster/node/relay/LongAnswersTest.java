package io.muster.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.flow.Credits;
import io.muster.node.flow.Credits.Fill;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LongAnswersTest {
    private final Credits room = new Credits(100);
    private final LongAnswers answers = new LongAnswers(room);

    @Test
    void thoseThatShareAnArrayHoldItsRoomUntilTheLastIsTaken() {
        byte[] shared = new byte[40];
        List<Long> sent = new ArrayList<>();
        assertThat(answers.tryAdd(1, shared)).isTrue();
        assertThat(answers.tryAdd(2, shared)).isTrue();
        answers.takeOne((tag, _) -> sent.add(tag));
        assertThat(answers.tryAdd(3, new byte[40])).isFalse();
        answers.takeOne((tag, _) -> sent.add(tag));
        assertThat(sent).containsExactly(1L, 2L);
        assertThat(answers.isEmpty()).isTrue();
        assertThat(room.hasRoomFor(100, Fill.ALL)).isTrue();
        assertThat(room.hasRoomFor(101, Fill.ALL)).isFalse();
    }

    @Test
    void theyTakeNoRoomThatAnUploadWaitsFor() {
        room.take(10);
        room.request(95, Fill.ALL, () -> {});
        assertThat(answers.tryAdd(1, new byte[10])).isFalse();
    }
}
