package io.muster.ext.deployed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.ext.Extensions;
import io.muster.ext.redis.RedisCommand;
import io.muster.ext.redis.RedisScript;
import io.muster.ext.redis.Wave;
import io.muster.objects.BuiltInTypes;
import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Values;
import io.muster.state.Caller;
import io.muster.state.GroupStates;
import io.muster.state.Replica;
import io.muster.state.api.GroupState;
import io.muster.state.apply.Staging;
import io.muster.state.apply.StagingStory;
import io.muster.state.apply.StateMachine;
import io.muster.state.compat.evidence.HoldEvidence;
import io.muster.state.core.Slots;
import io.muster.state.snapshot.Reconciliation;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries of 0.3.0 follow holds that its restart decided otherwise, so their numbers are off by some slip. Only a salvage gets this far. */
class OldNumbersTest extends StagingStory {
    private static final Map<String, String> METHODS = Map.of("add", "changes", "take", "waits", "get", "reads");

    private long sequence;
    private int version;

    @BeforeEach
    void deployAndReplayHolds() {
        Program length = (_, state, _, _) -> new Program.Run(Values.result(state.length), state, true, 0);
        replica = new Replica(new GroupStates(BuiltInTypes.all(), Replica.FORGET_MILLIS, new Extensions(_ -> length)));
        replica.state.follow(LogRules.VERSION_3);
        deploy();
        replayHolds();
    }

    private void deploy() {
        replica.call(Caller.logged().call("$range", "0", "deploy", ++version, jar(), Map.of("pot", METHODS)));
    }

    private byte[] jar() {
        return new byte[] {(byte) version};
    }

    @ParameterizedTest
    @ValueSource(longs = {-2, -1, 0, 1, 2})
    void aPieceIsMadeOnceThoughBothStepsComeAgainLate(long slip) {
        long ticket = stageAdd() + slip;
        apply(ticket);
        assertThat(replica.counter(NAME)).isEqualTo(1L);
        stageAdd();
        apply(ticket);
        discard();
        assertThat(replica.counter(NAME)).isEqualTo(1L);
        assertThat(restsOnGuess()).isFalse();
    }

    @Test
    void aLateCopyOfADiscardedPieceIsNotMade() {
        long ticket = stageAdd() - 1;
        discard();
        stageAdd();
        apply(ticket);
        assertThat(replica.counter(NAME)).isEqualTo(0L);
    }

    @Test
    void aSplitPassesTheDoubtOn() {
        long ticket = stageAdd() - 1;
        GroupState lower = replica.state;
        replica = new Replica(lower.splitOff(Slots.COUNT / 2));
        replica.state.follow(LogRules.VERSION_3);
        apply(ticket);
        assertThat(replica.counter(NAME)).isEqualTo(1L);
        assertThat(Reconciliation.restsOnGuess(lower)).isFalse();
    }

    @Test
    void anEntryOfThisReleaseNeedsTheVeryTicket() {
        long ticket = stageAdd() - 1;
        replica.state.follow(LogRules.CURRENT);
        apply(ticket);
        assertThat(replica.counter(NAME)).isEqualTo(0L);
        assertThat(restsOnGuess()).isTrue();
    }

