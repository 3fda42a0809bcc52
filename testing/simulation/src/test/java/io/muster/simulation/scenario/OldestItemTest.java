package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.client.SharedQueue;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A named worker drains a queue. Its first run is struck after each frame that it sends, and must not change what any run gets. */
class OldestItemTest extends Story {
    private static final List<Long> ITEMS = LongStream.rangeClosed(1, 3).boxed().toList();
    private static final Duration LIMIT = Duration.ofMillis(100);

    private final SimulatedClient producer = clientOf(c);
    private int trials;

    enum Use {
        POLL,
        TAKE,
        POLL_MANY,
        TAKE_MANY;

        CompletableFuture<?> from(SharedQueue queue) {
            return switch (this) {
                case POLL -> queue.pollAsync();
                case TAKE -> queue.pollAsync(LIMIT);
                case POLL_MANY -> queue.pollManyAsync(2);
                case TAKE_MANY -> queue.pollManyAsync(2, LIMIT);
            };
        }
    }

    enum Mishap {
        DEATH,
        /** It stands still while a twin does all the work, and then goes on. */
        STALL,
        /** Its twin starts at that moment. */
        RACE
    }

    static Stream<Arguments> workers() {
        return Stream.of(Use.values()).flatMap(use -> Stream.of(false, true).map(keyed -> Arguments.of(use, keyed)));
    }

    @ParameterizedTest
    @MethodSource("workers")
    void everyRunGetsWhatAnUndisturbedOneDoes(Use use, boolean isKeyed) {
        List<?> undisturbed = use == Use.POLL || use == Use.TAKE ? ITEMS : List.of(List.of(1L, 2L), List.of(3L));
        for (Mishap mishap : Mishap.values()) {
            int frames = 1;
            while (play(use, isKeyed, mishap, frames, undisturbed)) {
                frames++;
            }
            assertThat(frames).isGreaterThan(6);
        }
    }

    /** False if the first run ended before the mishap. */
    private boolean play(Use use, boolean isKeyed, Mishap mishap, int frames, List<?> undisturbed) {
        String name = TAG + "jobs-" + ++trials;
        String story = mishap + " after frame " + frames;
        valueOf(producer.muster().queue(name).putAllAsync(ITEMS));
        SimulatedClient first = clientNamed(name, a);
        SimulatedClient second = clientNamed(name, b);
        Function<SimulatedClient, CompletableFuture<List<Object>>> work =
                run -> drain(run.muster(), name, use, isKeyed, new ArrayList<>());
        CompletableFuture<Void> struck = new CompletableFuture<>();
        int[] framesLeft = {frames};
        first.afterSending(_ -> {
            if (--framesLeft[0] == 0) {
                if (mishap != Mishap.RACE) {
                    first.openSockets().forEach(socket -> socket.stallReplies(2 * SECOND));
                }
                world.after(mishap == Mishap.RACE ? 0 : SECOND / 10, () -> struck.complete(null));
            }
        });
        var firstGot = work.apply(first);
        within(60 * SECOND, () -> struck.isDone() || firstGot.isDone());
        boolean wasStruck = framesLeft[0] <= 0;
        if (mishap == Mishap.DEATH) {
            first.kill();
        }

        assertThat(valueOf(work.apply(second))).as(story).isEqualTo(undisturbed);
        if (mishap != Mishap.DEATH) {
            assertThat(valueOf(firstGot)).as(story).isEqualTo(undisturbed);
            first.muster().close();
        }
        assertThat(valueOf(producer.muster().queue(name).sizeAsync())).as(story).isZero();
        second.muster().close();
        return wasStruck;
    }

    private static CompletableFuture<List<Object>> drain(
            Muster run, String queue, Use use, boolean isKeyed, List<Object> got) {
        Muster view = isKeyed ? run.step("job-" + got.size()) : run;
        return use.from(view.queue(queue)).thenCompose(taken -> {
            if (taken == null || taken.equals(List.of())) {
                return CompletableFuture.completedFuture(got);
            }
            got.add(taken);
            return drain(run, queue, use, isKeyed, got);
        });
    }
}
