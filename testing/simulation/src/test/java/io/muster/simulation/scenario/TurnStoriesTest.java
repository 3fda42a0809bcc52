package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.state.apply.Turns;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A home's part in takeovers, asked for directly. */
class TurnStoriesTest extends CombiningStory {
    private final Muster asker = clientOnlyOf(c).muster();

    @Override
    Setup setup() {
        return new Setup(3).groups(4, 3);
    }

    /** It asks again after an answer with no turn, as a client does. */
    private CompletableFuture<Object> takeOver(Muster through, String name) {
        return through.callAsync(TurnCalls.TYPE, name, TurnCalls.TAKE_OVER, 1)
                .thenCompose(answer -> answer instanceof long[] given && given[0] != 0
                        ? CompletableFuture.completedFuture(given)
                        : takeOver(through, name));
    }

    @Test
    void onlyOneOfManyRunsIsTheFirst() {
        List<? extends CompletableFuture<?>> turns = Stream.of(a, b, c, a, b, c)
                .map(home -> clientOnlyOf(home).muster().callAsync(TurnCalls.TYPE, "ada", TurnCalls.BEGIN))
                .toList();

        assertThat(turns.stream().map(turn -> (Long) valueOf(turn))).containsExactlyInAnyOrder(1L, 0L, 0L, 0L, 0L, 0L);
    }

    @Test
    void takeoversOutliveAPrimaryAndNeverShareATurn() {
        valueOf(takeOver(asker, "warm-up"));
        List<CompletableFuture<?>> turns = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            turns.add(takeOver(asker, "ada"));
            world.runFor(MILLISECOND / 4);
            if (i == 20) {
                a.crash();
            }
        }

        assertThat(turns.stream().map(turn -> ((long[]) valueOf(turn))[0]))
                .doesNotHaveDuplicates()
                .allMatch(turn -> turn > 1);
    }

    /** A relay lets one run of a name through at a time, so only many names and two relays keep many under way. */
    @Test
    void norDoManyThatAreUnderWayAtOnce() {
        List<Muster> askers = List.of(clientOnlyOf(b).muster(), asker);
        askers.forEach(each -> valueOf(takeOver(each, "warm-up")));
        List<CompletableFuture<?>> turns = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            String name = "{ada}" + i;
            askers.forEach(each -> turns.add(takeOver(each, name)));
            world.runFor(MILLISECOND / 4);
            if (i == 20) {
                assertThat(turns).filteredOn(turn -> !turn.isDone()).hasSizeGreaterThan(askers.size());
                a.crash();
            }
        }

        for (int i = 0; i < turns.size(); i += askers.size()) {
            assertThat(turns.subList(i, i + askers.size()).stream().map(turn -> ((long[]) valueOf(turn))[0]))
                    .doesNotHaveDuplicates()
                    .allMatch(turn -> turn > 1);
        }
    }

    @Test
    void moreNamesThanFitInOneRoundAllGetTheirTurns() {
        List<? extends CompletableFuture<?>> turns = IntStream.range(0, 100)
                .mapToObj(i -> takeOver(asker, "w".repeat(900) + i))
                .toList();

        turns.forEach(turn -> assertThat((long[]) valueOf(turn)).containsExactly(2, 0));
    }

    @Test
    void badRequestsAreRefused() {
        SimulatedClient client = clientOf(c);
        Muster muster = client.muster();

        assertThat(Stream.of(
                                muster.callAsync(TurnCalls.TYPE, "ada", TurnCalls.TAKE_OVER, 0),
                                muster.callAsync(TurnCalls.TYPE, "ada", TurnCalls.BEGIN, 1),
                                muster.callAsync(TurnCalls.TYPE, "ada", "end"),
                                muster.callAsync("$range", "0", Turns.DRAW, new byte[] {'a'}, 1))
                        .map(client::follow)
                        .toList()
                        .stream()
                        .map(answer -> resultOf(answer).status()))
                .containsExactly(Status.BAD_ARGUMENT, Status.BAD_ARGUMENT, Status.NO_SUCH_METHOD, Status.DENIED);
    }
}
