package io.muster.client;

import static io.muster.client.OwnThread.on;
import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Anonymous parties of one client wait, give up, {@code arrive} and start afresh, while calls and replies take any time. */
class GeneratedPartiesTest {
    private static final int PARTIES = 3;

    private final List<OwnThread> threads =
            Stream.generate(OwnThread::new).limit(PARTIES).toList();
    private final List<ExecutorService> pool =
            Stream.generate(Executors::newSingleThreadExecutor).limit(PARTIES).toList();

    enum Threads {
        ONE_EACH,
        ONE_FOR_ALL,
        POOL,
        OWN_BESIDE_POOL
    }

    @AfterEach
    void endThreads() {
        threads.forEach(OwnThread::close);
        pool.forEach(ExecutorService::shutdownNow);
    }

    @ParameterizedTest
    @EnumSource
    void eachPartyCountsOnceInEachRoundAndPassesItOrIsRefused(Threads use) {
        int passesAfterGivingUp = 0;
        for (int seed = 0; seed < 300; seed++) {
            Schedule schedule = new Schedule(use, seed);
            try {
                schedule.run();
            } catch (AssertionError e) {
                throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
            }
            passesAfterGivingUp += schedule.passesAfterGivingUp;
        }
        assertThat(passesAfterGivingUp).isGreaterThan(100);
    }

    private static final class Party {
        @Nullable
        CompletableFuture<Long> call;

        long round;
        boolean hasCome;
        boolean isArriving;
        boolean onlyWatches;
        boolean gaveUp;
    }

    private final class Schedule {
        private final ScriptedCluster cluster = new ScriptedCluster();
        private final Barrier step = threeNodes().build(cluster).barrier("step", PARTIES);
        private final List<Runnable> inTransit = new ArrayList<>();
        private final Map<Object, Received> waiting = new LinkedHashMap<>();
        private final Map<Object, Object> records = new HashMap<>();
        private final Threads use;
        private final Random random;
        private List<Party> parties = newParties();
        private long round;
        private int arrived;
        private boolean wasRefused;
        int passesAfterGivingUp;

        Schedule(Threads use, int seed) {
            this.use = use;
            random = new Random(seed);
        }

        void run() {
            if (use == Threads.ONE_FOR_ALL) { // Until two are there at once, the thread looks like one party.
                IntStream.range(0, PARTIES).forEach(this::act);
            }
            for (int turn = 0; turn < 150; turn++) {
                int action = random.nextInt(100);
                if (action < 40) {
                    act(random.nextInt(PARTIES));
                } else if (action < 50) {
                    giveUp(parties.get(random.nextInt(PARTIES)));
                } else if (action < (wasRefused ? 60 : 51)) {
                    startAfresh();
                } else {
                    carryOne();
                }
            }
            long goal = round + 2;
            for (int turn = 0; turn < 20 && !wasRefused; turn++) {
                IntStream.range(0, PARTIES).forEach(this::act);
                carryAll();
                cluster.run(500);
            }
            assertThat(wasRefused || round >= goal).as("refused, or went on").isTrue();
        }

        private void act(int index) {
            Party party = parties.get(index);
            if (party.call == null) {
                party.isArriving = !party.hasCome && random.nextInt(5) == 0;
                party.hasCome = true;
                party.call = on(threadOf(index), () -> {
                    if (party.onlyWatches) {
                        return step.awaitRoundAsync(party.round);
                    }
                    return party.isArriving ? step.arriveAsync() : step.awaitAsync();
                });
            } else if (party.call.isCompletedExceptionally()) {
                assertThat(party.call.handle((told, failure) -> failure).join())
                        .hasMessageContaining("name the parties");
                wasRefused = true;
                party.call = null;
            } else if (party.call.isDone()) {
                assertThat(party.call.join()).as("the round told").isEqualTo(party.round);
                party.call = null;
                party.hasCome = party.onlyWatches = party.isArriving;
                party.round += party.isArriving ? 0 : 1;
                passesAfterGivingUp += party.gaveUp ? 1 : 0;
                party.gaveUp = false;
            }
        }

        private Executor threadOf(int party) {
            return switch (use) {
                case ONE_EACH -> threads.get(party);
                case ONE_FOR_ALL -> threads.get(0);
                case POOL -> pool.get(random.nextInt(PARTIES));
                case OWN_BESIDE_POOL -> party == 0 ? threads.get(0) : pool.get(random.nextInt(2));
            };
        }

        private void giveUp(Party party) {
            if (party.call != null && !party.isArriving && party.call.cancel(false)) {
                party.call = null;
                party.gaveUp = !party.onlyWatches;
            }
        }

        private void startAfresh() {
            parties.forEach(this::giveUp);
            if (parties.stream().anyMatch(party -> party.isArriving)) {
                carryAll();
            }
            var deleted = step.deleteAsync();
            carryAll();
            assertThat(deleted).isCompleted();
            parties = newParties();
            wasRefused = false;
        }

        private static List<Party> newParties() {
            return Stream.generate(Party::new).limit(PARTIES).toList();
        }

        private void carryAll() {
            boolean carried = true;
            while (carried) {
                carried = carryOne();
            }
        }

        private boolean carryOne() {
            cluster.takeAll().forEach(call -> inTransit.add(() -> apply(call)));
            if (inTransit.isEmpty()) {
                return false;
            }
            inTransit.remove(random.nextInt(inTransit.size())).run();
            return true;
        }

        private void apply(Received call) {
            Object identity = call.call().identity();
            String method = methodOf(call);
            if (method.equals("status")) {
                reply(call, Map.of("round", round));
            } else if (records.containsKey(identity)) {
                reply(call, records.get(identity));
            } else if (method.equals("delete")) {
                assertThat(waiting.values()).noneMatch(wait -> methodOf(wait).equals("await"));
                waiting.values().forEach(wait -> reply(wait, Status.DELETED));
                waiting.clear();
                round = arrived = 0;
                reply(call, true);
            } else if (method.equals("arrive")) {
                arrived++;
                reply(call, round);
            } else {
                boolean counts = method.equals("await");
                arrived += waiting.put(identity, call) == null && counts ? 1 : 0;
                if (arrived < PARTIES && call.call().view().waitLimitMillis() == 0) {
                    arrived -= counts ? 1 : 0;
                    reply(waiting.remove(identity), Status.WAIT_LIMIT);
                }
            }
            openIfFull();
        }

        private void openIfFull() {
            assertThat(parties.stream().filter(party -> party.hasCome && party.round == round))
                    .as("the parties that have come")
                    .hasSizeGreaterThanOrEqualTo(arrived);
            boolean opens = arrived == PARTIES;
            round += opens ? 1 : 0;
            arrived %= PARTIES;
            waiting.values().removeIf(wait -> {
                long awaited = methodOf(wait).equals("await")
                        ? round - (opens ? 1 : 0)
                        : Long.parseLong(wait.call().operation().replaceAll("\\D", ""));
                if (awaited < round) {
                    reply(wait, awaited);
                }
                return awaited < round;
            });
        }

        private static String methodOf(Received call) {
            return call.call().operation().split(" ", -1)[2];
        }

        private void reply(Received call, Object result) {
            records.put(call.call().identity(), result);
            inTransit.add(result instanceof Status status ? () -> call.refuse(status) : () -> call.answer(result));
        }
    }
}
