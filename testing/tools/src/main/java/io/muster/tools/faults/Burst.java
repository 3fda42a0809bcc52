package io.muster.tools.faults;

import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.protocol.NdArray;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Status;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.workload.Bulky;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Calls of one kind and size that several clients make at once, and what became of them. */
final class Burst {
    private static final int LARGEST_POWER = 24;
    private static final int MOST_CALLS = 4000;
    private static final int MOST_CONNECTIONS = 24;

    /** How many keys a burst of overwrites goes round. */
    private static final int OVERWRITTEN_KEYS = 3;

    enum Kind {
        VALUES,
        MAP_ENTRIES,
        OVERWRITES,
        QUEUE_ITEMS,
        DENSE_SUMS,
        /** Every call takes a hundred times its own bytes. */
        BULKY_SUMS,
        /** Every call reads the same value. */
        EQUAL_RESULTS,
        /** Every call adds to one vector and gets the total. */
        DISTINCT_RESULTS
    }

    private final String name;
    private final Kind kind;
    private final int bytes;
    private final int calls;
    private final int callers;
    private final boolean named;
    private final byte[] filler;
    private final Set<Integer> made = ConcurrentHashMap.newKeySet();
    private final Set<Integer> refused = ConcurrentHashMap.newKeySet();
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();

    /** Sizes are at or beside a power of two. Together the calls stand for about {@code totalBytes}. */
    Burst(String name, long totalBytes, Dice dice) {
        this.name = name;
        kind = dice.pick(List.of(Kind.values()));
        int power = dice.chance(0.6) ? dice.between(18, LARGEST_POWER) : dice.between(6, 17);
        bytes = Math.min((1 << power) + dice.oneOf(0, 0, -32, -8, 8), 1 << LARGEST_POWER);
        boolean smallCalls = kind == Kind.BULKY_SUMS || kind == Kind.EQUAL_RESULTS || kind == Kind.DISTINCT_RESULTS;
        calls = Math.clamp((smallCalls ? 4 : 1) * totalBytes / bytes, 4, MOST_CALLS);
        named = dice.chance(smallCalls ? 0.7 : 0.3);
        callers = Math.min(calls, dice.oneOf(1, 8, MOST_CONNECTIONS, named ? MOST_CONNECTIONS : 200));
        filler = new byte[bytes];
        dice.split().nextBytes(filler);
    }

