package io.muster.ext;

import static io.muster.state.LeaseHolder.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.BuiltInTypes;
import io.muster.protocol.CallView;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.Caller;
import io.muster.state.GroupStates;
import io.muster.state.Pieces;
import io.muster.state.Replica;
import io.muster.state.Twins;
import io.muster.state.core.Slots;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Each type that is saved in several parts comes back whole, whatever happens between any two of them. */
@Isolated
class ReloadedRestoreTest {
    private static final GroupStates STATES =
            new GroupStates(BuiltInTypes.all(), Replica.FORGET_MILLIS, Extensions.forReplay());

    private static final String NAME = Replica.nameIn(true, "o");

    private final Replica source = new Replica(STATES);
    private final Random random = new Random(1);
    private long sequence;

    @Test
    void aMapOfLongVectorsWhoseSumsBeginLate() {
        int length = 40_000;
        for (String key : List.of("a", "b")) {
            change("map", "put", key, random.doubles(length).toArray());
            change("map", "merge", key, new SparseDoubles(length, new int[] {length - 1}, new double[] {1e-30}));
        }
        change("map", "put", "c", randomBytes(1_200_000));
        change("map", "merge", "d", random.longs(length, 0, 1L << 40).toArray());
        change("map", "merge", "e", new float[length]);
        change("map", "merge", "e", new float[length]);
        IntStream.range(0, 10_000).forEach(i -> change("map", "merge", "count-" + i, i));
        assertComesBackWhole(read("map", "get", "a"), read("map", "all"));
    }

    @Test
    void aValue() {
        change("value", "set", randomBytes(1_500_000));
        assertComesBackWhole(read("value", "get"));
    }

    @Test
    void aQueue() {
        IntStream.range(0, 40).forEach(_ -> change("queue", "put", randomBytes(10_000)));
        assertComesBackWhole(read("queue", "size"), read("queue", "peek"));
    }

    @Test
    void aBarrierOfManyNamedParties() {
        for (int round = 0; round < 2; round++) {
            for (int party = 0; party < 30_000 - round; party++) {
                change("barrier", "arrive", 30_000, "w" + (party + round), round);
            }
        }
        assertComesBackWhole(read("barrier", "status"));
    }

    @Test
    void aLatchOfManyNamedParties() {
        change("latch", "init", 30_000);
        IntStream.range(0, 20_000).forEach(party -> change("latch", "count-down", "worker-" + party));
        assertComesBackWhole(read("latch", "count"));
    }

    @Test
    void aSemaphoreOfManyLeases() {
        change("semaphore", "init", 30_000);
        IntStream.range(0, 30_000).forEach(i -> change("semaphore", "acquire", key(i), 1));
        IntStream.range(0, 30_000).forEach(i -> change("semaphore", "renew", key(i), 1000 + i));
        IntStream.range(0, 100).forEach(i -> change("semaphore", "acquire", key(~i), 1));
        assertComesBackWhole(read("semaphore", "available"));
    }

    @Test
    void anAllreduceWithFinishedAndOpenRounds() {
        for (int party = 0; party < 2; party++) {
            change(
                    "allreduce",
                    "contribute",
                    2,
                    party,
                    0,
                    "sum",
                    random.doubles(20_000).toArray());
            change(
                    "allreduce",
                    "contribute",
                    20_000,
                    party,
                    1,
                    "sum",
                    random.doubles(30_000).toArray());
            change(
                    "allreduce",
                    "contribute",
                    3,
                    party,
                    2,
                    "sum",
                    random.longs(20_000).toArray());
            change("allreduce", "allgather", 3, party, 3, randomBytes(100_000));
        }
        assertComesBackWhole(read("allreduce", "status"));
    }

    @Test
    void aLargeSetOfTasks() {
        for (int worker = 1; worker <= 8000; worker++) {
            change("tasks", "grant", 100_000, worker, true, 3, "worker-" + worker, 60_000, 2, true);
        }
        assertComesBackWhole(read("tasks", "status"));
    }

    @Test
    void aDeployedObjectWithWaitingCalls() {
        source.send(range("deploy", 1, new byte[] {1}, Map.of("pot", Map.of("take", "waits"))));
        IntStream.range(0, 5).forEach(_ -> change("pot", "take", randomBytes(200_000)));
        assertComesBackWhole();
    }

    @Test
    void aLargeCheckpoint() {
        change("checkpoint", "save", 1, randomBytes(1_500_000));
        assertComesBackWhole(read("checkpoint", "get"));
    }

    private void assertComesBackWhole(CallView... reads) {
        long peakBytes = 0;
        List<byte[]> pieces = Pieces.of(source.state);
        assertThat(pieces).as("the header and several parts").hasSizeGreaterThan(2);
        Twins target = new Twins(STATES);
        target.call(range("restore-begin", 1, "b"));
        for (int i = 0; i < pieces.size(); i++) {
            assertThat(target.call(range("restore-load", 1, i + 1, pieces.get(i), true)))
                    .isInstanceOf(Map.class);
            peakBytes = Math.max(peakBytes, target.steady.state.view().bytes());
            if (i == pieces.size() / 2) {
                target.append(replica -> replica.state = replica.state.splitOff(Slots.COUNT / 2));
            }
        }
        target.call(range("restore-finish", 1));
        long wholeBytes =
                Math.max(source.state.view().bytes(), target.steady.state.view().bytes());
        assertThat((double) peakBytes / wholeBytes).as("its heap on the way").isLessThan(1.01);

        Replica atOnce = new Replica(STATES);
        atOnce.state = atOnce.state.splitOff(Slots.COUNT / 2);
        atOnce.send(range("restore-begin", 1, "b"));
        atOnce.send(range("restore-load", 1, 1, Pieces.inOneBatch(source.state), true));
        atOnce.send(range("restore-finish", 1));
        assertThat(Arrays.equals(Pieces.inOneBatch(target.steady.state), Pieces.inOneBatch(atOnce.state)))
                .as("it holds what a restore in one batch gives")
                .isTrue();
        for (CallView read : reads) {
            Object expected = source.call(read);
            assertThat(expected).isNotInstanceOf(Status.class);
            assertThat(Arrays.equals(Values.result(target.call(read)), Values.result(expected)))
                    .as("'%s' gives what it gave", read.method())
                    .isTrue();
        }
    }

    private void change(String type, String method, Object... arguments) {
        sequence++;
        CallView call = Caller.generated(1, sequence).floor(sequence).call(type, NAME, method, arguments);
        assertThat(source.call(call) instanceof Status)
                .as(() -> source.message(call))
                .isFalse();
    }

    private static CallView read(String type, String method, Object... arguments) {
        return Caller.reader().call(type, NAME, method, arguments);
    }

    private static CallView range(String method, Object... arguments) {
        return Caller.logged().call("$range", Integer.toString(Slots.COUNT / 2), method, arguments);
    }

    private Object randomBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
