package io.muster.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TaskHistoryTest {
    @Test
    void aStoppedLoopsLateAnswerDoesNotBreakTheNextLoop() {
        TaskHistory history = new TaskHistory();
        TaskHistory.Trail first = history.take("level-0", 2);
        first.did(1);
        history.giveBack(first, 2);
        TaskHistory.Trail stopped = history.take("level-1", 2);
        long[] unanswered = stopped.hint(1);
        history.giveBack(stopped, 2);

        TaskHistory.Trail next = history.take("level-1", 2);
        long[] hint = next.hint(1);
        stopped.granted(unanswered, new long[] {1});
        next.granted(hint, new long[] {0});

        assertThat(next.hint(1)).isEmpty();
    }
}
