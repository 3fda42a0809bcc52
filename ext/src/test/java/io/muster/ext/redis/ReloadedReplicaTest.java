package io.muster.ext.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.ext.Extensions;
import io.muster.ext.deployed.Program;
import io.muster.objects.BuiltInTypes;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.ObjectType;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.NdArray;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.Caller;
import io.muster.state.GroupStates;
import io.muster.state.Replica;
import io.muster.state.Twins;
import io.muster.state.apply.Staging;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A replica's state depends on its log alone: not on its heap, nor on the forms that a snapshot gives its values. */
@Isolated
@Tag("slow")
class ReloadedReplicaTest {
    private static final String NAME = "{k}0";
    private static final int SLOT = Slots.ofName(NAME);
    private static final int[] LENGTHS = {1, 2, 63, 64, 1500, 9000};
    private static final double[] DOUBLES = {0, -0.0, 1, -1, 0.1, 1e-30, 1e30, -1e30, 1e308, Double.NaN};
    private static final List<Object> SCALARS = Arrays.asList(null, 0, 1, 2, 3, 40, "a", "b", true, 0.5);

    private final GroupStates states = new GroupStates(
            BuiltInTypes.all(), Replica.FORGET_MILLIS, new Extensions(_ -> ReloadedReplicaTest::append));
    private final Random random = new Random(Long.getLong("seed", 1));
    private Twins twins = new Twins(states);
    private long sequence;

    static List<ObjectType> types() {
        return BuiltInTypes.all();
    }

    @ParameterizedTest
    @MethodSource("types")
    void everyMethodOf(DeclaredType type) {
        List<String> methods = type.methods().keySet().stream().sorted().toList();
        Set<Boolean> refused = new HashSet<>();
        for (int life = 0; life < 10; life++) {
            twins = new Twins(states);
            for (int step = 0; step < 150; step++) {
                String method = random.nextInt(100) == 0 ? "delete" : pick(methods);
                if (step > 120 || !method.equals("abort")) { // Little can follow that.
                    refused.add(send(type.name(), method, argumentsOf(type.name() + " " + method)) instanceof Status);
                }
            }
        }
        assertThat(refused).contains(true, false);
    }

    @Test
    void mergesIntoEveryFormOfValue() {
        int merged = 0;
        for (int form = 0; form < 9 * LENGTHS.length; form++) {
            twins = new Twins(states);
            for (int step = 0; step < 60; step++) {
                Object value = numbers(form);
                Object answer = switch (random.nextInt(8)) {
                    case 0 -> send("map", "set", key(), value);
                    case 1 -> send("map", "merge", key(), value, pick(List.of("min", "max")));
                    case 2 -> send("map", "merge-all", Map.of("a", value, "b", numbers(form)));
                    case 3 -> send("map", "merge-and-get", key(), value);
                    case 4 -> stageAndApply("map", "merge", key(), value);
                    default -> send("map", "merge", key(), value);
                };
                merged += answer == null ? 1 : 0;
            }
        }
        assertThat(merged).isGreaterThan(1000);
    }

    @Test
    void everyRedisCommandInScriptsAndWaves() {
        Set<Object> held = new HashSet<>();
        Set<RedisCommand> used = EnumSet.noneOf(RedisCommand.class);
        for (int step = 1; step <= 1500; step++) {
            List<RedisScript.Step> steps = IntStream.range(0, 1 + random.nextInt(3))
                    .mapToObj(_ -> redisStep())
                    .toList();
            steps.forEach(each -> used.add(each.command()));
            RedisScript script = new RedisScript(2, random.nextBoolean(), steps);
            switch (random.nextInt(5)) {
                case 0 -> send("map", "merge-all", counts(random.nextInt(300)));
                case 1, 2 -> held.add(runAsWave(new Wave(step, SLOT), script));
                default -> {
                    ByteWriter out =
                            new ByteWriter().text(RedisScript.TYPE).text(NAME).text(RedisScript.METHOD);
                    script.write(out);
                    sendOperation(out);
                }
            }
        }
        assertThat(used).containsExactly(RedisCommand.values());
        assertThat(held).contains(true, false);
    }

    @Test
    void aPipelineIsHeldOrNotAlikeForAMapOfEverySize() {
        Set<Object> held = new HashSet<>();
        RedisScript script = new RedisScript(2, false, List.of(RedisCallTest.stepOf("HGET " + NAME + " 0")));
        for (int keys = 0; keys < 400; keys += 5) {
            twins.call(Caller.generated(9, keys + 1).call("map", NAME, "merge-all", counts(keys)));
            held.add(runAsWave(new Wave(keys, SLOT), script));
        }
        assertThat(held).contains(true, false);
    }

