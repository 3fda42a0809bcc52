package io.muster.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.tasks.Fate;
import io.muster.objects.tasks.Haste;
import io.muster.objects.tasks.Setback;
import io.muster.objects.tasks.TaskSet;
import io.muster.objects.values.FakeHost;
import io.muster.objects.values.FakeHost.Reply;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Worker N runs task N, and desk N is on node N. */
@SuppressWarnings("EnumOrdinal")
class WavesTest {
    private static final long[] RECEIPTS = {0, 5, 9};

    private final FakeHost tasks = new FakeHost(TaskSet.TYPE);
    private int count;
    private int batchSize = 1;
    private int leaseMillis = 60_000;
    private boolean duplicates = true;
    private Haste haste = Haste.CONTENT;
    private long waitMillis = -1;
    private long bytes;
    private long lastBatch;

    private void begin(int tasksInSet, int workers) {
        count = tasksInSet;
        for (int worker = 0; worker < workers; worker++) {
            claim(worker);
        }
    }

    private long[] claim(int worker) {
        long[] grants =
                (long[]) tasks.call("grant", count, worker, duplicates, 0, "w", leaseMillis, batchSize, true, null);
        return TaskCalls.tasksIn(Arrays.copyOfRange(grants, 2, grants.length));
    }

    private List<?> reserve(int desk, long... numbers) {
        Object answer =
                tasks.call("reserve", count, desk, desk, haste.ordinal(), waitMillis, bytes, ++lastBatch, numbers);
        tasks.reload();
        return (List<?>) answer;
    }

    private Reply attend(int desk, long... numbers) {
        Reply reply = tasks.send("attend", count, desk, numbers);
        tasks.reload();
        return reply;
    }

    private static long[] orderOf(Object answer) {
        return (long[]) ((List<?>) answer).get(0);
    }

    private static void assertEnded(Reply news, long number, Fate fate) {
        assertThat((long[]) ((List<?>) news.value()).get(1)).containsExactly(number, fate.ordinal());
    }

    private boolean commits(long[] order) {
        return (Boolean) tasks.call("decide-wave", order[0], RECEIPTS);
    }

    private void giveUp(long[] order, Setback setback, long... lost) {
        assertThat(tasks.call("give-up", order[0], setback.ordinal(), lost)).isEqualTo(false);
    }

    private void pass(int millis) {
        for (int i = 0; i < millis; i++) {
            tasks.advance(1);
        }
        tasks.reload();
    }

    private int millisUntil(Reply reply) {
        int millis = 0;
        for (; reply.isWaiting() && millis < 100_000; millis++) {
            tasks.advance(1);
        }
        return millis;
    }

    private Object status(String field) {
        return ((Map<?, ?>) tasks.call("status")).get(field);
    }

    @Test
    void theLastHomeToReserveDrivesAndTheOthersHearOnceTheWritesAreMade() {
        begin(4, 3);
        reserve(1, 0);
        assertThat(orderOf(reserve(1, 1))).isEmpty();
        Reply first = attend(1, 1);
        long[] order = orderOf(reserve(2, 2));
        assertThat(order).endsWith(1, 1, 1, 1 + 2, 2, 2, 2, 3).hasSize(9);
        assertThat(tasks.call("settle", order[0], 99))
                .as("its pieces need no worker's lease")
                .isEqualTo(true);

        assertThat(commits(order)).isTrue();
        assertThat(tasks.call("give-up", order[0], 0, new long[] {1})).isEqualTo(true);
        assertThat(first.isWaiting()).isTrue();
        tasks.call("applied", order[0]);
        assertEnded(first, 1, Fate.WRITTEN);
        assertThat(status("done")).isEqualTo(3L);
    }

    @Test
    void aReservedTaskIsNeitherDuplicatedNorWonByAnotherBatch() {
        begin(2, 2);
        reserve(1, 0);
        assertThat(reserve(2, 0, 1).subList(3, 5).toArray()).containsExactly(new long[] {2}, new long[] {0});
        assertThat(((List<?>) tasks.call("decide", count, 77, new long[] {0}, RECEIPTS, 2)).toArray())
                .containsExactly(false, 0L, new long[0], new long[] {0});
        pass(4000);
        assertThat(claim(8)).containsExactly(1);
        assertThat(claim(9)).isEmpty();
    }

    @Test
    void aSilentDriversTryNeverCommitsAndTheOtherHomesGoOnWithoutIt() {
        begin(2, 2);
        reserve(1, 0);
        long[] stale = orderOf(reserve(2, 1));
        Reply first = attend(1, 1);
        assertThat(millisUntil(first)).isEqualTo(1500);

        long[] fresh = orderOf(first.value());
        assertThat(fresh).hasSize(5);
        assertThat(commits(stale)).isFalse();
        assertThat(commits(fresh)).isTrue();
        assertThat(commits(stale)).isFalse();
        assertThat(tasks.call("settle", stale[0], 99)).isEqualTo(false);
        assertEnded(attend(2, 2), 2, Fate.FREED);
    }

    @Test
    void aFreedTaskWaitsForItsOwnWorkerAndCountsNoFailure() {
        begin(2, 2);
        reserve(1, 0);
        Reply movedWorker = tasks.send("await-rivals", count, new long[] {0});
        long[] order = orderOf(reserve(2, 1));
        assertThat(movedWorker.isWaiting()).isTrue();
        giveUp(order, Setback.LOST_SUMS, 1);
        assertThat((long[]) movedWorker.value()).isEmpty();

        pass(999);
        assertThat(claim(9)).isEmpty();
        pass(20);
        assertThat(claim(9)).containsExactly(0);
        assertThat(List.of(status("lapsed"), status("failing"))).containsOnly(0L);
        assertThat(reserve(1, 0).get(1)).as("a number of its own").isEqualTo(3L);
    }

