package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.client.SharedQueue;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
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
 * Drawn programs receive items in concurrent jobs, and confirm, release or lose them. Each run interleaves the jobs in its own
 * way, saves at its own places and stops where it likes. All must get the first run's results.
 */
class ReceivingRerunsTest extends Story {
    private static final String JOBS = TAG + "jobs";
    private static final int ROUNDS = 6;

    private final SharedQueue jobs = clientOf(c).muster().queue(JOBS);
    private final Map<String, Object> originals = new HashMap<>();

    enum Fate {
        CONFIRMED,
        RELEASED,
        LOST_BEFORE_ITS_CONFIRM,
        LOST_BEFORE_ITS_RELEASE
    }

    static IntStream seeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyScheduleGivesTheOriginalResults(int seed) {
        IntStream.range(0, 100).forEach(item -> valueOf(jobs.putAsync(item)));
        Random schedule = new Random(seed);

        new Run(seed, schedule, true).playUpTo(ROUNDS);
        valueOf(jobs.deleteAsync());
        for (int rounds : new int[] {2, 4, ROUNDS, ROUNDS}) {
            new Run(seed, schedule, false).playUpTo(rounds);
        }
    }

    private final class Run {
        private final SimulatedClient client = clientNamed("ada", b);
        private final Muster ada = client.muster();
        private final int seed;
        private final Random schedule;
        private final boolean isFirst;

        Run(int seed, Random schedule, boolean isFirst) {
            this.seed = seed;
            this.schedule = schedule;
            this.isFirst = isFirst;
        }

        void playUpTo(int rounds) {
            int round = valueOf(ada.resumeAsync()).map(saved -> (int) saved[0]).orElse(0);
            for (; round < rounds; round++) {
                play(round);
                if (!isFirst && schedule.nextInt(3) == 0) {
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
                unfinished.add(new Job(round, job, hasKeys, program).moves);
            }
            while (!unfinished.isEmpty()) {
                unfinished.get(schedule.nextInt(unfinished.size())).remove().run();
                unfinished.removeIf(Queue::isEmpty);
            }
            if (program.nextBoolean()) {
                expect("round " + round, ada.counter(TAG + "done").incrementAndGetAsync());
            }
        }

        private void expect(String place, CompletableFuture<?> call) {
            var result = resultOf(client.follow(call));
            assertThat(result.status()).as(place).isIn(Status.OK, Status.LEASE_LOST);
            assertThat(result).as(place).isEqualTo(originals.computeIfAbsent(place, _ -> result));
        }

        /** It tries up to three items under one key. Job 0 confirms none, and has the same key in every round. */
        private final class Job {
            final Queue<Runnable> moves = new ArrayDeque<>();
            private long lease;

            Job(int round, int job, boolean hasKeys, Random program) {
                Muster view = hasKeys ? ada.step(job == 0 ? "sample" : round + "/" + job) : ada;
                Fate fate = Fate.RELEASED;
                for (int attempt = 0; attempt < 3 && fate != Fate.CONFIRMED; attempt++) {
                    fate = List.of(Fate.values())
                            .get(program.nextInt(hasKeys && job == 0 ? 1 : 0, Fate.values().length));
                    plan(round + "/" + job + "/" + attempt, view, fate);
                }
                moves.add(() -> count(round + "/" + job + " ended"));
            }

            private void plan(String place, Muster view, Fate fate) {
                SharedQueue own = ada.queue(JOBS);
                moves.add(() -> {
                    var item = view.queue(JOBS).receiveAsync();
                    expect(place, item);
                    lease = item.join().lease();
                });
                moves.add(() -> valueOf(own.renewAsync(lease, Duration.ofMinutes(1))));
                moves.add(() -> count(place + " work"));
                if (isFirst && fate != Fate.CONFIRMED && fate != Fate.RELEASED) {
                    moves.add(() -> valueOf(jobs.releaseAsync(lease)));
                }
                boolean confirms = fate == Fate.CONFIRMED || fate == Fate.LOST_BEFORE_ITS_CONFIRM;
                moves.add(
                        () -> expect(place + " " + fate, confirms ? own.confirmAsync(lease) : own.releaseAsync(lease)));
            }

            private void count(String key) {
                expect(key, ada.step(key).counter(TAG + "steps").incrementAndGetAsync());
            }
        }
    }
}
