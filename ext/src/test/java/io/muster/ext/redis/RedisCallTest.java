package io.muster.ext.redis;

import static io.muster.state.Caller.generated;
import static io.muster.state.Caller.reader;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.muster.ext.Extensions;
import io.muster.objects.BuiltInTypes;
import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.state.Caller;
import io.muster.state.GroupStates;
import io.muster.state.Replica;
import io.muster.state.api.GroupState;
import io.muster.state.core.Room;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RedisCallTest {
    private final Replica group =
            new Replica(new GroupStates(BuiltInTypes.all(), Replica.FORGET_MILLIS, Extensions.forReplay()));
    private long sequence;

    @Test
    void aSecondCopyGetsTheFirstOnesReplies() {
        CallView call = script(generated(1, 1), false, "SET k 5", "INCR k", "GET k");

        assertThat(replies(group.call(call))).isEqualTo("+OK :6 $1 6");
        assertThat(replies(group.restored().call(call))).isEqualTo("+OK :6 $1 6");
        assertThat(group.counter("k")).isEqualTo(6L);
    }

    @Test
    void commandsThatWereCutShortForWantOfRoomAreRefusedForThat() {
        CallView whole = script(generated(1, 1), false, "SET k " + "x".repeat(10_000));
        group.full = true;

        assertThat(group.call(new CallView().wrap(whole.bytes(), 0, 5000))).isEqualTo(Status.FULL);
    }

    @Test
    void theWorkOfAScriptIsForeseenFromEachHashThatItLists() {
        run("HSET {k}h a 1 b 2");
        long once = workOf("HGETALL {k}h");

        assertThat(once).isPositive();
        assertThat(workOf("SET k HVALS", "hkeys {k}h", "HVALS {k}absent", "HVALS {k}h"))
                .isEqualTo(2 * once);
        assertThat(workOf("HGET {k}h a", "HLEN {k}h")).isZero();
    }

    private long workOf(String... commands) {
        return group.state.view().workOfWholeReads(script(generated(1, 1), true, commands));
    }

    @Test
    void aPeekShowsEveryChangeThoughTheValueIsTheSameAgain() {
        Object absent = versionOfK(group);
        run("SET k 5", "DEL k");
        assertThat(versionOfK(group)).isNotEqualTo(absent);

        run("SET k 5");
        Object five = versionOfK(group);
        run("GET k", "SET {k}other 1");
        assertThat(versionOfK(group)).isEqualTo(five);
        assertThat(versionOfK(group.restored())).isNotEqualTo(five);
        run("INCR k", "DECR k");
        assertThat(versionOfK(group)).isNotEqualTo(five);
    }

    private static Object versionOfK(Replica replica) {
        return ((List<?>) replica.call(script(reader(), Peek.METHOD, false, "GET k"))).getFirst();
    }

    @Test
    void anOpenSnapshotDoesNotSeeAKeyChangeItsType() {
        run("HSET k a 1");
        long before = group.digest();
        GroupState.Snapshot snapshot = group.state.freeze();

        assertThat(run("HDEL k a", "INCR k", "SET k text", "TYPE k")).isEqualTo(":1 :1 +OK +string");

        assertThat(new Replica(Replica.restore(Replica.drain(snapshot))).digest())
                .isEqualTo(before);
    }

    @Test
    void aFullNodeReadsCountsAndDeletesButLosesNothingToARefusedSet() {
        run("SET k 5");
        group.full = true;

        assertThat(group.call(script(generated(2, 1), true, "DEL k", "SET k x")))
                .isEqualTo(Status.FULL);
        assertThat(run("SET k x", "INCRBYFLOAT k 0.5", "INCR k", "DEL k", "INCR k"))
                .matches("-OOM[^-]*-OOM[^-]* :6 :1 -OOM[^-]*");
    }

    @Test
    void aCallCannotReachAnotherSlotOrWriteWithoutTheLog() {
        assertThat(run("SET other 1")).startsWith("-CROSSSLOT");
        assertThat(group.call(script(reader(), false, "INCR k"))).isEqualTo(Status.BAD_ARGUMENT);
        assertThat(group.call(generated(2, 1).call(RedisScript.TYPE, "k", RedisScript.METHOD, "junk")))
                .isEqualTo(Status.BAD_ARGUMENT);
        assertThat(group.state.view().objectCount()).isZero();
    }

    @Test
    void aPipelineStopsAtLongRepliesAndATransactionLeavesOutThoseThatDoNotFit() {
        run("SET k " + "x".repeat(9 << 20));

        assertThat(((List<?>) group.call(script(reader(), false, "GET k", "GET k"))).getFirst())
                .isEqualTo(1L);
        assertThat(replies(group.call(script(reader(), false, "MGET k k")))).startsWith("-ERR the reply is over");
        assertThat(replies(group.call(script(generated(2, 1), true, "GET k", "GET k", "STRLEN k", "DEL k"))))
                .matches("\\$9437184 x+ (-NOREPLY the transaction ran[^-:]*){2} :1");
        assertThat(group.state.view().objectCount()).isZero();
    }

    @Test
    void aStoredListIsNotDecodedToBeRefusedSkippedOrReplaced() {
        List<?> list = Collections.nCopies(200_000, Map.of("a", 1));
        group.send(generated(2, 1).call("value", "{k}v", "set", list));
        group.send(generated(2, 2).call("map", "k", "set", "list", list));
        group.send(generated(2, 3).call("map", "k", "set", "vector", new long[] {1, 2}));
        group.send(generated(2, 4).call("map", "k", "set", "word", "w"));
        ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = thread.getCurrentThreadAllocatedBytes();

        assertThat(run("GET {k}v", "STRLEN {k}v", "HGET k list", "HGETALL k", "HVALS k"))
                .matches("(-WRONGTYPE[^-]*){5}");
        assertThat(run("TYPE {k}v", "HEXISTS k list", "HKEYS k")).isEqualTo("+string :1 *3 $4 list $6 vector $4 word");
        assertThat(run("HSET k list 1", "HDEL k vector", "HGETALL k")).isEqualTo(":0 :1 *4 $4 list $1 1 $4 word $1 w");
        // Decoding the list once takes about 40 MB.
        assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(30_000_000);
    }

    @Test
    void aLongStringIsNotCopiedToBeMeasuredOrRefusedAsANumber() {
        group.send(generated(2, 1).call("value", "{k}v", "set", "1".repeat(1_000_000)));
        group.send(generated(2, 2).call("map", "k", "set", "f", "1".repeat(1_000_000)));
        ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = thread.getCurrentThreadAllocatedBytes();

        for (int i = 0; i < 100; i++) {
            assertThat(run("STRLEN {k}v", "INCR {k}v", "INCRBYFLOAT {k}v 1", "HINCRBY k f 1", "HINCRBYFLOAT k f 1"))
                    .matches(":1000000 (-ERR[^-]* is not an?[^-]*){4}");
        }
        // Any one of them would take 100 MB.
        assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(50_000_000);
    }

    @Test
    void aTransactionSoonStopsMakingRepliesThatAreTooLongToGive() {
        group.send(generated(2, 1).call("value", "k", "set", "x".repeat(9_000_000)));
        String[] commands = new String[10];
        Arrays.fill(commands, "MGET k k");
        commands[9] = "INCR {k}n";

        assertThat(replies(group.call(script(generated(1, 1), true, commands))))
                .matches("(-ERR the reply is over[^-]*){2}(-NOREPLY[^-]*){7}:1");
    }

    @Test
    void aValueThatIsTooLongToReturnIsLeftAsItWas() {
        group.send(generated(2, 1).call("value", "k", "set", new byte[17 << 20]));

        assertThat(run("GETDEL k", "GETSET k x", "SET k x GET", "STRLEN k"))
                .matches("(-ERR the reply is over the limit of 16 MiB ){3}:" + (17 << 20));
        assertThat(run("SET k x XX", "GETDEL k")).isEqualTo("+OK $1 x");
    }

    @Test
    void aTransactionDestroysNoValueWhoseReplyItMustLeaveOut() {
        run("SET k " + "x".repeat(9 << 20), "SET {k}2 " + "y".repeat(9 << 20));

        assertThat(replies(group.call(script(generated(2, 1), true, "GETDEL k", "GETDEL {k}2", "EXISTS k {k}2"))))
                .endsWith("x -ERR the reply is over the limit of 16 MiB :1");
    }

    @Test
    void anEntryOfVersion3StillDestroysSuchAValue() {
        group.send(generated(2, 1).call("value", "k", "set", new byte[17 << 20]));
        group.state.follow(LogRules.VERSION_3);

        assertThat(run("GETDEL k", "EXISTS k")).matches("-ERR the reply is over.* :0");
    }

    @Test
    void aFullNodeRunsATransactionThatAddsNothing() {
        run("SET k 5", "HSET {k}h a 1 b 2", "SET {k}v text");
        group.full = true;
        group.state.allow(new Room(1L << 40, -1, 1 << 20, false));

        assertThat(replies(group.call(script(generated(2, 1), true, "INCR k", "HDEL {k}h a", "DEL k", "INCR k"))))
                .isEqualTo(":6 :1 :1 :1");
        group.state.allow(new Room(0, -25 << 20, -17 << 20, false));
        assertThat(replies(group.call(script(generated(2, 2), true, "GET k", "DEL k {k}h", "GETDEL {k}v"))))
                .isEqualTo("$1 1 :2 $4 text");
    }

    @Test
    void fieldsAreListedHoweverLongTheirValues() {
        run("HSET k a " + "x".repeat(9 << 20), "HSET k b " + "x".repeat(9 << 20));

        assertThat(run("HKEYS k")).isEqualTo("*2 $1 a $1 b");
        assertThat(replies(group.call(script(reader(), false, "HKEYS k", "HKEYS {k}none"))))
                .isEqualTo("*2 $1 a $1 b *0");
    }

    @Test
    void aPipelineLeavesALongReadToACallThatIsNotRecorded() {
        run("SET {k}model " + "x".repeat(100_000));

        assertThat(run("INCR k", "GET {k}model", "INCR k")).isEqualTo(":1");
        assertThat(run("GET {k}model", "INCR k")).isEmpty();
        assertThat(group.counter("k")).isEqualTo(1L);
    }

    @Test
    void aTransactionNeedsRoomForShowingWhatItHasJustWritten() {
        String[] commands = Collections.nCopies(100, "GET k").toArray(String[]::new);
        commands[0] = "SET k " + "x".repeat(100_000);
        group.state.allow(new Room(1L << 40, 5 << 20, 5 << 20, false));

        assertThat(group.call(script(generated(2, 1), true, commands))).isEqualTo(Status.FULL);
        assertThat(group.state.view().objectCount()).isZero();
    }

    @Test
    void aWaiterGetsOnlyWhatATransactionOrCommandLeaves() {
        long waiter = group.send(generated(2, 1).call("value", "k", "await"));
        long other = group.send(generated(2, 2).call("value", "{k}2", "await"));
        long third = group.send(generated(2, 3).call("value", "{k}3", "await"));

        group.call(script(generated(3, 1), true, "SETNX k default", "SET k final"));
        assertThat(run("MSET {k}2 first {k}2 second", "SET {k}3 first", "SET {k}3 second"))
                .isEqualTo("+OK +OK +OK");

        assertThat(Stream.of(waiter, other, third).map(group::answer)).containsExactly("final", "second", "first");
        assertThat(group.state.view().waiterCount()).isZero();
    }

    @Test
    void aDoubleStaysOneWhateverIsAddedToIt() {
        group.send(generated(2, 1).call("map", "k", "merge", "sum", 0.13436424411240122));
        run("HINCRBYFLOAT k sum 1.5", "HINCRBYFLOAT k tiny 1e-30", "HINCRBYFLOAT k long 0.12345678901234567891");

        assertThat(group.call(reader().call("map", "k", "all")))
                .isEqualTo(Map.of("sum", 1.634364244112401, "tiny", 1e-30, "long", 0.12345678901234568));
        assertThat(run("INCRBYFLOAT {k}v 0.1", "INCRBYFLOAT {k}v 0.2")).isEqualTo("$3 0.1 $3 0.3");
    }

    @Test
    void noIntegerIsAddedToADoubleWhoseDigitsAreRounded() {
        group.send(generated(2, 1).call("map", "k", "merge-all", Map.of("large", -0x1p62, "exact", 0x1p53)));
        group.send(generated(2, 2).call("value", "{k}v", "set", 0x1p62));

        assertThat(run("INCR {k}v", "DECRBY {k}v 2", "HINCRBY k large 1", "HINCRBY k exact 1"))
                .matches("(-ERR[^-]* above 2\\^53[^-]*){3}:9007199254740993");
        assertThat(group.call(reader().call("value", "{k}v", "get"))).isEqualTo(0x1p62);
    }

    private String run(String... commands) {
        return replies(group.call(script(generated(1, ++sequence), false, commands)));
    }

    private static String replies(Object result) {
        return new String((byte[]) ((List<?>) result).getLast(), UTF_8)
                .replace("\r\n", " ")
                .strip();
    }

    static RedisScript.Step stepOf(String line) {
        byte[][] words =
                Arrays.stream(line.split(" ")).map(word -> word.getBytes(UTF_8)).toArray(byte[][]::new);
        return new RedisScript.Step(RedisCommand.named(Scalars.keyword(words[0])), words);
    }

    static CallView script(Caller caller, boolean whole, String... commands) {
        return script(caller, RedisScript.METHOD, whole, commands);
    }

    private static CallView script(Caller caller, String method, boolean whole, String... commands) {
        List<RedisScript.Step> steps =
                Arrays.stream(commands).map(RedisCallTest::stepOf).toList();
        ByteWriter out =
                new ByteWriter().raw(caller.call(RedisScript.TYPE, "k", method).bytes());
        new RedisScript(2, whole, steps).write(out);
        return new CallView().wrap(out.toArray(), 0, out.size());
    }
}