    @Test
    void aReplicaWhoseSnapshotCoversTheHoldsKnowsThatItSkippedAPiece() {
        replica.reload();
        replica.state.follow(LogRules.VERSION_3);
        apply(stageAdd() - 1);
        discard();
        assertThat(restsOnGuess()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {-2, -1, 0, 1, 2})
    void outcomesEndTheirOwnCallsAndNotTheNeighbours(long slip) {
        long first = nextNumber() + slip;
        List<Long> tags = List.of(send("pot", "add"), send("pot", "add"), send("pot", "add"));
        outcome(0, first + 1, first, first + 1);
        outcome(1, first + 2, first + 2);
        assertThat(tags).map(replica::answer).containsExactly(first, first + 1, first + 2);
        assertThat(replica.call(write("pot", "get"))).isEqualTo(2L);
        assertThat(restsOnGuess()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {-2, 2})
    void aCallThatHasWaitedSinceBeforeTheSlipKeepsItsNumber(long slip) {
        long take = nextNumber();
        long tag = send("pot", "take");
        outcome(0, take);
        replayHolds();
        long add = nextNumber() + slip;
        send("pot", "add");
        outcome(1, add, add, take);
        assertThat(replica.answer(tag)).isEqualTo(take);
    }

    @Test
    void outcomesGoOnFromTheRevisionAtWhichARestartRanCallsAgain() {
        long first = addTwice();
        outcome(0, first - 1, first - 2, first - 1);
        long tag = send("pot", "add");
        outcome(1, first, first);
        assertThat(replica.answer(tag)).isEqualTo(first);
        assertThat(restsOnGuess()).isFalse();
    }

    @Test
    void ifThatRunTookInANewCallThenNoLaterOutcomeIsTakenForIt() {
        long first = addTwice();
        send("pot", "add");
        outcome(0, first, first - 2, first - 1, first);
        send("pot", "add");
        outcome(1, first + 1, first + 1);
        assertThat(replica.state.view().waiterCount()).isEqualTo(2);
        assertThat(restsOnGuess()).isTrue();
    }

    private long addTwice() {
        long first = nextNumber();
        for (int revision = 0; revision < 2; revision++) {
            send("pot", "add");
            outcome(revision, first + revision, first + revision);
        }
        return first;
    }

    @Test
    void anOutcomeThatADeleteOvertookEndsNoLaterCall() {
        long deleted = nextNumber();
        send("pot", "add");
        send("pot", "delete");
        long tag = send("pot", "add");
        outcome(0, deleted, deleted);
        outcome(0, deleted + 1, deleted + 1);
        assertThat(replica.answer(tag)).isEqualTo(deleted + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWaitThatReachesItsLimitWhileNewCodeTriesItShowsNoSlip(boolean newCodeEndsIt) {
        long first = nextNumber();
        replica.send(Caller.named("old", ++sequence).limit(100).call("pot", NAME, "take"));
        outcome(0, first);
        deploy();
        replica.pass(200);
        long second = nextNumber();
        long tag = send("pot", "take");

        outcome(1, first, newCodeEndsIt ? new long[] {first} : new long[0]);
        send("pot", "take");
        outcome(newCodeEndsIt ? 1 : 2, second, second);

        assertThat(replica.answer(tag)).isEqualTo(second);
    }

    @Test
    void theCallsOfAnOutcomeThatCameBeforeTheSlipWasKnownEndWithTheNext() {
        long take = nextNumber() - 1;
        List<Long> takes = List.of(send("pot", "take"), send("pot", "take"), send("pot", "take"));
        outcome(0, take + 2);
        long put = send("pot", "take");
        outcome(1, take + 3, take + 3, take);
        apply((Long) stage(write("counter", "get")) - 1);

        long nextPut = nextNumber() - 1;
        send("pot", "take");
        outcome(2, nextPut, nextPut, take + 1);

        assertThat(List.of(put, takes.get(0), takes.get(1)))
                .map(replica::answer)
                .containsExactly(take + 3, take, take + 1);
        assertThat(restsOnGuess()).isTrue();
    }

    @Test
    void anOutcomeThatCouldMeanEitherOfTwoWaitsIsReported() {
        long first = nextNumber() - 2;
        send("pot", "take");
        send("pot", "take");
        outcome(0, first, first);
        assertThat(restsOnGuess()).isTrue();
    }

    @Test
    void aLapseFindsTheOnlyWaiter() {
        long dead = nextNumber() - 2;
        send("queue", "take");
        lapse(dead);
        send("queue", "put", "item");
        assertThat(replica.call(write("queue", "size"))).isEqualTo(1L);
        assertThat(restsOnGuess()).isFalse();
    }

    @Test
    void aLapseThatAnItemOvertookSparesTheNextWaiter() {
        long dead = nextNumber();
        send("queue", "take");
        long tag = send("queue", "take");
        send("queue", "put", "first");
        lapse(dead);
        send("queue", "put", "second");
        assertThat(replica.answer(tag)).isEqualTo("second");
    }

    @Test
    void aLapseOfOneOfTwoWaitersFollowsTheSlipThatATicketHasShown() {
        apply((Long) stage(write("queue", "size")) - 2);
        assertThat(takenBehindALapsedTake()).isEqualTo("item");
    }

    @Test
    void oneThatIsTheFirstToShowItIsReportedAsAGuess() {
        takenBehindALapsedTake();
        assertThat(restsOnGuess()).isTrue();
    }

    private Object takenBehindALapsedTake() {
        long dead = nextNumber() - 2;
        send("queue", "take");
        long tag = send("queue", "take");
        lapse(dead);
        send("queue", "put", "item");
        return replica.answer(tag);
    }

    private void lapse(long... waiters) {
        byte[] name = NAME.getBytes(UTF_8);
        long key = Slots.keyOfName(name, 0, name.length);
        replica.call(Caller.logged().call("$range", SLOT, "$lapse", CallHeader.DEFAULT_NAMESPACE, key, name, waiters));
    }

    private void replayHolds() {
        int slot = Slots.ofName("k");
        byte[][] words = {"GET".getBytes(UTF_8), {'k'}};
        RedisScript script = new RedisScript(2, false, List.of(new RedisScript.Step(RedisCommand.named("GET"), words)));
        for (int i = 0; i < 3; i++) {
            Wave wave = new Wave(sequence + 1, slot);
            replica.state.foreseeHolds(Map.of(GroupState.holdId(wave.id(), slot), HoldEvidence.GRANTED));
            for (ByteWriter step : List.of(wave.hold(slot, new long[] {0}, script), wave.run(slot, 1))) {
                ByteWriter out = new ByteWriter();
                CallHeader.named(
                        out,
                        0,
                        CallHeader.DEFAULT_NAMESPACE,
                        CallHeader.NO_WAIT_LIMIT,
                        new byte[] {'r'},
                        ++sequence,
                        0);
                out.raw(step.toArray());
                replica.call(new CallView().wrap(out.array(), 0, out.size()));
            }
        }
    }

    /** Each call's result is its logged number, and the state's length counts the outcomes. */
    private void outcome(int revision, long triedThrough, long... ended) {
        List<UserOutcome.Ending> endings = Arrays.stream(ended)
                .mapToObj(call -> new UserOutcome.Ending(call, Values.result(call), false))
                .toList();
        long stamp = UserType.of("pot", version, jar(), METHODS).stamp();
        ByteWriter out = new ByteWriter().varint(CallHeader.DEFAULT_NAMESPACE).blob(NAME.getBytes(UTF_8));
        new UserOutcome(revision, stamp, endings, new byte[revision + 1], triedThrough).write(out);
        replica.state.applyOutcomes(new ByteReader(out.toArray()), replica.inbox);
    }

    private long send(String type, String method, Object... arguments) {
        return replica.send(Caller.named("old", ++sequence).call(type, NAME, method, arguments));
    }

    private long stageAdd() {
        return (Long) stage(write("counter", "add", 1));
    }

    private void discard() {
        replica.call(Caller.logged().call("$range", SLOT, Staging.DISCARD, BATCH, 0));
    }

    private long nextNumber() {
        return ((StateMachine) replica.state).namespaces().clocks.nextNumber;
    }

    private boolean restsOnGuess() {
        return Reconciliation.restsOnGuess(replica.state);
    }
}
