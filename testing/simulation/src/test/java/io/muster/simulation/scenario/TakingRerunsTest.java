package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.client.SharedQueue;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Drawn programs take items in concurrent jobs. Each run interleaves the jobs in its own way, saves at its own places and stops
 * where it likes. All must get the first run's results, and take nothing more.
 */
class TakingRerunsTest extends Story {
    private static final String JOBS = TAG + "jobs";
    private static final int ROUNDS = 6;
    private static final int ITEMS = 60;

    private final SharedQueue jobs = clientOf(c).muster().queue(JOBS);
    private final Map<String, Object> originals = new HashMap<>();

    static IntStream seeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyScheduleGivesTheOriginalResults(int seed) {
        IntStream.range(0, ITEMS).forEach(item -> valueOf(jobs.putAsync(item)));
        Random schedule = new Random(seed);

        new Run(seed, schedule).playUpTo(ROUNDS, false);
        for (int rounds : new int[] {2, 4, ROUNDS, ROUNDS}) {
            new Run(seed, schedule).playUpTo(rounds, true);
        }

        List<Object> taken = originals.keySet().stream()
                .filter(place -> place.endsWith("item"))
                .map(originals::get)
                .toList();
        assertThat(taken).doesNotHaveDuplicates();
        assertThat(valueOf(jobs.sizeAsync())).isEqualTo(ITEMS - taken.size());
    }

    private final class Run {
        private final SimulatedClient client = clientNamed("ada", b);
        private final Muster ada = client.muster();
        private final int seed;
        private final Random schedule;

        Run(int seed, Random schedule) {
            this.seed = seed;
            this.schedule = schedule;
        }

        void playUpTo(int rounds, boolean saves) {
            int round = valueOf(ada.resumeAsync()).map(saved -> (int) saved[0]).orElse(0);
            for (; round < rounds; round++) {
                play(round);
                if (saves && schedule.nextInt(3) == 0) {
                    valueOf(ada.checkpointAsync(new byte[] {(byte) (round + 1)}));
                }
            }
            if (rounds == ROUNDS) {
                expect("end", ada.counter(TAG + "done").incrementAndGetAsync());
            }
            client.kill();
            world.runFor(SECOND);
        }

        private void play(int round) {
            Random program = new Random(new Random(seed).nextLong() * (round + 1));
            boolean hasKeys = program.nextInt(4) > 0;
            List<Queue<Runnable>> unfinished = new ArrayList<>();
            for (int job = hasKeys ? program.nextInt(3) : 0; job >= 0; job--) {
                unfinished.add(movesOf(round + "/" + job, hasKeys, program));
            }
            while (!unfinished.isEmpty()) {
                unfinished.get(schedule.nextInt(unfinished.size())).remove().run();
                unfinished.removeIf(Queue::isEmpty);
            }
            if (program.nextBoolean()) {
                expect("round " + round, ada.counter(TAG + "done").incrementAndGetAsync());
            }
        }

        private Queue<Runnable> movesOf(String job, boolean hasKeys, Random program) {
            Queue<Runnable> moves = new ArrayDeque<>();
            for (int left = program.nextInt(3); left >= 0; left--) {
                String item = job + "/" + left + " item";
                String work = item + " counted";
                SharedQueue queue = (hasKeys ? ada.step(item) : ada).queue(JOBS);
                boolean polls = program.nextBoolean();
                moves.add(() -> expect(item, polls ? queue.pollAsync() : queue.takeAsync()));
                moves.add(
                        () -> expect(work, ada.step(work).counter(TAG + "steps").incrementAndGetAsync()));
            }
            return moves;
        }

        private void expect(String place, CompletableFuture<?> call) {
            var result = resultOf(client.follow(call));
            assertThat(result.status()).as(place).isEqualTo(Status.OK);
            assertThat(result).as(place).isEqualTo(originals.computeIfAbsent(place, _ -> result));
        }
    }
}
