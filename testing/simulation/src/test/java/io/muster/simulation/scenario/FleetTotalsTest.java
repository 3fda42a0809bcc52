package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.COMBINED_CALLS_ADDED_AT_PRIMARY;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Each node has one worker, whose total is large. Every story begins when the fleet has made a few rounds. */
@ParameterizedClass
@CsvSource({"4096, false", "49152, true"})
class FleetTotalsTest extends CombiningStory {
    private static final long ONE = 1L << 40;
    private static final String ELSEWHERE = tagIn(0, Slots.COUNT / 2);
    private static final long COMPUTING = 200 * MILLISECOND;

    private final List<Muster> workers = Stream.of(a, b, c).map(this::workerOn).toList();
    private final long[] vector;
    private final String barrier;
    private int rounds;

    /** If the barrier is in another group, no arrival follows a total into its log. */
    FleetTotalsTest(int length, boolean barrierElsewhere) {
        vector = LongStream.generate(() -> ONE).limit(length).toArray();
        barrier = (barrierElsewhere ? ELSEWHERE : TAG) + "step";
    }

    @Override
    Setup setup() {
        return new Setup(3).groups(2, 3);
    }

    @BeforeEach
    void makeSomeRounds() {
        for (int i = 0; i < 3; i++) {
            finish(beginApart(workers));
        }
    }

    @Test
    void aPrimaryLogsOneTotalForNodesThatFinishApart() {
        long added = counted(COMBINED_CALLS_ADDED_AT_PRIMARY);
        finish(beginApart(workers));
        assertThat(counted(COMBINED_CALLS_ADDED_AT_PRIMARY) - added).isEqualTo(workers.size() - 1);
    }

    @Test
    void aNodeThatIsLateIsWaitedForOnlyForAPartOfARound() {
        List<CompletableFuture<long[]>> reads = beginApart(workers.subList(0, 2));
        assertThat(mergesSeen()).isEqualTo(3L * rounds);
        world.runFor(COMPUTING / 3);
        assertThat(mergesSeen()).isEqualTo(3L * rounds + 2);

        reads.addAll(beginApart(workers.subList(2, 3)));
        finish(reads);
    }

    @Test
    void soIsEachOfSeveralLateNodes() {
        List<CompletableFuture<long[]>> reads = new ArrayList<>();
        for (int early = 1; early < workers.size(); early++) {
            reads.addAll(beginApart(workers.subList(early - 1, early)));
            world.runFor(COMPUTING / 2);
            assertThat(mergesSeen()).isEqualTo(3L * rounds + early);
        }
        reads.addAll(beginApart(workers.subList(2, 3)));
        finish(reads);
    }

    @Test
    void totalsThatADeadPrimaryHeldCountOnce() {
        List<CompletableFuture<long[]>> reads = beginApart(workers.subList(1, 3));
        primary().crash();
        reads.addAll(beginApart(workers.subList(0, 1)));
        finish(reads);
    }

    private Muster workerOn(Machine home) {
        Muster.Builder builder = cluster.builder().addresses(home.address()).preferGivenAddresses();
        return cluster.connect("worker", builder.clientName("worker-" + home.id()), null)
                .muster();
    }

    private List<CompletableFuture<long[]>> beginApart(List<Muster> some) {
        List<CompletableFuture<long[]>> reads = new ArrayList<>();
        for (Muster worker : some) {
            reads.add(worker.chainAsync(next -> {
                next.map(TAG + "stats").mergeAsync("sums", vector);
                next.barrier(barrier, workers.size()).awaitAsync();
                return next.map(TAG + "stats").getLongsAsync("sums");
            }));
            world.runFor(10 * MILLISECOND);
        }
        return reads;
    }

    private void finish(List<CompletableFuture<long[]>> reads) {
        rounds++;
        reads.forEach(read -> assertThat(valueOf(read)).containsOnly(3L * rounds * ONE));
        world.runFor(COMPUTING);
    }

    private long mergesSeen() {
        return valueOf(clientOf(b).muster().map(TAG + "stats").getLongsAsync("sums"))[0] / ONE;
    }
}
