package io.muster.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator has no real threads, so it cannot see a wake-up that is lost between them. */
class EventThreadTest {
    private static final int LAPS = 3000;

    /**
     * As a relay and the node thread do, a task only notes its work and the next turn passes it on. With one token no
     * other event can hide a lost wake-up, and with many the threads become busy enough to nap.
     */
    @ParameterizedTest
    @ValueSource(ints = {1, 64})
    void tokensGoRoundThreadsThatSleepNapAndPoll(int tokens) {
        Transport transport = Transport.best();
        List<EventThread> threads = IntStream.range(0, 3)
                .mapToObj(i -> new EventThread("hop-" + i, transport))
                .toList();
        threads.get(1).paceWhenBusy();
        threads.get(2).pollWhile(() -> true);
        List<List<Integer>> arrived = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        List<Integer> seen = new ArrayList<>();
        CompletableFuture<List<Integer>> done = new CompletableFuture<>();
        for (int i = 0; i < threads.size(); i++) {
            int here = i;
            int next = (i + 1) % threads.size();
            threads.get(here).afterEachBatch(() -> {
                for (int token : arrived.get(here)) {
                    int passed = next == 0 ? token + tokens : token;
                    if (next == 0 && seen.add(token) && seen.size() == LAPS) {
                        done.complete(seen);
                    } else if (passed < LAPS) {
                        threads.get(next).execute(() -> arrived.get(next).add(passed));
                    }
                }
                arrived.get(here).clear();
                return false;
            });
        }
        threads.forEach(EventThread::start);
        try {
            threads.getFirst().execute(() -> IntStream.range(0, tokens).forEach(arrived.getFirst()::add));
            assertThat(done)
                    .succeedsWithin(Duration.ofMinutes(2))
                    .isEqualTo(IntStream.range(0, LAPS).boxed().toList());
        } finally {
            threads.forEach(EventThread::stop);
        }
    }
}
