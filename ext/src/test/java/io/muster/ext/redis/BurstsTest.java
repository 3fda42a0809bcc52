package io.muster.ext.redis;

import static io.muster.state.Caller.generated;
import static io.muster.state.Caller.named;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.ext.Extensions;
import io.muster.objects.BuiltInTypes;
import io.muster.objects.core.DeclaredType;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.Caller;
import io.muster.state.GroupStates;
import io.muster.state.LeaseHolder;
import io.muster.state.Replica;
import io.muster.state.api.GroupState;
import io.muster.state.core.Room;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends every method and Redis command in bursts, in shapes that are short to send and large to hold. A burst is one log
 * entry, so only the state's own checks stand between it and the heap.
 */
@Tag("slow")
class BurstsTest {
    private static final GroupStates STATES =
            new GroupStates(BuiltInTypes.all(), Replica.FORGET_MILLIS, Extensions.forReplay());
    private static final int BURST = 12;
    private static final int LARGE = 70_000;
    private static final long PLENTY = 1L << 40;

    /** A client's entry, a record, an empty object and their tables. */
    private static final int SLACK_PER_CALL = 2000;

    private static final int SMALL_OBJECTS = 600;
    private static final SparseLongs SPARSE = new SparseLongs(LARGE, new int[] {1}, new long[] {Long.MAX_VALUE / 2});

    /** Nodes call these with what a set has told them, so their stories are in the tests of tasks. */
    private static final Set<String> NODES_METHODS = Set.of(
            "grant",
            "grant-next",
            "hold",
            "watch",
            "decide",
            "applied",
            "settle",
            "renew",
            "release",
            "fail",
            "join",
            "commit",
            "finish");

    private static final List<List<Object>> SHAPES = List.of(
            List.of(),
            List.of(0),
            List.of(1),
            List.of(2),
            List.of(1, 1),
            List.of("large"),
            List.of("large", 1),
            List.of("large", 1, 2),
            List.of(1, 1, 1000),
            List.of(1, 1, 1000, false),
            List.of(new long[] {0}),
            List.of(1, new long[] {0}),
            List.of(1, 1, new long[] {0}),
            List.of(1, 1, 1, 1, 1, 1, 1, new long[] {0}),
            List.of(1, 1, new byte[0], "large"),
            List.of(new byte[LeaseCalls.KEY_BYTES]),
            List.of(new byte[LeaseCalls.KEY_BYTES], 1),
            List.of("sparse", SPARSE),
            List.of("sum", SPARSE, "max"),
            List.of(Map.of("a", SPARSE, "b", SPARSE, "sum", SPARSE)),
            List.of(1_000_000, 999_999),
            List.of(1_000_000, 999_999, 0),
            List.of(1_000_000, 0, 1, 1),
            List.of(1_000_000, 0, 1, 0, 1),
            List.of(1_000_000, 0, 1, "sum", 1),
            List.of(1, 0, 1, "sum", SPARSE),
            List.of(2, 0, 1, "sum", SPARSE),
            List.of(2, 1, 2, 1),
            List.of(2, 1, 0, "sum", SPARSE),
            List.of(2, 0, 1, "why"));

    static Stream<Arguments> methods() {
        return BuiltInTypes.all().stream()
                .map(DeclaredType.class::cast)
                .flatMap(type -> type.methods().keySet().stream()
                        .sorted()
                        .filter(method -> !type.name().equals("tasks") || !NODES_METHODS.contains(method))
                        .map(method -> Arguments.of(type.name(), method)));
    }

    @ParameterizedTest
    @MethodSource("methods")
    void aBurstOfAnyMethodStaysWithinItsRoom(String type, String method) {
        Replica stocked = new Replica(STATES);
        for (int i = 0; i < BURST; i++) {
            stock(stocked, type, "o" + i, i);
            stocked.send(named("w" + i, 1).add("known")); // A new client's entry would be checked, and hide the rest.
        }
        List<byte[]> saved = Replica.drain(stocked.state.freeze());
        boolean takenAny = false;
        for (List<Object> shape : SHAPES) {
            IntFunction<CallView> call = i -> named("w" + i, 2).call(type, "o" + i, method, shape.toArray());
            Replica trial = new Replica(STATES, restore(saved));
            if (trial.call(call.apply(0)) == Status.BAD_ARGUMENT && !method.equals("fail")) {
                continue;
            }
            takenAny = true;
            boolean ungranted = Set.of("remove", "receive", "try-receive", "confirm-take", "confirm-poll")
                            .contains(method)
                    || type.equals("checkpoint");
            checkBurst(saved, call, ungranted, method + shape);
        }
        assertThat(takenAny).as("some shape suits %s %s", type, method).isTrue();
    }

