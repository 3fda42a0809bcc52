package io.muster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.CallView;
import io.muster.protocol.Position;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CohortRecordsTest {
    private static final int ROUNDS_PER_CHECKPOINT = 4;
    private static final int CHANGES_PER_ROUND = 3;

    /** A replica that is restored before every call has no cohorts, so it shows what each call must do. */
    @Property(tries = 60, seed = "1")
    void workersInStepGetWhatTheyWouldAlone(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int workers = random.nextInt(4, 12);
        Replica together = new Replica();
        Replica alone = new Replica();
        List<CallView> made = new ArrayList<>();
        GroupState.Image image = null;
        long digestAtFreeze = 0;
        long mostCohortBytes = 0;
        for (int step = 0; step < 10 * 4; step++) {
            for (int worker = 0; worker < workers; worker++) {
                // Some calls are late, some come again from a rerun, and some differ from the others' or from the
                // first.
                made.add(call(worker, step / 4, step % 4, workers, random.nextInt(20) == 0 ? 2 : 1));
                int index = random.nextInt(8) == 0 ? random.nextInt(made.size()) : made.size() - 1;
                CallView call = random.nextInt(30) == 0
                        ? call(worker, random.nextInt(step / 4 + 1), step % 4, workers, 1)
                        : made.get(index);
                alone = alone.restored();
                long tag = together.send(call);
                long aloneTag = alone.send(call);
                assertThat(together.inbox.results.get(tag)).isEqualTo(alone.inbox.results.get(aloneTag));
                mostCohortBytes = Math.max(mostCohortBytes, cohortBytes(together));
            }
            if (image != null) {
                Replica.drain(image);
                assertThat(image.digest()).isEqualTo(digestAtFreeze);
                image = null;
            }
            digestAtFreeze = alone.digest();
            assertThat(together.digest()).isEqualTo(digestAtFreeze);
            if (random.nextInt(20) == 0) {
                int slot = together.state.end() - 1;
                assertThat(Replica.digestOf(together.state.splitOff(slot)))
                        .isEqualTo(Replica.digestOf(alone.state.splitOff(slot)));
            } else if (random.nextBoolean()) {
                image = together.state.freeze();
            }
        }
        assertThat(mostCohortBytes).isPositive();
    }

    @Test
    void aRerunFindsItsClaimInTheCohortAndIsRefusedOnceItsCheckpointHasFreedIt() {
        Replica group = new Replica();
        makeRounds(group, 0, 3, 100);
        assertThat(group.call(call(70, 2, 0, 100, 1))).isEqualTo(271L);
        assertThat(group.call(call(70, 2, 0, 100, 2))).isEqualTo(Status.CONFLICT);

        makeRounds(group, 3, 5, 100);
        assertThat(group.call(call(70, 2, 0, 100, 1))).isEqualTo(Status.SUPERSEDED);
    }

    @Test
    void aDeadWorkerKeepsOnlyItsOwnRecords() {
        Replica group = new Replica();
        makeRounds(group, 0, 2 * ROUNDS_PER_CHECKPOINT, 1000);
        long bytes = cohortBytes(group);
        for (int dead = 1; dead <= 5; dead++) {
            makeRounds(group, (dead + 1) * ROUNDS_PER_CHECKPOINT, (dead + 2) * ROUNDS_PER_CHECKPOINT, 1000 - dead);
        }
        assertThat(cohortBytes(group)).isLessThanOrEqualTo(bytes);
        assertThat(group.call(call(999, 6, 0, 1000, 1))).isEqualTo(7000L);
    }

    private static void makeRounds(Replica group, int from, int to, int workers) {
        for (int step = 4 * from; step < 4 * to; step++) {
            int at = step;
            IntStream.range(0, workers).forEach(worker -> group.send(call(worker, at / 4, at % 4, workers, 1)));
        }
    }

    private static long cohortBytes(Replica replica) {
        Namespace space = ((Group) replica.state).namespaces().find(0);
        return space == null ? 0 : space.clients.cohorts.bytes();
    }

    /** A round's claim, merge, arrival or read. */
    private static CallView call(int worker, int round, int step, int workers, long amount) {
        int count = round % ROUNDS_PER_CHECKPOINT + 1;
        long floor = 1 + (long) (round / ROUNDS_PER_CHECKPOINT) * (ROUNDS_PER_CHECKPOINT * CHANGES_PER_ROUND + 1);
        long sequence = floor + (long) (count - 1) * CHANGES_PER_ROUND + step;
        boolean reads = step == CHANGES_PER_ROUND;
        Caller caller = Caller.at(
                "worker-" + worker, new Position(floor, sequence, 0, count, reads ? 1 : 0, reads ? count : 0));
        return switch (step) {
            case 0 -> caller.call("counter", "indices", "add", amount);
            case 1 -> caller.call("map", "stats", "merge", "sums", new long[] {amount, worker % 2, 1L << 40});
            case 2 -> caller.await("step", workers);
            default -> caller.call("map", "stats", "get", "sums");
        };
    }
}
