package io.muster.simulation.oldlogs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.NdArray;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.ValueWriter.ArrayForm;
import io.muster.protocol.Values;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Draws calls of every method that any release had, for each release alike. A few have wrong arguments. */
final class RandomOperations {
    /** A type, and then its methods with their arguments, which {@link #argument} draws. Those after a ? are often left out. */
    private static final List<String> METHODS = List.of(
            "counter: get, set long, add long, get-and-add long, compare-and-set few few, claim few many",
            "map: get key, put key any, put-if-absent key any, remove key, set key any, compare-and-set key any any, size,"
                    + " all, page key few, keys ? key few, merge key term ? op, merge key term, merge key term,"
                    + " merge-all terms ? op, merge-all terms, merge-and-get key term ? op",
            "latch: init few, count-down ? party, count, await",
            "barrier: await parties, await parties party round, await parties party round, arrive parties ? party round,"
                    + " await-round round, status, abort ? key",
            "allreduce: reduce parties party round op term, reduce parties party round sum term,"
                    + " contribute parties party round sum term, allgather parties party round any,"
                    + " broadcast parties party round party ? any, keep-from round, fail parties party round key,"
                    + " total round, status, abort ? key",
            "value: get, set any, compare-and-set any any, await",
            "queue: put any, put any, size, take, poll, peek",
            "semaphore: init three, available, acquire few ? millis, reacquire $0 few ? millis, release $0, renew $0 millis",
            "checkpoint: save many bytes, get",
            "tasks: join count many flag key millis few, join count many flag key millis few, claim $0 key millis few,"
                    + " commit $0 $2 $1 plan, commit $0 $2 $1 plan, finish $0 $2 ? key millis few, finish $0 $2,"
                    + " renew $0 leases, release $0 leases, await count, status, abort ? key",
            "tasks: grant count few flag few key millis few flag, watch count few, decide count few tasks receipts few,"
                    + " applied few ? key, settle few few, renew few tasks, release few, fail few few key, await count",
            "turn: add, take, get");

    private static final List<String> WAITS = List.of(
            "queue: put few, put few, put key, size, take, take, take, poll, peek",
            "semaphore: init three, available, acquire few ? millis, acquire few millis, reacquire $0 few ? millis,"
                    + " release $0, release $0, renew $0 millis",
            "semaphore: init three, acquire few millis, release $0 worker, reacquire worker attempt $0 few millis",
            "turn: add, take, take, get",
            "counter: get, get, get, add few",
            "value: get, get, await, set few, delete",
            "barrier: await parties, await parties party round, await-round round, status");

    /** Since format 5. */
    private static final List<String> LEASES = List.of(
            "queue: put few, put any, receive lease-key, receive lease-key, try-receive lease-key, confirm lease,"
                    + " renew lease ? millis, release lease, confirm-take ? $0, confirm-take $0, confirm-poll ? $0,"
                    + " confirm-take given-back, size",
            "semaphore: init three, acquire lease-key few, acquire lease-key few, renew lease ? millis, release lease");

    /** Since format 5. */
    private static final List<String> WAVES = List.of(
            "tasks: grant count few flag few key millis few flag, reserve count few few bit millis many many tasks,"
                    + " reserve count few few bit millis many many tasks, attend count few leases, await-rivals count tasks,"
                    + " decide-wave $0 receipts, give-up $0 bit leases, dismiss few, applied $0 ? key, settle $0 few",
            "tasks: grant-next count few flag few key millis few flag, fail few few key bytes, failures, reopen,"
                    + " is-won few, status");

    private static final List<String> COMMANDS = List.of(
            "GET k",
            "MGET k k",
            "STRLEN k",
            "SET k v",
            "SET k v NX",
            "SET k v GET",
            "SETNX k v",
            "MSET k v k v",
            "MSETNX k v k v",
            "GETSET k v",
            "GETDEL k",
            "INCR k",
            "INCRBY k v",
            "DECR k",
            "DECRBY k v",
            "INCRBYFLOAT k v",
            "DEL k k",
            "UNLINK k",
            "EXISTS k k",
            "TYPE k",
            "TTL k",
            "PTTL k",
            "HGET k f",
            "HMGET k f f",
            "HEXISTS k f",
            "HSTRLEN k f",
            "HLEN k",
            "HGETALL k",
            "HKEYS k",
            "HVALS k",
            "HSET k f v f v",
            "HMSET k f v",
            "HSETNX k f v",
            "HDEL k f f",
            "HINCRBY k f v",
            "HINCRBYFLOAT k f v");

