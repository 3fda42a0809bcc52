package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.simulation.cluster.ClientSocket;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A client makes random waits, gives them up in every way, deletes their objects and closes, while its calls overtake each
 * other and its connections break. Nothing that it took may be lost, and it may never pass a barrier of two alone.
 */
class GivenUpWaitsTest extends Story {
    private static final int TRIALS = Integer.getInteger("programs", 300);
    private static final long GAVE_UP = -1;
    private static final int PERMITS = 3;

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).networkLatency(2 * MILLISECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyItemAndPermitHasAnOwnerAndNoBarrierOpensShort(boolean deletes) {
        IntStream.range(0, TRIALS).forEach(seed -> new Trial(seed).run(deletes));
    }

    private final class Trial {
        private final int seed;
        private final RandomGenerator random;
        private final SimulatedClient process;
        private final Muster driver;

        /** Those that were put since the last delete. */
        private final Set<Object> owed = new HashSet<>();

        private final List<Object> found = new ArrayList<>();
        private final List<Long> releases = new ArrayList<>();
        private CompletableFuture<?> arrival = CompletableFuture.completedFuture(true);
        private long items;

        Trial(int seed) {
            this.seed = seed;
            random = new SplittableRandom(seed);
            SimulatedClient operator = cluster.connect("operator", null);
            Namespace namespace = valueOf(operator.muster().namespaces().createAsync("trial-" + seed));
            process = cluster.connect("client", namespace);
            driver = cluster.connect("driver", namespace).muster();
        }

        void run(boolean deletes) {
            valueOf(driver.semaphore("slots").initAsync(PERMITS));
            for (int action = 0; action < 40; action++) {
                act(deletes);
                world.runFor(random.nextInt(8) * MILLISECOND);
            }
            process.muster().close();
            world.runFor(5 * SECOND);
            assertThat(process.openSockets())
                    .as("seed %d is still closing", seed)
                    .isEmpty();
            world.runFor(10 * SECOND); // A request that its release overtook has to expire.
            for (Object item; (item = valueOf(driver.queue("jobs").pollAsync())) != null; ) {
                found.add(item);
            }

            assertThat(process.thrownByClose()).as("seed %d", seed).isEmpty();
            assertThat(found).as("items of seed %d", seed).containsAll(owed).doesNotHaveDuplicates();
            assertThat(releases).as("releases of seed %d", seed).isEmpty();
            assertThat(valueOf(driver.semaphore("slots").availablePermitsAsync()))
                    .as("permits of seed %d", seed)
                    .isEqualTo(PERMITS);
            cluster.liveClients().forEach(SimulatedClient::kill);
        }

        private void act(boolean deletes) {
            switch (random.nextInt(deletes ? 10 : 8)) {
                case 0, 1 -> {
                    var unused = impatient(view -> random.nextInt(3) == 0
                                    ? view.queue("jobs").pollAsync()
                                    : view.queue("jobs").takeAsync())
                            .thenAccept(item -> {
                                if (item != null && !item.equals(GAVE_UP)) {
                                    found.add(item);
                                }
                            });
                }
                case 2 -> {
                    owed.add(++items);
                    valueOf(driver.queue("jobs").putAsync(items));
                }
                case 3, 4 -> {
                    var unused = impatient(view -> view.semaphore("slots").acquireAsync(1))
                            .thenCompose(lease -> driver.semaphore("slots").releaseAsync(lease));
                }
                case 5, 6 -> {
                    if (arrival.isDone()) {
                        arrival = impatient(view -> view.barrier("step", 2).awaitAsync())
                                .thenAccept(round -> {
                                    if (round != GAVE_UP) {
                                        releases.add(round);
                                    }
                                });
                    }
                }
                case 7 -> process.openSockets().forEach(ClientSocket::sever);
                case 8 -> {
                    valueOf(process.muster().queue("jobs").deleteAsync());
                    owed.clear();
                }
                default -> valueOf(process.muster().barrier("step", 2).deleteAsync());
            }
        }

        @SuppressWarnings("unchecked")
        private <T> CompletableFuture<T> impatient(Function<Muster, CompletableFuture<T>> wait) {
            Duration patience = Duration.ofMillis(1 + random.nextInt(25));
            int way = random.nextInt(7);
            CompletableFuture<T> future = wait.apply(
                    switch (way) {
                        case 0 -> process.muster().withDeadline(patience);
                        case 1 -> process.muster().withWaitLimit(patience);
                        default -> process.muster();
                    });
            T instead = (T) Long.valueOf(GAVE_UP);
            world.after(patience.toNanos(), () -> {
                switch (way) {
                    case 2 -> future.cancel(true);
                    case 3 -> future.completeExceptionally(new TimeoutException());
                    case 4 -> future.complete(instead);
                    case 5 -> {
                        var unused = future.completeAsync(() -> instead, Runnable::run);
                    }
                    case 6 -> future.obtrudeValue(instead);
                    default -> {}
                }
            });
            return future;
        }
    }
}