    /** Each caller stops at its first refusal. */
    void run(Supplier<Muster.Builder> clients) {
        List<Muster> connections = IntStream.range(0, Math.min(callers, MOST_CONNECTIONS))
                .mapToObj(number -> (named ? clients.get().clientName(name + "-" + number) : clients.get()).build())
                .toList();
        AtomicInteger next = new AtomicInteger();
        if (succeeds(-1, () -> prepare(connections.getFirst()))) {
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int caller = 0; caller < callers; caller++) {
                    Muster muster = connections.get(caller % connections.size());
                    threads.execute(() -> callUntilRefused(muster, next));
                }
            }
        }
        connections.forEach(Muster::close);
    }

    boolean wasRefused() {
        return !refused.isEmpty();
    }

    /** Calls that ended otherwise than in a result or a refusal for want of room. */
    List<String> failures() {
        return List.copyOf(failures);
    }

    /** Whether the cluster holds the effect of every call that was made, and of none that was refused. */
    boolean isHeldBy(Muster reader) {
        IntStream tried = IntStream.concat(numbers(made), numbers(refused))
                .filter(call -> call >= 0)
                .parallel();
        return switch (kind) {
            case VALUES ->
                tried.allMatch(
                        call -> agrees(call, reader.value(name + "-" + call).get(), value(call)));
            case MAP_ENTRIES ->
                tried.allMatch(call -> agrees(call, reader.map(name).get("" + call), value(call)));
            case OVERWRITES ->
                numbers(made)
                        .map(call -> call % OVERWRITTEN_KEYS)
                        .distinct()
                        .allMatch(key -> Objects.deepEquals(reader.map(name).get("" + key), value(key)));
            case QUEUE_ITEMS -> isCountOfCalls(reader.queue(name).size());
            case DENSE_SUMS ->
                tried.allMatch(
                        call -> agrees(call, reader.map(name + "-" + call).get("sum"), dense(call)));
            case BULKY_SUMS ->
                tried.allMatch(call -> {
                    long keys = reader.map(name + "-" + call).size();
                    return agrees(call, keys == 0 ? null : keys, (long) bulkyKeys());
                });
            case EQUAL_RESULTS ->
                made.isEmpty() || Objects.deepEquals(reader.value(name).get(), value(0));
            case DISTINCT_RESULTS -> isCountOfCalls(reader.map(name).get("sum") instanceof long[] sum ? sum[0] : 0);
        };
    }

    @Override
    public String toString() {
        return "%s: %s of %d bytes by %d %s callers, %d of %d made, %d refused"
                .formatted(name, kind, bytes, callers, named ? "named" : "unnamed", made.size(), calls, refused.size());
    }

    private void callUntilRefused(Muster muster, AtomicInteger next) {
        while (true) {
            int call = next.getAndIncrement();
            if (call >= calls || !succeeds(call, () -> make(muster, call))) {
                return;
            }
            made.add(call);
        }
    }

    private boolean succeeds(int call, Runnable making) {
        try {
            making.run();
            return true;
        } catch (MusterException e) {
            if (e.status() == (named ? Status.NO_ROOM : Status.FULL)) {
                refused.add(call);
            } else {
                failures.add(name + ", call " + call + ": " + e);
            }
            return false;
        }
    }

    private void prepare(Muster muster) {
        if (kind == Kind.EQUAL_RESULTS) {
            muster.value(name).set(value(0));
        } else if (kind == Kind.DISTINCT_RESULTS) {
            muster.map(name).merge("sum", noise());
        }
    }

    private void make(Muster muster, int call) {
        switch (kind) {
            case VALUES -> muster.value(name + "-" + call).set(value(call));
            case MAP_ENTRIES -> muster.map(name).set("" + call, value(call));
            case OVERWRITES -> muster.map(name).set("" + call % OVERWRITTEN_KEYS, value(call % OVERWRITTEN_KEYS));
            case QUEUE_ITEMS -> muster.queue(name).put(value(call));
            case DENSE_SUMS -> muster.map(name + "-" + call).merge("sum", dense(call));
            case BULKY_SUMS -> muster.map(name + "-" + call).mergeAll(bulkySums());
            case EQUAL_RESULTS -> {
                if (!Objects.deepEquals(muster.value(name).get(), value(0))) {
                    failures.add(name + ", call " + call + ": it read another value");
                }
            }
            case DISTINCT_RESULTS -> muster.map(name).mergeAndGet("sum", sparseOne());
        }
    }

    /** A copy of a named client's refused call may still have run. */
    private boolean agrees(int call, @Nullable Object found, Object expected) {
        return found == null
                ? !made.contains(call)
                : Objects.deepEquals(found, expected) && (named || made.contains(call));
    }

    private boolean isCountOfCalls(long count) {
        return count >= made.size() && count <= made.size() + (named ? refused.size() : 0);
    }

    private byte[] value(int call) {
        return ByteBuffer.wrap(filler.clone()).putInt(call).array();
    }

    /** Small longs, which travel packed, or doubles. */
    private Object dense(int call) {
        IntStream elements = IntStream.range(0, bytes / Long.BYTES).map(at -> (filler[at] + call) & 0x7F);
        return call % 2 == 0
                ? elements.asLongStream().toArray()
                : elements.mapToDouble(element -> element / 3.0).toArray();
    }

    private int bulkyKeys() {
        return Math.ceilDiv(bytes, Bulky.MOST_HEAP_BYTES);
    }

    private Map<String, NdArray> bulkySums() {
        NdArray each = Bulky.taking(bytes / bulkyKeys());
        return IntStream.range(0, bulkyKeys()).boxed().collect(Collectors.toMap(key -> "sum-" + key, _ -> each));
    }

    /** No packing shortens a sum that begins with this. Its first element is left for the count of calls. */
    private long[] noise() {
        long[] noise = new long[bytes / Long.BYTES];
        ByteBuffer.wrap(filler).asLongBuffer().get(noise, 1, noise.length - 1);
        return noise;
    }

    private SparseLongs sparseOne() {
        int length = bytes / Long.BYTES;
        int[] indices = IntStream.iterate(0, at -> at < length, at -> at + Math.max(2, length / 512))
                .toArray();
        return new SparseLongs(
                length, indices, Arrays.stream(indices).mapToLong(_ -> 1).toArray());
    }

    private static IntStream numbers(Set<Integer> calls) {
        return calls.stream().mapToInt(Integer::intValue);
    }
}
