package io.muster.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.storage.disk.Disk;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class FailedStartsTest {
    private static final int GROUP = 7;

    private final ByteBuffer note = ByteBuffer.allocate(Disk.START_NOTE_BYTES);

    @Test
    void twoDeathsInARowAtOneStepHoldUntilACleanStop() {
        die();
        die();

        assertThat(start().isFatal(GROUP)).isTrue();
        assertThat(start().isFatal(GROUP)).isTrue();
        FailedStarts.noteStop(note);
        assertThat(start().isFatal(GROUP)).isFalse();
    }

    @Test
    void aGoodStartBetweenThemClearsTheStep() {
        die();
        start().take(GROUP, 1, () -> {});
        die();

        assertThat(start().isFatal(GROUP)).isFalse();
    }

    @Test
    void aRunThatWasToldToStopDidNotDie() {
        die();
        die();
        FailedStarts.noteStop(note);

        assertThat(start().isFatal(GROUP)).isFalse();
    }

    private void die() {
        start().begin(GROUP, 1);
    }

    @Test
    void aStepThatVersion5NotedIsNoCeiling() {
        long limit = 1 << 30;
        note.putLong(0, limit).putLong(32, 4711).putLong(40, 7); // Its second row: an entry of group 7.
        assertThat(new FailedStarts(note, limit).ceilingBytes()).isEqualTo(Long.MAX_VALUE);
    }

    private FailedStarts start() {
        return new FailedStarts(note, 1 << 20);
    }
}