    private static final int SLOT_OF_KEYS = Slots.ofName("{k}");
    private static final double[] DOUBLES = {1, 0.1, -3.5, 1e30, 1e-30, 1e308, -0.0, 7, 2, Double.NaN};

    @SuppressWarnings("ArrayRecordComponent")
    record Operation(String name, int slot, byte[] bytes) {}

    private final Random random;
    private final int format;

    /** By object: the numbers in its latest results, such as leases, which later calls quote. */
    private final Map<String, List<long[]>> results = new HashMap<>();

    private long[] quoted = {};
    private int shape;
    private long era;
    private long leaseKeys;
    private boolean onlyWaits;

    RandomOperations(Random random, int format) {
        this.random = random;
        this.format = format;
    }

    void onResult(String name, byte[] result) {
        Object value = result[0] == 0 ? Values.read(new ByteReader(result, 1, result.length - 1)) : null;
        if (format >= 5 && value instanceof List<?> grantOrOrder && !grantOrOrder.isEmpty()) {
            value = grantOrOrder.getFirst();
        }
        if (value instanceof Long || value instanceof long[]) {
            results.computeIfAbsent(name, _ -> new ArrayList<>())
                    .add(value instanceof Long number ? new long[] {number} : (long[]) value);
        }
    }

    /** Objects that have been aborted or have finished do little, so names move on. */
    void beginEra() {
        era++;
    }

    void keepToWaits() {
        onlyWaits = true;
    }

    Operation next() {
        int draw = random.nextInt(100);
        if (draw < 12 && !onlyWaits) {
            return draw < 3 && format >= 3 ? wave() : operation("@redis", "{k}0", "run", script(new ByteWriter()));
        }
        return method();
    }

    private Operation method() {
        String[] line = pick(lines()).split(": ", -1);
        String type = line[0];
        String[] words = (random.nextInt(40) == 0 ? "delete" : pick(List.of(line[1].split(", ", -1)))).split(" ", -1);
        if (words[0].equals("abort") && random.nextInt(6) > 0) {
            return method();
        }
        String name = random.nextInt(25) == 0 ? redisKey() : nameOf(type, random.nextInt(2));
        List<long[]> known = results.getOrDefault(name, List.of(new long[0]));
        quoted = known.get(known.size() - 1 - random.nextInt(Math.min(3, known.size())));
        shape = type.equals("allreduce") ? Math.floorMod(name.hashCode(), 8) : random.nextInt(12);
        List<Object> arguments = new ArrayList<>();
        for (int i = 1; i < words.length && !(words[i].equals("?") && random.nextBoolean()); i++) {
            if (!words[i].equals("?")) {
                arguments.add(argument(words[i]));
            }
        }
        if (random.nextInt(20) == 0) {
            spoil(arguments);
        }
        boolean packs = format >= 5 && !type.equals("tasks") && random.nextInt(8) > 0;
        return operation(type, name, words[0], encode(arguments, packs ? ArrayForm.PACKED : ArrayForm.WHOLE));
    }

    private List<String> lines() {
        if (format >= 5 && random.nextInt(onlyWaits ? 2 : 4) == 0) {
            return random.nextInt(3) == 0 ? WAVES : LEASES;
        }
        return onlyWaits ? WAITS : METHODS;
    }

    String nameOf(String type, int number) {
        return type + number + "-" + era;
    }

    private void spoil(List<Object> arguments) {
        int place = random.nextInt(arguments.size() + 1);
        if (place == arguments.size()) {
            arguments.add(any());
        } else if (random.nextBoolean()) {
            arguments.set(place, any());
        } else {
            arguments.remove(place);
        }
    }

    private Object argument(String kind) {
        return switch (kind) {
            case "few" -> (long) random.nextInt(1, 4);
            case "bit" -> (long) random.nextInt(2);
            case "lease-key" -> leaseKey(++leaseKeys);
            case "lease" -> random.nextBoolean() ? leaseKey(leaseKeys - random.nextInt(4)) : (Object) quote(0);
            case "given-back" -> random.nextBoolean() ? "deleted" : List.of(quote(0), 1L, false);
            case "three" -> 3L;
            case "worker" -> "rerun" + random.nextInt(3);
            case "attempt" -> (long) random.nextInt(40) << 20;
            case "count" -> 6L;
            case "many" -> (long) random.nextInt(1000);
            case "long" -> anyLong();
            case "flag" -> random.nextBoolean();
            case "millis" -> (long) random.nextInt(1, 4000);
            case "key" -> "key" + shape;
            case "bytes" -> new byte[random.nextInt(5) == 0 ? 6000 : 10];
            case "any" -> any();
            case "term" -> term(random.nextInt(15) == 0 ? random.nextInt(12) : shape);
            case "terms" -> terms();
            case "op" -> pick(List.of("sum", "sum", "min", "max"));
            case "sum" -> "sum";
            case "parties" -> random.nextInt(12) == 0 ? 3L : 2L;
            case "party" -> random.nextInt(12) == 0 ? "party" : (Object) (long) random.nextInt(2);
            case "round" -> (long) random.nextInt(4);
            case "plan" -> List.of("object", "merge", random.nextInt(10) == 0 ? "other" : "key");
            case "leases" -> new long[] {quote(1)};
            case "tasks" -> new long[] {random.nextInt(6)};
            case "receipts" -> new long[0];
            default -> quote(Integer.parseInt(kind.substring(1)));
        };
    }

