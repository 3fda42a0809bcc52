package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelResult;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChosenNumbersTest extends Story {
    @Override
    Setup setup() {
        return new Setup(3).groups(2, 3).logBytes(256 << 10).node(node -> node.withStateBytes(1 << 20));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNumberOrStepKeyIsRefusedForAnObjectInAnotherGroup(boolean isStep) {
        SimulatedClient client = cluster.connectAs("ada", null);
        Muster view = isStep ? client.muster().step("first") : client.muster().withSequence(1);
        String lower = tagIn(0, Slots.COUNT / 2);

        assertReturns(client.follow(view.counter(lower).incrementAndGetAsync()), 1);
        assertThat(resultOf(client.follow(view.counter(TAG).incrementAndGetAsync())))
                .isEqualTo(ModelResult.error(Status.CONFLICT));
        assertReturns(client.follow(view.counter(lower).incrementAndGetAsync()), 1);
        assertReturns(client.follow(client.muster().unrecorded().counter(TAG).getAsync()), 0);
    }

    @Test
    void aNameHasEitherChosenNumbersOrNumberedCalls() {
        SimulatedClient chooser = cluster.connectAs("ada", null);
        SimulatedClient program = cluster.connectAs("bob", null);
        assertReturns(
                chooser.follow(chooser.muster().withSequence(1).counter(TAG).incrementAndGetAsync()), 1);
        assertReturns(program.follow(program.muster().counter(TAG).incrementAndGetAsync()), 2);

        assertThat(resultOf(chooser.follow(chooser.muster().counter(TAG).incrementAndGetAsync())))
                .isEqualTo(ModelResult.error(Status.CONFLICT));
        assertThat(resultOf(program.follow(
                        program.muster().withSequence(1).counter(TAG).incrementAndGetAsync())))
                .isEqualTo(ModelResult.error(Status.CONFLICT));
    }

    @Test
    void fullNodesServeAStepsDeleteAndRefuseItsKeyForAnObjectInAnotherGroup() {
        SimulatedClient client = cluster.connectAs("ada", null);
        Muster view = client.muster().step("tidy");
        String lower = tagIn(0, Slots.COUNT / 2);
        assertReturns(client.follow(client.muster().counter(lower).incrementAndGetAsync()), 1);
        assertReturns(client.follow(client.muster().counter(TAG).incrementAndGetAsync()), 1);
        fillWith(1, "value", "set", "x".repeat(16 << 10));
        fillWith(20, "counter", "delete");

        assertReturns(client.follow(view.counter(lower).deleteAsync()), true);
        assertThat(resultOf(client.follow(view.counter(TAG).deleteAsync())))
                .isEqualTo(ModelResult.error(Status.CONFLICT));
    }

    @Test
    void aStepWhoseKeyCannotBeCheckedDoesNotRun() {
        SimulatedClient client = cluster.connectAs("ada", null);
        assertReturns(client.follow(client.muster().counter(TAG).incrementAndGetAsync()), 1);
        fillWith(1, "value", "set", "x".repeat(16 << 10));
        fillWith(20, "checkpoint", "delete");

        assertThat(resultOf(client.follow(
                                client.muster().step("tidy").counter(TAG).deleteAsync()))
                        .status())
                .isEqualTo(Status.NO_ROOM);
        SimulatedClient other = cluster.connect("other", null);
        assertReturns(other.follow(other.muster().counter(TAG).deleteAsync()), true);
    }

    @Test
    void nodesThatArePastTheirReserveServeARelease() {
        SimulatedClient holder = cluster.connect("holder", null);
        resultOf(holder.follow(holder.muster().semaphore(TAG).initAsync(1)));
        long lease = resultOf(holder.follow(holder.muster().awaitAsync("semaphore", TAG, "acquire", 1)))
                .number();
        fillWith(1, "value", "set", "x".repeat(16 << 10));
        fillWith(20, "counter", "delete");

        assertReturns(holder.follow(holder.muster().semaphore(TAG).releaseAsync(lease)), true);
    }

    /** Ends when a whole batch of such calls has found no room, even for their records. */
    private void fillWith(int batch, String type, String method, Object... arguments) {
        SimulatedClient filler = cluster.connectAs(type, null);
        List<Status> statuses = List.of(Status.OK);
        for (int first = 0; statuses.contains(Status.OK); first += batch) {
            List<Answer> answers = IntStream.range(first, first + batch)
                    .mapToObj(i ->
                            filler.follow(filler.muster().step("k" + i).callAsync(type, type + i, method, arguments)))
                    .toList();
            statuses = answers.stream().map(answer -> resultOf(answer).status()).toList();
            world.runFor(SECOND);
        }
        assertThat(statuses).containsOnly(Status.NO_ROOM);
    }
}
