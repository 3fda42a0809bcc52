package io.muster.state.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.state.Caller;
import io.muster.state.Replica;
import io.muster.state.api.ResultHolder;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A result's bytes go once its owner has finished with them, and a copy of its call is then refused. */
class FreedResultsTest {
    private static final byte[] ADA = "ada".getBytes(UTF_8);
    private static final int LARGE = 100_000;

    private final Replica group = new Replica();

    @Test
    void aCheckpointsFloorFreesOnlyTheChosenNumbersBelowIt() {
        CallView removal = removeLargeValue(Caller.named("ada", 1));
        CallView later = Caller.named("ada", 2).add("c");
        group.send(later);
        storeCheckpoint(2);
        assertThat(holders()).singleElement().matches(ResultHolder::choosesNumbers);
        assertThat(group.call(Caller.reader().call("$range", "0", Floors.ASK_METHOD, 0, ADA, true)))
                .isEqualTo(2L);

        raiseFloor(2);

        assertFreed(removal, Status.SUPERSEDED);
        assertThat(group.call(later)).isEqualTo(1L);
        assertThat(holders()).isEmpty();
    }

    @Test
    void clientsThatHoldLittleEachAreSweptOnceTheyHoldMuchTogether() {
        for (int i = 1; i <= 50; i++) {
            group.send(Caller.generated(99, i).call("map", "m", "set", "k", new byte[2000 + i]));
            group.send(Caller.named("worker-" + i, 1).call("map", "m", "remove", "k"));
        }
        assertThat(holders()).hasSize(50);
    }

    /** A node makes a call for each that it is given, all at once. */
    @Test
    void aCrowdOfSuchClientsIsSweptAFewAtATime() {
        for (int i = 1; i <= 1000; i++) {
            group.send(Caller.generated(99, i).call("map", "m", "set", "k", new byte[2000 + i]));
            group.send(Caller.named("worker-" + i, 1).call("map", "m", "remove", "k"));
        }
        List<List<ResultHolder>> searches =
                Stream.generate(this::holders).limit(8).toList();

        assertThat(searches).allSatisfy(found -> assertThat(found.size()).isLessThanOrEqualTo(128));
        assertThat(searches.stream().flatMap(List::stream).map(holder -> new String(holder.name(), UTF_8)))
                .hasSize(1000)
                .doesNotHaveDuplicates();
    }

    @Test
    void aFloorInALogOfVersion5LeavesThem() {
        group.under(LogRules.VERSION_5);
        CallView removal = removeLargeValue(Caller.named("ada", 1));
        raiseFloor(2);
        assertThat((byte[]) group.call(removal)).hasSize(LARGE);
    }

    @Test
    void aNamesClaimsAreSweptOnceForEachCheckpoint() {
        group.send(Caller.logged().call("$range", "0", Turns.CHOOSE_NUMBERS, ADA));
        assertThat(holders()).isEmpty();
        storeCheckpoint(1000);
        assertThat(holders()).singleElement().matches(ResultHolder::choosesNumbers);
        raiseFloor(1000);
        assertThat(holders()).isEmpty();
    }

    @Test
    void aRoomyNodeSweepsOnlyNamespacesThatHaveQuotas() {
        removeLargeValue(Caller.numbered("ada", 1, 1).in(1));
        removeLargeValue(Caller.numbered("ada", 1, 1).in(2));
        assertThat(group.state.view().nextHolders(false, generation -> generation == 2))
                .extracting(ResultHolder::generation)
                .containsExactly(2L);
    }

    @Test
    void aReceiptFreesTheResultsThatItNamesAboveTheFloor() {
        CallView wait = Caller.generated(1, 1).await("stop", 2);
        group.send(wait);
        CallView removal = removeLargeValue(Caller.generated(1, 2));
        group.send(Caller.generated(1, 3).call("map", "m", "$receipt", 1, 4, "no number"));
        assertThat((byte[]) group.call(removal)).hasSize(LARGE);

        group.send(Caller.generated(1, 4).call("map", "m", "$receipt", 2, 2));

        assertFreed(removal, Status.EXPIRED);
        assertCountsOnce(wait);
    }

    @Test
    void aWaiterThatHasFallenSilentKeepsOnlyItsWait() {
        CallView wait = Caller.generated(1, 1).await("stop", 2);
        group.send(wait);
        group.pass(10_000);
        CallView removal = removeLargeValue(Caller.generated(1, 2).stamp(group.state.clusterTime()));
        group.pass(Replica.FORGET_MILLIS - 5000);
        assertThat(group.state.view().bytes()).isGreaterThan(LARGE);

        group.pass(10_000);

        assertFreed(removal, Status.EXPIRED);
        assertCountsOnce(wait);
    }

    @Test
    void inALogOfVersion5AWaiterKeepsEverything() {
        group.under(LogRules.VERSION_5).send(Caller.generated(1, 1).await("stop", 2));
        CallView removal = removeLargeValue(Caller.generated(1, 2));
        group.send(Caller.generated(1, 3).call("map", "m", "$receipt", 2));
        group.pass(2 * Replica.FORGET_MILLIS);
        assertThat((byte[]) group.call(removal)).hasSize(LARGE);
    }

    private void assertCountsOnce(CallView wait) {
        long copy = group.send(wait);
        assertThat(group.call(
                        Caller.generated(2, 1).stamp(group.state.clusterTime()).await("stop", 2)))
                .isEqualTo(0L);
        assertThat(group.answer(copy)).isEqualTo(0L);
    }

    private CallView removeLargeValue(Caller remover) {
        Caller writer =
                Caller.generated(99, remover.sequence()).in(remover.namespace()).stamp(remover.stamp() / 2);
        group.send(writer.call("map", "m", "set", "k", new byte[LARGE]));
        CallView removal = remover.call("map", "m", "remove", "k");
        assertThat((byte[]) group.call(removal)).hasSize(LARGE);
        return removal;
    }

    private void assertFreed(CallView call, Status refusal) {
        assertThat(group.state.view().bytes()).isLessThan(LARGE / 10);
        assertThat(group.restored().digest()).isEqualTo(group.digest());
        assertThat(group.restored().call(call)).isEqualTo(refusal);
        assertThat(group.call(call)).isEqualTo(refusal);
    }

    private void storeCheckpoint(long number) {
        group.send(Caller.generated(98, number)
                .call("checkpoint", "$checkpoint/ada", "store", number, 1, new byte[0], ""));
    }

    private void raiseFloor(long floor) {
        group.send(Caller.logged().call("$range", "0", Floors.RAISE_METHOD, 0, ADA, floor));
    }

    private List<ResultHolder> holders() {
        return group.state.view().nextHolders(true, _ -> false);
    }
}