    @Test
    void aDeployedType() {
        twins.call(Caller.logged()
                .call(
                        "$range",
                        "0",
                        "deploy",
                        1,
                        new byte[] {1},
                        Map.of("pot", Map.of("add", "changes", "take", "waits"))));
        int outcomes = 0;
        for (int step = 0; step < 600; step++) {
            send(
                    "pot",
                    random.nextInt(50) == 0 ? "delete" : pick(List.of("add", "take")),
                    new byte[random.nextInt(60_000)]);
            byte[] proposed = twins.steady.state.proposeOutcomes(1, twins.room, () -> {});
            if (proposed != null) {
                twins.append(replica -> replica.state.applyOutcomes(new ByteReader(proposed), replica.inbox));
                outcomes++;
            }
        }
        assertThat(outcomes).isGreaterThan(100);
    }

    /** Stands in for a jar. */
    private static Program.Run append(String type, byte[] state, String method, ByteReader arguments) {
        if (method.equals("take")) {
            return new Program.Run(state.length == 0 ? null : Values.result(state), Program.BLANK, true, 0);
        }
        return new Program.Run(Values.result(null), new byte[state.length + arguments.remaining()], true, 0);
    }

    private Object runAsWave(Wave wave, RedisScript script) {
        int count = script.steps().size();
        sendOperation(wave.open(new long[] {SLOT}));
        Object held = sendOperation(
                wave.hold(SLOT, IntStream.range(0, count).asLongStream().toArray(), script));
        sendOperation(wave.decide(count));
        do {
            twins.room = Room.UNLIMITED;
        } while (sendOperation(wave.run(SLOT, count)) instanceof Status);
        sendOperation(wave.close());
        return held;
    }

    private RedisScript.Step redisStep() {
        RedisCommand command = pick(List.of(RedisCommand.values()));
        while (true) {
            StringBuilder line = new StringBuilder(command.keyword() + " {k}" + random.nextInt(3));
            for (int words = random.nextInt(4); words > 0; words--) {
                line.append(' ')
                        .append(pick(List.of("0", "7", "0.1", "{k}1", "get", "x".repeat(7000 + random.nextInt(2000)))));
            }
            RedisScript.Step step = RedisCallTest.stepOf(line.toString());
            try {
                command.keysOf(step.words());
                return step;
            } catch (RedisError notThisCommandsForm) {
                // Draw again.
            }
        }
    }

    private Object stageAndApply(String type, String method, Object... arguments) {
        String slot = Integer.toString(SLOT);
        long batch = ++sequence;
        ByteWriter out = new ByteWriter()
                .raw(Caller.logged()
                        .call("$range", slot, Staging.STAGE, batch, 0, new byte[] {'t'}, 1)
                        .bytes());
        CallView write = Caller.reader().call(type, NAME, method, arguments);
        int begun = Staging.beginWrite(out, false, true);
        out.raw(write.bytes(), write.operationOffset(), write.end() - write.operationOffset())
                .endSection(begun);
        Object ticket = twins.call(new CallView().wrap(out.array(), 0, out.size()));
        return ticket instanceof Long
                ? twins.call(Caller.logged().call("$range", slot, Staging.APPLY, batch, 0, ticket))
                : ticket;
    }

    private Object send(String type, String method, Object... arguments) {
        twins.readAtOne(Caller.reader()
                .call(
                        type,
                        NAME,
                        pick(List.of("get", "all", "status", "peek")),
                        random.nextBoolean() ? new Object[0] : new Object[] {key()}));
        beginEntry();
        return twins.call(caller().call(type, NAME, method, arguments));
    }

    private Object sendOperation(ByteWriter operation) {
        beginEntry();
        twins.readAtOne(callOf(Caller.reader(), operation));
        return twins.call(callOf(caller(), operation));
    }

    private static CallView callOf(Caller caller, ByteWriter operation) {
        CallView header = caller.call("any", NAME, "any");
        ByteWriter out = new ByteWriter()
                .raw(header.bytes(), 0, header.operationOffset())
                .raw(operation.toArray());
        return new CallView().wrap(out.array(), 0, out.size());
    }