    private static byte[] leaseKey(long number) {
        return new ByteWriter().i64(1).i64(number).toArray();
    }

    private long quote(int place) {
        return place < quoted.length ? quoted[place] : random.nextInt(3);
    }

    private long anyLong() {
        return random.nextInt(12) == 0
                ? pick(List.of(Long.MAX_VALUE, Long.MIN_VALUE, 1L << 40))
                : random.nextInt(-5, 300);
    }

    private double anyDouble() {
        return DOUBLES[random.nextInt(random.nextInt(8) == 0 ? DOUBLES.length : 5)];
    }

    private Object any() {
        return switch (random.nextInt(12)) {
            case 0 -> null;
            case 1 -> random.nextBoolean();
            case 2 -> "text";
            case 3 -> new byte[pick(List.of(3, 300, 9000, 40_000))];
            case 4 -> List.of(1L, "two", List.of(3.0));
            case 5 -> Map.of("key", anyLong());
            case 6 -> term(random.nextInt(12));
            default -> (long) random.nextInt(-1, 3);
        };
    }

    /** A key's shape mostly stays the same, so that merges into it succeed. */
    private Object term(int ofShape) {
        int length = pick(List.of(3, 70, 600), ofShape / 2);
        boolean sparse = random.nextInt(4) == 0;
        int[] indices = {random.nextInt(length / 2), length - 1};
        if (format >= 5 && era % 2 == 1 && (ofShape == 8 || ofShape == 11)) {
            // Two blocks, and small integers.
            double[] elements = new double[70_000];
            elements[random.nextInt(5) * 17_000] = anyDouble();
            return ofShape == 8 ? elements : NdArray.of(Arrays.copyOf(new short[] {(short) anyLong()}, 70), 70);
        }
        // No client of format 1 could write an array.
        return switch (format == 1 ? Math.min(ofShape, 8) : ofShape) {
            case 0, 2, 4 ->
                sparse
                        ? new SparseLongs(length, indices, new long[] {anyLong(), anyLong()})
                        : runs(length, this::anyLong).toArray();
            case 1, 3, 5 ->
                sparse
                        ? new SparseDoubles(length, indices, new double[] {anyDouble(), anyDouble()})
                        : runs(length, () -> Double.doubleToLongBits(anyDouble()))
                                .mapToDouble(Double::longBitsToDouble)
                                .toArray();
            case 6 -> anyLong();
            case 7 -> anyDouble();
            case 8 -> new SparseDoubles(20_000, indices, new double[] {anyDouble(), anyDouble()});
            case 9 -> NdArray.of(new float[] {1, (float) anyDouble(), 3, 4}, 2, 2);
            case 10 -> NdArray.of(new int[] {(int) anyLong(), Integer.MAX_VALUE / 3}, 2);
            default -> NdArray.of(new boolean[] {random.nextBoolean(), true}, 2);
        };
    }

    /** Three numbers again and again, so that recordings compress well. Zeros between them vary the packing. */
    private LongStream runs(int length, LongSupplier draw) {
        long[] few = {draw.getAsLong(), draw.getAsLong(), draw.getAsLong()};
        int stride = format >= 5 ? pick(List.of(1, 1, 5, 40)) : 1;
        return IntStream.range(0, length).mapToLong(i -> i % stride > 0 ? 0 : few[i % few.length]);
    }

    private Map<String, Object> terms() {
        Map<String, Object> terms = new TreeMap<>();
        random.ints(random.nextInt(4), 0, 12).forEach(each -> terms.put("key" + each, term(each)));
        return terms;
    }

    private String redisKey() {
        return "{k}" + random.nextInt(6);
    }

    private ByteWriter script(ByteWriter out) {
        return script(out, random.nextInt(1, 4));
    }

