package io.muster.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.tasks.TaskSet;
import io.muster.objects.values.FakeHost;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The set is saved and loaded again after each step. */
class TeamLevelTest {
    private static final int PARTS = 3;
    private static final int LOAD_MILLIS = 2000;

    private FakeHost level = new FakeHost(TaskSet.TYPE);
    private byte[] handover = {};
    private long lastBatch;

    private long[] claim(long worker, long... held) {
        long[] grants = (long[]) level.call(
                "grant",
                PARTS,
                worker,
                true,
                0,
                "w",
                60_000,
                1,
                false,
                handover,
                false,
                PARTS,
                LOAD_MILLIS,
                0,
                true,
                held);
        level.reload();
        return TaskCalls.tasksIn(Arrays.copyOfRange(grants, 2, grants.length));
    }

    private void complete(long... tasks) {
        level.call("decide", PARTS, ++lastBatch, tasks, new long[0], 0);
        level.reload();
    }

    private void pass(int millis) {
        for (int i = 0; i < millis; i += 10) {
            level.advance(10);
        }
        level.reload();
    }

    @Test
    void aHolderThatHasNotComeIsWaitedForAsLongAsALoadTakes() {
        assertThat(claim(1, 0)).containsExactly(0);
        assertThat(claim(2)).isEmpty();
        var node = level.send("watch", PARTS, 1);
        pass(LOAD_MILLIS - 100);
        assertThat(node.isWaiting()).isTrue();
        assertThat(claim(3, 2)).containsExactly(2);
        pass(100);
        assertThat(node.isWaiting()).isFalse();
        assertThat(claim(2)).containsExactly(1);
    }

    @Test
    void aDeadHoldersPartsGoToTheSpareAndToAnotherHolderOnlyIfThatDoesNotCome() {
        claim(1, 0, 1);
        claim(2, 2);
        complete(2);
        assertThat(claim(3)).isEmpty();
        level.call("forfeit", 1);
        pass(20);
        assertThat(claim(2, 2)).isEmpty();
        pass(500);
        assertThat(claim(2, 2)).containsExactly(1);
        assertThat(claim(3)).containsExactly(0);
    }

    @Test
    void theNextLevelDoesNotWaitForAHolderThatDiedAfterItsTask() {
        claim(1, 0);
        claim(2, 1);
        claim(3, 2);
        complete(0, 1);
        level.call("forfeit", 2);
        complete(2);
        handover = (byte[]) level.call("handover");

        level = new FakeHost(TaskSet.TYPE);
        assertThat(claim(4)).containsExactly(1);
        assertThat(claim(5)).isEmpty();
    }

    @Test
    void aWorkerThatWasTakenForDeadFaresAsAfterALapse() {
        claim(1, 0);
        level.call("renew", 1, new long[] {0});
        level.call("forfeit", 1);
        level.call("forfeit", 1);
        level.call("forfeit");
        pass(20);
        assertThat((List<?>) level.call("failures")).hasSize(1);
        assertThat(level.call("renew", 1, new long[] {0})).isEqualTo(true);
        assertThat((List<?>) level.call("failures")).isEmpty();
        assertThat(((Map<?, ?>) level.call("status")).get("lapsed")).isEqualTo(0L);
    }

    @Test
    void aWorkerCannotHoldMoreThanItHasRoomFor() {
        level.assertRefused(
                Status.BAD_ARGUMENT,
                "HINT has too many tasks",
                "grant",
                PARTS,
                1,
                true,
                0,
                "w",
                1000,
                1,
                false,
                handover,
                true,
                1,
                0,
                0,
                true,
                new long[] {0, 1});
    }
}