    @Test
    void aTryEndsWithAnyOfItsReservations() {
        begin(2, 2);
        reserve(1, 0);
        long[] order = orderOf(reserve(2, 1));
        tasks.call("dismiss", 1);
        assertThat(commits(order)).isFalse();
    }

    @Test
    void oneWaveIsCommittedAtATime() {
        begin(3, 1);
        long[] order = orderOf(reserve(1, 0));
        claim(1);
        assertThat(orderOf(reserve(2, 1))).isEmpty();
        Reply second = attend(2, 2);
        commits(order);
        assertThat(status("writing")).isEqualTo(2L);
        assertThat(second.isWaiting()).isTrue();
        tasks.call("applied", order[0]);
        assertThat(orderOf(second.value())).hasSize(5);
        assertThat(status("done")).isEqualTo(1L);
    }

    /** The first task takes 1,600 ms, and the second never ends. */
    @ParameterizedTest
    @CsvSource({
        "CONTENT, 2, 60000, -1, 800",
        "WANTS_MORE, 2, 60000, -1, 800",
        "OVERLAPS, 3, 60000, -1, 800",
        "CONTENT, 3, 60000, -1, 400",
        "WANTS_MORE, 3, 60000, -1, 0",
        "WANTS_MORE, 4, 60000, -1, 100",
        "MUST_GO_ON, 2, 60000, -1, 100",
        "CONTENT, 2, 1700, -1, 100",
        "CONTENT, 2, 60000, 30, 30"
    })
    void aWaveWaitsOnlyWhileThatKeepsNobodyFromWork(
            Haste given, int tasksInSet, int lease, int limit, int expectedMillis) {
        haste = given;
        leaseMillis = lease;
        waitMillis = limit;
        duplicates = false;
        begin(tasksInSet, 2);
        pass(1600);
        assertThat(millisUntilTheFirstTaskIsDriven()).isEqualTo(expectedMillis);
    }

    @ParameterizedTest
    @CsvSource({"1, 100", "16, 256"})
    void largeSumsAreWorthALongerWait(long mebibytes, int expectedMillis) {
        haste = Haste.WANTS_MORE;
        bytes = mebibytes << 20;
        begin(4, 2);
        pass(1600);
        assertThat(millisUntilTheFirstTaskIsDriven()).isEqualTo(expectedMillis);
    }

    private int millisUntilTheFirstTaskIsDriven() {
        if (orderOf(reserve(1, 0)).length > 0) {
            return 0;
        }
        Reply home = attend(1, 1);
        int millis = millisUntil(home);
        assertThat(orderOf(home.value())).isNotEmpty();
        return millis;
    }

    @Test
    void workersThatHoldMoreTasksDoNotWaitForThemselves() {
        batchSize = 2;
        haste = Haste.MUST_GO_ON;
        begin(4, 2);
        pass(1600);
        assertThat(orderOf(reserve(1, 0))).isEmpty();
        assertThat(orderOf(reserve(1, 2))).isNotEmpty();
    }

    @Test
    void tasksThatWaitForEachOthersWritesSoonStopPayingForIt() {
        duplicates = false;
        begin(6, 6);
        for (int task = 0; task < 3; task++) {
            assertThat(orderOf(reserve(1, task))).isEmpty();
            Reply home = attend(1, task + 1);
            millisUntil(home);
            commits(orderOf(home.value()));
            tasks.call("applied", orderOf(home.value())[0]);
            attend(1, task + 1);
        }
        assertThat(orderOf(reserve(1, 3))).isNotEmpty();
    }

    @Test
    void aWaveWithoutRoomPausesEverLessAndIsThenSentBack() {
        begin(1, 1);
        giveUp(orderOf(reserve(1, 0)), Setback.NO_ROOM);
        for (int least : new int[] {200, 100}) {
            Reply home = attend(1, 1);
            assertThat(millisUntil(home)).isBetween(least, least + 99);
            giveUp(orderOf(home.value()), Setback.NO_ROOM);
        }
        assertEnded(attend(1, 1), 1, Fate.UNSTAGED);
    }

    @Test
    void restoredReservationsLapse() {
        begin(1, 1);
        long[] order = orderOf(reserve(1, 0));
        tasks.object.shiftTimes(500);
        pass(1999);
        assertThat(status("writing")).isEqualTo(1L);
        pass(1100);
        assertThat(commits(order)).isFalse();
        assertThat(claim(9)).containsExactly(0);
        assertThat(status("lapsed")).isEqualTo(0L);
    }

    @Test
    void anAbortEndsTheHomesCallsTheTryAndTheSetsTime() {
        begin(2, 2);
        pass(40);
        reserve(1, 0);
        Reply first = attend(1, 1);
        long[] order = orderOf(reserve(2, 1));
        tasks.call("abort");
        assertThat(first.status()).isEqualTo(Status.ABORTED);
        assertThat(commits(order)).isFalse();
        pass(500);
        assertThat(status("millis")).isEqualTo(40L);
    }

    @Test
    void aFinishedSetsTimeStandsStill() {
        begin(1, 1);
        pass(70);
        long[] order = orderOf(reserve(1, 0));
        commits(order);
        assertThat(tasks.call("applied", order[0])).isEqualTo(true);
        pass(500);
        assertThat(status("millis")).isEqualTo(70L);
    }
}