    private void beginEntry() {
        long charged = twins.steady.state.view().charges().total();
        int scale = 1 << random.nextInt(20);
        twins.room = random.nextInt(4) > 0
                ? Room.UNLIMITED
                : new Room(charged + random.nextInt(scale), random.nextInt(scale), random.nextInt(2 * scale), false);
        if (random.nextInt(5) == 0) {
            int millis = random.nextInt(50);
            twins.append(replica -> replica.pass(millis));
        }
    }

    private Caller caller() {
        long number = ++sequence;
        int client = random.nextInt(3);
        Caller caller = random.nextBoolean() ? Caller.generated(client, number) : Caller.named("w" + client, number);
        caller = caller.floor(Math.max(0, number - 5));
        return random.nextBoolean() ? caller.limit(random.nextInt(100)) : caller;
    }

    private Object[] argumentsOf(String method) {
        int small = random.nextInt(4);
        int number = 1 + random.nextInt(8);
        int party = random.nextInt(3);
        return switch (random.nextInt(10) == 0 ? "" : method) {
            case "value set", "queue put" -> new Object[] {value()};
            case "checkpoint save" -> new Object[] {sequence - small, value()};
            case "map put", "map set", "map put-if-absent", "map merge", "map merge-and-get" ->
                new Object[] {key(), value()};
            case "map get", "map remove" -> new Object[] {key()};
            case "barrier await", "barrier arrive" ->
                small == 0 ? new Object[] {3} : new Object[] {3, "p" + party, number / 3};
            case "semaphore acquire" -> new Object[] {1, 20 * number};
            case "tasks grant" -> new Object[] {40, number, true, 100, "ada", 200, 1 + small, small > 1};
            case "tasks decide" ->
                new Object[] {40, sequence, new long[] {(long) small * number}, new long[] {0, 1, number}, small};
            case "tasks applied" -> new Object[] {sequence - number};
            case "tasks watch" -> new Object[] {40, number};
            case "tasks renew", "tasks release" -> new Object[] {number, new long[] {small}};
            case "tasks fail" -> new Object[] {number, small, "oops"};
            case "allreduce reduce", "allreduce contribute" ->
                new Object[] {3, party, number, "sum", numbers(7 * number - 3)};
            case "allreduce allgather" -> new Object[] {3, party, 8 + number, value()};
            case "allreduce broadcast" -> new Object[] {3, party, 16 + number, 1, party == 1 ? value() : null};
            default -> IntStream.range(0, small).mapToObj(_ -> pick(SCALARS)).toArray();
        };
    }

    private String key() {
        return pick(List.of("a", "b"));
    }

    private Object value() {
        return switch (random.nextInt(12)) {
            case 0 -> new byte[random.nextInt(700_000)];
            case 1, 2 -> new byte[random.nextInt(70_000)];
            case 3, 4, 5 -> pick(SCALARS);
            default -> numbers(random.nextInt(9 * LENGTHS.length));
        };
    }

    /** Values of one form can be merged with each other. */
    private Object numbers(int form) {
        int length = LENGTHS[form / 9 % LENGTHS.length];
        int kinds = 1 + random.nextInt(random.nextInt(8) == 0 ? DOUBLES.length : 8);
        double[] doubles =
                random.ints(length, 0, kinds).mapToDouble(i -> DOUBLES[i]).toArray();
        long bound = 1L << random.nextInt(63);
        long[] longs = random.longs(length, -bound, bound).toArray();
        float[] floats = new float[length];
        IntStream.range(0, length).forEach(i -> floats[i] = (float) doubles[i]);
        int[] place = {random.nextInt(length)};
        return switch (form % 9) {
            case 0 -> longs[0];
            case 1 -> doubles[0];
            case 2 -> random.nextBoolean() ? longs : new SparseLongs(length, place, new long[] {longs[0]});
            case 3 -> doubles;
            case 4 -> random.nextInt(4) == 0 ? doubles : new SparseDoubles(length, place, new double[] {doubles[0]});
            case 5 -> floats;
            case 6 -> Arrays.stream(longs).mapToInt(each -> (int) (each >> 32)).toArray();
            case 7 -> NdArray.of(longs, 1, length);
            default -> NdArray.of(doubles, length, 1);
        };
    }

    private static Map<String, Long> counts(int keys) {
        Map<String, Long> counts = new HashMap<>();
        IntStream.range(0, keys).forEach(key -> counts.put(Integer.toString(key), 1L));
        return counts;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