    @ParameterizedTest
    @EnumSource(RedisCommand.class)
    void aBurstOfAnyRedisCommandStaysWithinItsRoom(RedisCommand command) {
        Replica stocked = new Replica(STATES);
        for (int i = 0; i < BURST; i++) {
            stock(stocked, "value", "{k}value" + i, i);
            stock(stocked, "map", "{k}map" + i, i);
            stocked.send(generated(100 + i, 1).call("map", "{k}map" + i, "remove", "sum"));
        }
        List<byte[]> saved = Replica.drain(stocked.state.freeze());
        String pairs = IntStream.range(0, SMALL_OBJECTS)
                .mapToObj(i -> "{k}#-" + i + " 1")
                .collect(Collectors.joining(" "));
        List<String> shapes = Stream.of("{k}value#", "{k}map#", "{k}new#")
                .flatMap(key -> Stream.of("", " 1", " 1 GET", " large", " large large", " large 1", " " + pairs)
                        .map(rest -> key + rest))
                .collect(Collectors.toCollection(ArrayList::new));
        shapes.add(pairs);
        shapes.removeIf(shape ->
                !command.fits(RedisCallTest.stepOf(command + " " + shape).words()));
        assertThat(shapes).isNotEmpty();
        for (String shape : shapes) {
            String line = command + " " + shape;
            for (boolean whole : List.of(false, true)) {
                IntFunction<CallView> call = i -> RedisCallTest.script(
                        generated(1000 + i, 1), whole, line.replace("#", Integer.toString(i)), "DEL {k}none");
                checkBurst(saved, call, command == RedisCommand.GETDEL, line.substring(0, Math.min(line.length(), 40)));
            }
        }
    }

    /** @param ungranted whether it must run on a node that grants nothing, so that one long result may pass the ceiling */
    private static void checkBurst(List<byte[]> saved, IntFunction<CallView> calls, boolean ungranted, String what) {
        List<CallView> burst = IntStream.range(0, BURST).mapToObj(calls).toList();
        Replica unlimited = new Replica(STATES, restore(saved));
        List<Object> wanted = burst.stream().map(unlimited::call).toList();

        Replica group = new Replica(STATES, restore(saved));
        long bytesBefore = group.state.view().bytes();
        long granted = 1000L * BURST;
        group.state.allow(new Room(group.state.view().charges().total() + granted, PLENTY, PLENTY, false));
        // A vector takes a little more once it has been merged into.
        long allowed = granted + bytesBefore / 100 + (ungranted ? 2 * LARGE : 0);
        List<Object> answers = new ArrayList<>();
        for (CallView call : burst) {
            answers.add(group.call(call));
            allowed += answers.getLast() == Status.LATER ? 0 : SLACK_PER_CALL + 2L * call.bytes().length;
        }
        assertThat(group.state.view().bytes() - bytesBefore).as(what).isLessThanOrEqualTo(allowed);
        if (ungranted) {
            assertThat(answers.stream().filter(answer -> answer != Status.LATER && isLong(answer)))
                    .as(what)
                    .hasSizeLessThanOrEqualTo(1);
        }

        group.state.allow(Room.UNLIMITED);
        for (int i = 0; i < BURST; i++) {
            if (answers.get(i) == Status.LATER) {
                answers.set(i, group.call(burst.get(i)));
            }
        }
        assertThat(answers.stream().map(BurstsTest::encoded).toList())
                .as("%s, once what was put off has come again", what)
                .isEqualTo(wanted.stream().map(BurstsTest::encoded).toList());
        assertThat(group.digest()).as(what).isEqualTo(unlimited.digest());
    }

    private static GroupState restore(List<byte[]> saved) {
        GroupState.Restorer restorer = STATES.restorer();
        saved.forEach(restorer::add);
        return restorer.finish();
    }

    private static boolean isLong(Object answer) {
        return encoded(answer).remaining() >= LARGE;
    }

    private static ByteBuffer encoded(Object answer) {
        return ByteBuffer.wrap(Values.result(answer instanceof Status status ? status.name() : answer));
    }

    /** Gives the object as much to show as its type can, and nothing that another has. */
    private static void stock(Replica group, String type, String name, int number) {
        byte[] large = new byte[LARGE];
        Arrays.fill(large, (byte) (128 + number));
        long[] sum = new long[LARGE];
        sum[0] = number;
        List<List<Object>> calls = switch (type) {
            case "value" -> List.of(List.of("set", large));
            case "queue" ->
                List.of(List.of("put", large), List.of("put", large), List.of("receive", LeaseHolder.key(1)));
            case "checkpoint" -> List.of(List.of("save", 0, large));
            case "map" -> List.of(List.of("set", "large", large), List.of("merge", "sum", sum));
            case "latch", "semaphore" -> List.of(List.of("init", 1_000_000));
            case "allreduce" ->
                List.of(
                        List.of("contribute", 2, 0, 0, "sum", sum),
                        List.of("contribute", 2, 1, 0, "sum", SPARSE),
                        List.of("allgather", 2, 0, 2, large));
            default -> List.of();
        };
        long client = name.hashCode() & Integer.MAX_VALUE;
        for (int i = 0; i < calls.size(); i++) {
            List<Object> call = calls.get(i);
            Caller caller = generated(client, i + 1).limit(0);
            group.send(caller.call(
                    type,
                    name,
                    (String) call.getFirst(),
                    call.subList(1, call.size()).toArray()));
        }
    }
}
