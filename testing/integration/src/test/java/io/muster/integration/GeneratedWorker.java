package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ChainBrokenException;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.client.Tasks;
import io.muster.protocol.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * A named worker with a program of random moves, and what its runs have been told. A move that is made afresh gives a result
 * that no earlier one gave, so a run that gets an equal one got the original. Thread-safe.
 */
final class GeneratedWorker {
    /** A killed run keeps the item that it had received for ten seconds, and the next need not wait for that. */
    private static final int SPARE_ITEMS = 4;

    enum Move {
        ADD,
        READ,
        CHAIN,
        BROKEN_CHAIN,
        BARRIER,
        WAIT_LIMIT,
        TAKE,
        TASKS,
        STEP,
        STEP_THAT_WAITS,
        UNRECORDED_READ
    }

    final String name;
    private final List<Move> moves;
    private final Muster driver;
    private final Map<Integer, Object> results = new ConcurrentHashMap<>();

    /** Every move, in a random order. The last is numbered, so that any change before it can be seen. */
    static List<Move> program(long seed) {
        List<Move> moves = new ArrayList<>(List.of(Move.values()));
        Collections.shuffle(moves, new Random(seed));
        moves.add(Move.ADD);
        return moves;
    }

    /** The driver is a client without a name, which stands for the rest of the fleet. */
    GeneratedWorker(String name, List<Move> moves, Muster driver) {
        this.name = name;
        this.moves = moves;
        this.driver = driver;
        IntStream.rangeClosed(0, SPARE_ITEMS)
                .mapToObj(driver.queue(name)::putAsync)
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** Each run saves its checkpoints at places of its own, if it saves any. */
    void run(Muster muster, boolean savesCheckpoints) {
        while (true) {
            try {
                int first = muster.resume().map(state -> (int) state[0]).orElse(0);
                for (int index = first; index < moves.size(); index++) {
                    if (savesCheckpoints && ThreadLocalRandom.current().nextInt(5) == 0) {
                        muster.checkpoint(new byte[] {(byte) index});
                    }
                    makeAndCheck(muster, index);
                }
                return;
            } catch (MusterException e) {
                if (e.status() != Status.SUPERSEDED) {
                    throw e;
                }
            }
        }
    }

    /** A run of a finished worker that has no checkpoint. Says whether it was refused for leaving that move out. */
    boolean isRefusedWithout(int skipped, Muster muster) {
        return diverges(() -> IntStream.range(0, moves.size())
                .filter(index -> index != skipped)
                .forEach(index -> makeAndCheck(muster, index)));
    }

    /** The same for one that makes a further change before that move. */
    boolean isRefusedWithMoreBefore(int place, Muster muster) {
        IntStream.range(0, place).forEach(index -> makeAndCheck(muster, index));
        return diverges(() -> muster.counter(name + "/extra").incrementAndGet())
                && driver.counter(name + "/extra").get() == 0;
    }

    private static boolean diverges(Runnable run) {
        try {
            run.run();
            return false;
        } catch (MusterException e) {
            return e.status() == Status.DIVERGED;
        }
    }

    private void makeAndCheck(Muster muster, int index) {
        Object result = make(muster, moves.get(index), name + "/" + index);
        assertThat(result)
                .as("move %d of %s, in %s", index, name, moves)
                .isEqualTo(results.computeIfAbsent(index, _ -> result));
    }

    private Object make(Muster muster, Move move, String object) {
        return switch (move) {
            case ADD -> muster.counter(object).incrementAndGet();
            case READ -> muster.counter(tick()).get();
            case CHAIN -> chain(muster, object, tick());
            case BROKEN_CHAIN -> brokenChain(muster, object);
            case BARRIER -> meet(muster, object);
            case WAIT_LIMIT -> {
                boolean opened = muster.latch(object).await(Duration.ofMillis(2));
                driver.latch(object).init(0);
                yield opened;
            }
            case TAKE -> muster.queue(name).take();
            case TASKS -> {
                driver.map(name + "/runs").merge("count", 1);
                Tasks tasks = muster.tasks(object + "/set", 1)
                        .withLease(Duration.ofMillis(100))
                        .withMaxAttempts(1000);
                yield tasks.runThenGet(
                        name + "/runs", "count", task -> task.counter(object).add(1));
            }
            case STEP -> muster.step(object).counter(object).incrementAndGet();
            case STEP_THAT_WAITS -> meet(muster.step(object), object);
            case UNRECORDED_READ -> {
                long before = driver.counter(name + "/clock").incrementAndGet();
                yield muster.unrecorded().counter(name + "/clock").get() >= before;
            }
        };
    }

    /** Changes a counter, and returns its name. */
    private String tick() {
        driver.counter(name + "/clock").incrementAndGet();
        return name + "/clock";
    }

    private static List<Long> chain(Muster muster, String object, String clock) {
        List<CompletableFuture<Long>> links = new ArrayList<>();
        muster.chain(next -> {
            links.add(next.counter(object).incrementAndGetAsync());
            next.sideBySide(() -> {
                links.add(next.counter(object + "/left").incrementAndGetAsync());
                links.add(next.counter(clock).getAsync());
                links.add(next.counter(object + "/right").incrementAndGetAsync());
            });
            links.add(next.barrier(object + "/alone", 1).awaitAsync());
            return links.getLast();
        });
        return links.stream().map(CompletableFuture::join).toList();
    }

    private static int brokenChain(Muster muster, String object) {
        try {
            muster.chain(next -> {
                var _ = next.counter(object).incrementAndGetAsync();
                var _ = next.counter(object).addAndGetAsync(Long.MAX_VALUE);
                return next.counter(object).incrementAndGetAsync();
            });
            throw new AssertionError("the chain did not break");
        } catch (ChainBrokenException broken) {
            assertThat(broken.status()).isEqualTo(Status.OVERFLOW);
            return broken.callsDone();
        }
    }

    /** The other party comes late, so that a run is often killed, or joined by its twin, while it is parked. */
    private long meet(Muster muster, String barrier) {
        CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS).execute(() -> {
            var _ = driver.barrier(barrier, 2).arriveAsync("driver", 0);
        });
        return muster.barrier(barrier, 2).await();
    }

    void assertEachChangeCountedOnce() {
        assertThat(results).hasSameSizeAs(moves);
        assertThat(driver.queue(name).size()).isEqualTo(SPARE_ITEMS);
        for (int index = 0; index < moves.size(); index++) {
            String object = name + "/" + index;
            switch (moves.get(index)) {
                case ADD, TASKS, STEP, BROKEN_CHAIN -> assertCountedOnce(object);
                case CHAIN ->
                    List.of(object, object + "/left", object + "/right").forEach(this::assertCountedOnce);
                case BARRIER, STEP_THAT_WAITS ->
                    assertThat(driver.barrier(object, 2).status())
                            .as(object)
                            .containsEntry("round", 1L)
                            .containsEntry("waiting", 0L);
                default -> {}
            }
        }
    }

    private void assertCountedOnce(String counter) {
        assertThat(driver.counter(counter).get()).as(counter).isEqualTo(1);
    }
}