    private ByteWriter script(ByteWriter out, int steps) {
        out.u8(random.nextInt(2, 4)).bool(random.nextBoolean()).varint(steps);
        for (int step = 0; step < steps; step++) {
            String[] words = pick(COMMANDS).split(" ", -1);
            out.varint(words.length);
            Arrays.stream(words).map(this::redisWord).forEach(out::text);
        }
        return out;
    }

    private String redisWord(String word) {
        return switch (word) {
            case "k" -> redisKey();
            case "f" -> "key" + random.nextInt(8);
            case "v" -> pick(List.of("1", "-7", "2.5", "text", "9223372036854775807", "x".repeat(300)));
            default -> word;
        };
    }

    /** It holds only writes, as whether a wave may hold a read depended on an estimate of the heap. */
    private Operation wave() {
        String method = pick(List.of("open", "hold", "decide", "run", "run", "finish", "settle", "close"));
        ByteWriter out = new ByteWriter().i64(random.nextInt(2)).varint(SLOT_OF_KEYS);
        switch (method) {
            case "open" -> PackedLongs.write(out, new long[] {SLOT_OF_KEYS});
            case "hold" -> {
                PackedLongs.write(out, new long[] {0});
                out.u8(2).bool(false).varint(1).varint(2).text("INCR").text(redisKey());
            }
            case "settle" -> out.varint(SLOT_OF_KEYS);
            default -> out.varint(random.nextInt(2));
        }
        return operation("@wave", new String(Slots.nameIn(SLOT_OF_KEYS, "wave"), UTF_8), method, out);
    }

    /** A call that a node makes to the group that owns the slot. */
    Operation ofNode(int slot, long namespace, IntToLongFunction nextNumber) {
        Operation some = method();
        List<long[]> tickets = results.getOrDefault(Integer.toString(slot), List.of(new long[1]));
        long turn = random.nextInt(3);
        int owner = Slots.ofName(some.name);
        byte[] name = some.name.getBytes(UTF_8);
        long newest = nextNumber.applyAsLong(owner);
        // No node of format 1 made the others, and no client could.
        return switch (format == 1 ? random.nextInt(2, 8) : random.nextInt(12)) {
            case 0 -> range(slot, "over-quota", (Object) (random.nextInt(4) == 0 ? new long[] {2} : new long[0]));
            case 1 -> range(slot, "$raise-floor", namespace, "worker0".getBytes(UTF_8), (long) random.nextInt(40));
            case 2 -> range(slot, random.nextInt(9) == 0 ? "pause" : "resume", (long) random.nextInt(3));
            case 3, 4 -> stage(slot, turn, some);
            case 5, 6 -> range(slot, "apply-staged", 1L, turn, tickets.getLast()[0]);
            case 7 -> range(slot, "discard-staged", 1L, turn);
            default ->
                range(
                        owner,
                        "$lapse",
                        namespace,
                        Slots.keyOfName(name, 0, name.length),
                        name,
                        random.longs(12, Math.max(0, newest - 30), newest + 1)
                                .sorted()
                                .toArray());
        };
    }

    private Operation stage(int slot, long turn, Operation write) {
        ByteWriter out = encode(List.of(1L, turn, "set".getBytes(UTF_8), 1L), ArrayForm.WHOLE);
        ByteReader in = new ByteReader(write.bytes);
        String type = in.text();
        in.text();
        int section = out.bool(false).varint(random.nextInt(3) * 200L).beginSection();
        out.text(type)
                .text("{k}" + type)
                .raw(in.array(), in.position(), in.remaining())
                .endSection(section);
        return operation("$range", Integer.toString(slot), "stage", out);
    }

    static Operation range(int slot, String method, Object... arguments) {
        return operation("$range", Integer.toString(slot), method, encode(Arrays.asList(arguments), ArrayForm.WHOLE));
    }

    static Operation call(String type, String name, String method, Object... arguments) {
        return operation(type, name, method, encode(Arrays.asList(arguments), ArrayForm.WHOLE));
    }

    private static Operation operation(String type, String name, String method, ByteWriter arguments) {
        return new Operation(
                name,
                type.equals("$range") ? Integer.parseInt(name) : Slots.ofName(name),
                new ByteWriter()
                        .text(type)
                        .text(name)
                        .text(method)
                        .raw(arguments.toArray())
                        .toArray());
    }

    private static ByteWriter encode(List<Object> values, ArrayForm form) {
        ByteWriter out = new ByteWriter();
        values.forEach(value -> Values.write(out, value, form));
        return out;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static <T> T pick(List<T> choices, int place) {
        return choices.get(place % choices.size());
    }
}
