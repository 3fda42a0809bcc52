package io.muster.state.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.SparseLongs;
import io.muster.protocol.Status;
import io.muster.state.Caller;
import io.muster.state.Replica;
import io.muster.state.api.AbandonedBatch;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import java.util.List;
import org.junit.jupiter.api.Test;

class StagingTest extends StagingStory {
    @Test
    void stagedWritesAreUnseenAndFollowTheirObjectThroughASplitAndAnSnapshot() {
        Object ticket = stage(write("counter", "set", 5), write("counter", "add", 1));
        assertThat(stage(write("counter", "set", 5), write("counter", "add", 1)))
                .isEqualTo(ticket);
        assertThat(replica.counter(NAME)).isEqualTo(0L);
        replica = new Replica(replica.state.splitOff(Slots.COUNT / 2)).restored();
        assertThat(apply(ticket)).isNull();
        assertThat(replica.counter(NAME)).isEqualTo(6L);
        assertThat(replica.state.view().objectCount()).isEqualTo(1);
    }

    @Test
    void aDeletedSetIsNeverBegunAgainAndCommitsNoBatch() {
        Object[] grant = {2, 7, true, 3, "ada", 1000, 1, false, null};
        assertThat(callSet(replica, 1, "grant", grant)).isNotInstanceOf(Status.class);
        assertThat(callSet(replica, 2, "delete")).isEqualTo(true);

        for (Replica each : List.of(replica.restored(), replica)) {
            assertThat(callSet(each, 3, "delete")).isEqualTo(false);
            assertThat(callSet(each, 4, "grant", grant)).isEqualTo(Status.DELETED);
            assertThat(callSet(each, 5, "decide", 2, BATCH, new long[] {0}, new long[] {0, 1, 1}, 0))
                    .isEqualTo(Status.DELETED);
        }
    }

    @Test
    void aFullNodeGivesAWorkerItsNextTask() {
        callSet(replica, 1, "grant", 3, 7, true, 3, "ada", 1000, 1, false, null);
        replica.state.allow(new Room(Long.MAX_VALUE / 2, 0, 1 << 20, false));
        replica.full = true;
        Object[] grant = {3, 8, true, 3, "bob", 1000, 1, true, null};
        assertThat(callSet(replica, 2, "grant-next", grant)).isEqualTo(new long[] {1, 1, 1});
        assertThat(callSet(replica, 3, "grant", grant)).isInstanceOf(Status.class);
    }

    private static Object callSet(Replica group, long sequence, String method, Object... arguments) {
        return group.call(Caller.named("node", sequence).call("tasks", "level", method, arguments));
    }

    @Test
    void lateCopiesOfBothStepsMakeNothingTwiceAndAreReported() {
        Object ticket = stage(write("counter", "add", 1));
        apply(ticket);
        stage(write("counter", "add", 1));
        assertThat(apply(ticket)).isNull();
        assertThat(replica.counter(NAME)).isEqualTo(1L);
        assertThat(replica.state.view().abandonedBatches()).isEmpty();
        replica.pass(StagedWrites.PATIENCE_MILLIS);
        assertThat(replica.restored().state.view().abandonedBatches())
                .map(AbandonedBatch::batch)
                .containsExactly(BATCH);
    }

    @Test
    void roomIsTakenWhenStagingSoAFullNodeStillApplies() {
        Room none = new Room(0, 0, 0, false);
        replica.state.allow(none);
        assertThat(stage(write("value", "set", new byte[100_000]))).isEqualTo(Status.FULL);
        replica.state.allow(Room.UNLIMITED);
        Object ticket = stage(write("value", "set", new byte[100_000]));
        assertThat(replica.state.view().bytes()).isGreaterThan(100_000);
        replica.state.allow(none);
        replica.full = true;
        assertThat(apply(ticket)).isNull();
        assertThat((byte[]) replica.call(write("value", "get"))).hasSize(100_000);
    }

    @Test
    void aSparseMergeTakesTheRoomOfItsVectorOnlyForANewKey() {
        SparseLongs one = new SparseLongs(1_000_000, new int[] {7}, new long[] {1});
        apply(stage(write("map", "merge", "old", one)));
        replica.state.allow(new Room(Long.MAX_VALUE / 2, 1 << 20, 2 << 20, false));

        assertThat(stageWithGrowth(8_000_000, write("map", "merge", "new", one)))
                .isEqualTo(Status.FULL);
        assertThat(apply(stageWithGrowth(8_000_000, write("map", "merge", "old", one))))
                .isNull();
        assertThat(((long[]) replica.call(write("map", "get", "old")))[7]).isEqualTo(2);
    }

    @Test
    void aRefusalIsToldToEveryDriverAndStopsTheWritesBehindIt() {
        Object ticket = stage(write("counter", "add", 1), write("counter", "add", "x"), write("counter", "add", 1));
        assertThat(apply(ticket)).asString().contains("counter", "N must be an integer");
        replica = replica.restored();
        assertThat(apply(ticket)).asString().contains("N must be an integer");
        assertThat(replica.counter(NAME)).isEqualTo(1L);
    }
}
