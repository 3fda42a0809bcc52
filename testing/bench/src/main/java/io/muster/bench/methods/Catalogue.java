package io.muster.bench.methods;

import io.muster.bench.methods.Subject.Sheet;
import io.muster.bench.methods.Subject.Such;
import io.muster.client.Allreduce;
import io.muster.client.Barrier;
import io.muster.client.Counter;
import io.muster.client.Latch;
import io.muster.client.Muster;
import io.muster.client.SharedMap;
import io.muster.client.SharedMap.Merge;
import io.muster.client.SharedObject;
import io.muster.client.SharedQueue;
import io.muster.client.SharedSemaphore;
import io.muster.client.SharedValue;
import io.muster.client.Task;
import io.muster.client.Tasks;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Every method: its two forms, what it must return, and the state that it must leave. */
final class Catalogue {
    private static final int MOST_IN_FLIGHT = 64;
    private static final int MOST_BYTES_IN_FLIGHT = 16 << 20;
    private static final int KEYS_PER_LOAD = 20_000;
    private static final int MOST_KEYS_IN_A_RESULT = 1_000_000;
    private static final int PAGE = 1000;
    private static final Duration LEASE = Duration.ofMinutes(10);
    private static final String KEY = "key";

    private final Muster muster;
    private final Sheet sheet;
    private int keysLoaded;

    Catalogue(Muster muster, Sheet sheet) {
        this.muster = muster;
        this.sheet = sheet;
    }

    /** The types that hold no value of the caller's. */
    void timeCoordination() {
        timeCounter();
        timeLatch();
        timeBarrier();
        timeSemaphore();
    }

    private void timeCounter() {
        Subject<Counter> five = subject("counter", 0, muster::counter, it -> it.set(5), Counter::get);
        five.time("get", Counter::get, Counter::getAsync, 5L, 5L);
        five.time("set", it -> it.getAndSet(7), it -> it.getAndSetAsync(7), 5L, 7L);
        five.time("add", it -> it.addAndGet(2), it -> it.addAndGetAsync(2), 7L, 7L);
        five.time("get-and-add", it -> it.getAndAdd(2), it -> it.getAndAddAsync(2), 5L, 7L);
        five.time("compare-and-set", it -> it.compareAndSet(5, 7), it -> it.compareAndSetAsync(5, 7), true, 7L);
        five.time("claim", it -> it.claim(4, 7), it -> it.claimAsync(4, 7), new Counter.Claim(5, 2), 7L);
        five.time("delete", Counter::delete, Counter::deleteAsync, true, 0L);
    }

    private void timeLatch() {
        Subject<Latch> unset = subject("latch", 0, muster::latch, Latch::delete, Latch::getCount);
        unset.time("init", it -> it.init(2), it -> it.initAsync(2), true, 2L);
        Subject<Latch> two = unset.given(anew(it -> it.init(2)));
        two.time("count", Latch::getCount, Latch::getCountAsync, 2L, 2L);
        two.time("count-down", Latch::countDown, Latch::countDownAsync, 1L, 1L);
        two.time("count-down (named)", it -> it.countDown("ada"), it -> it.countDownAsync("ada"), 1L, 1L);
        unset.given(anew(it -> it.init(0))).timeVoid("await", Latch::await, Latch::awaitAsync, 0L);
    }

    private void timeBarrier() {
        Subject<Barrier> used = subject(
                "barrier",
                0,
                name -> muster.barrier(name, 1),
                anew(Barrier::await),
                it -> it.status().get("round"));
        used.time("await", Barrier::await, Barrier::awaitAsync, 1L, 2L);
        used.time("await (numbered)", it -> it.await(0, 1), it -> it.awaitAsync(0, 1), 1L, 2L);
        used.time("arrive", Barrier::arrive, Barrier::arriveAsync, 1L, 2L);
        used.time("await-round", it -> it.awaitRound(0), it -> it.awaitRoundAsync(0), 0L, 1L);
        Such inRoundOne = new Such(status -> Objects.equals(((Map<?, ?>) status).get("round"), 1L));
        used.time("status", Barrier::status, Barrier::statusAsync, inRoundOne, 1L);
        used.time("abort", Barrier::abort, Barrier::abortAsync, 0L, new Such(round -> (Long) round >= 1));
    }

    /** A semaphore, and the lease that was last taken from it. */
    private static final class Leased {
        final SharedSemaphore semaphore;
        long lease;

        Leased(SharedSemaphore semaphore) {
            this.semaphore = semaphore;
        }

        void takeOneOfThree() {
            semaphore.delete();
            semaphore.init(3);
            lease = semaphore.acquire(1, LEASE);
        }
    }

    private void timeSemaphore() {
        Subject<Leased> held = subject(
                "semaphore",
                0,
                name -> new Leased(muster.semaphore(name)),
                Leased::takeOneOfThree,
                it -> it.semaphore.availablePermits());
        held.given(it -> it.semaphore.delete())
                .time("init", it -> it.semaphore.init(3), it -> it.semaphore.initAsync(3), true, 3L);
        held.time(
                "available", it -> it.semaphore.availablePermits(), it -> it.semaphore.availablePermitsAsync(), 2L, 2L);
        Such aLease = new Such(Long.class::isInstance);
        held.time("acquire", it -> it.semaphore.acquire(1), it -> it.semaphore.acquireAsync(1), aLease, 1L);
        held.time("release", it -> it.semaphore.release(it.lease), it -> it.semaphore.releaseAsync(it.lease), true, 3L);
        held.time(
                "renew",
                it -> it.semaphore.renew(it.lease, LEASE),
                it -> it.semaphore.renewAsync(it.lease, LEASE),
                true,
                2L);
    }

    void timeValues(long[] value) {
        int bytes = value.length * Long.BYTES;
        Subject<SharedValue> set = subject("value", bytes, muster::value, it -> it.set(value), SharedValue::get);
        Subject<SharedValue> unset = set.given(SharedValue::delete);
        set.time("get", SharedValue::get, SharedValue::getAsync, value, value);
        set.time("await", SharedValue::await, SharedValue::awaitAsync, value, value);
        unset.timeVoid("set", it -> it.set(value), it -> it.setAsync(value), value);
        unset.time(
                "compare-and-set",
                it -> it.compareAndSet(null, value),
                it -> it.compareAndSetAsync(null, value),
                true,
                value);
        set.time("delete", SharedValue::delete, SharedValue::deleteAsync, true, null);

        Subject<SharedQueue> one = subject("queue", bytes, muster::queue, anew(it -> it.put(value)), SharedQueue::size);
        one.given(SharedQueue::delete).time("put", it -> it.put(value), it -> it.putAsync(value), 1L, 1L);
        one.time("size", SharedQueue::size, SharedQueue::sizeAsync, 1L, 1L);
        one.time("peek", SharedQueue::peek, SharedQueue::peekAsync, value, 1L);
        one.time("poll", SharedQueue::poll, SharedQueue::pollAsync, value, 0L);
        one.time("take", SharedQueue::take, SharedQueue::takeAsync, value, 0L);

        timeEntries(
                entries(size(bytes), handles("map", bytes, name -> new Entry(muster.map(name), KEY)), value), value, 1);
        timeAllreduce(value, bytes);
        timeTasks(value, bytes);
    }

    private void timeAllreduce(long[] value, int bytes) {
        Subject<Allreduce> fresh =
                subject("allreduce", bytes, name -> muster.allreduce(name, 1), Allreduce::delete, it -> it.total(0));
        Such gathered = new Such(all -> Arrays.deepEquals(((List<?>) all).toArray(), new Object[] {value}));
        fresh.time("reduce", it -> it.reduce(0, 0, value), it -> it.reduceAsync(0, 0, value), value, value);
        fresh.timeVoid("contribute", it -> it.contribute(0, 0, value), it -> it.contributeAsync(0, 0, value), value);
        fresh.time(
                "allgather", it -> it.allgather(0, 0, value), it -> it.allgatherAsync(0, 0, value), gathered, gathered);
        fresh.time(
                "broadcast", it -> it.broadcast(0, 0, 0, value), it -> it.broadcastAsync(0, 0, 0, value), value, value);
        Subject<Allreduce> done = fresh.given(anew(it -> it.contribute(0, 0, value)));
        done.time("total", it -> it.total(0), it -> it.totalAsync(0), value, value);
        done.timeVoid("keep-from", it -> it.keepFrom(0), it -> it.keepFromAsync(0), value);
        done.time("status", Allreduce::status, Allreduce::statusAsync, new Such(Map.class::isInstance), value);
        done.time("abort", it -> it.abort("timed"), it -> it.abortAsync("timed"), 0L, value);
    }

    /** A set of one task, which merges into a map. A set's name cannot be used twice. */
    private final class OneTask {
        final SharedMap map;
        final long[] value;
        Tasks tasks;

        OneTask(String name, long[] value) {
            this.value = value;
            map = muster.map(name);
            tasks = muster.tasks(name, 1);
        }

        void renew() {
            map.delete();
            tasks = muster.tasks(UUID.randomUUID().toString(), 1);
        }

        CompletableFuture<?> merge(Task task) {
            task.map(map.name()).merge(KEY, value);
            return CompletableFuture.completedFuture(null);
        }
    }

    private void timeTasks(long[] value, int bytes) {
        Subject<OneTask> fresh =
                subject("tasks", bytes, name -> new OneTask(name, value), OneTask::renew, it -> it.map.get(KEY));
        fresh.timeVoid("run", it -> it.tasks.run(it::merge), it -> it.tasks.runAsync(it::merge), value);
        Subject<OneTask> done = fresh.given(it -> {
            it.renew();
            it.tasks.run(it::merge);
        });
        done.timeVoid("await", it -> it.tasks.await(), it -> it.tasks.awaitAsync(), value);
        Such allDone = new Such(status -> Objects.equals(((Map<?, ?>) status).get("done"), 1L));
        done.time("status", it -> it.tasks.status(), it -> it.tasks.statusAsync(), allDone, value);
    }

    void timeCheckpoints(Muster named, int bytes) {
        byte[] state = new byte[bytes];
        Arrays.fill(state, (byte) 1);
        Such saved = new Such(found -> ((Optional<?>) found)
                .filter(it -> Objects.deepEquals(it, state))
                .isPresent());
        Subject<Muster> worker = new Subject<>(
                sheet,
                "checkpoint",
                size(bytes),
                List.of(named),
                it -> it.counter("steps").incrementAndGet(),
                Muster::resume);
        worker.timeVoid("save", it -> it.checkpoint(state), it -> it.checkpointAsync(state), saved);
        worker.given(_ -> {}).time("get", Muster::resume, Muster::resumeAsync, saved, saved);
    }

    /** Grows one map to this many keys, and times calls on keys spread through it. */
    void timeMap(int keys) {
        SharedMap map = muster.map("large");
        long[] value = {1};
        for (; keysLoaded < keys; keysLoaded = Math.min(keys, keysLoaded + KEYS_PER_LOAD)) {
            map.mergeAll(IntStream.range(keysLoaded, Math.min(keys, keysLoaded + KEYS_PER_LOAD))
                    .boxed()
                    .collect(Collectors.toMap(String::valueOf, _ -> value)));
        }
        int count = Math.min(keys, MOST_IN_FLIGHT);
        List<Entry> spread = IntStream.range(0, count)
                .mapToObj(i -> new Entry(map, String.valueOf(keys / count * i)))
                .toList();
        timeEntries(entries(keys + " keys", spread, value), value, keys);
    }

    private record Entry(SharedMap map, String key) {}

    private Subject<Entry> entries(String size, List<Entry> entries, long[] value) {
        return new Subject<>(sheet, "map", size, entries, it -> it.map.set(it.key, value), it -> it.map.get(it.key));
    }

    /** Leaves every key in place, so that the map's size stays known. */
    private void timeEntries(Subject<Entry> held, long[] value, long keys) {
        long[] twice = LongStream.of(value).map(element -> 2 * element).toArray();
        Subject<Entry> absent = held.given(it -> it.map.remove(it.key));
        held.time("get", it -> it.map.get(it.key), it -> it.map.getAsync(it.key), value, value);
        held.time("put", it -> it.map.put(it.key, twice), it -> it.map.putAsync(it.key, twice), value, twice);
        held.time("set", it -> it.map.set(it.key, twice), it -> it.map.setAsync(it.key, twice), false, twice);
        held.time("remove", it -> it.map.remove(it.key), it -> it.map.removeAsync(it.key), value, null);
        absent.time(
                "put-if-absent",
                it -> it.map.putIfAbsent(it.key, value),
                it -> it.map.putIfAbsentAsync(it.key, value),
                null,
                value);
        absent.time(
                "compare-and-set",
                it -> it.map.compareAndSet(it.key, null, value),
                it -> it.map.compareAndSetAsync(it.key, null, value),
                true,
                value);
        held.timeVoid("merge", it -> it.map.merge(it.key, value), it -> it.map.mergeAsync(it.key, value), twice);
        held.timeVoid(
                "merge (max)",
                it -> it.map.merge(it.key, twice, Merge.MAX),
                it -> it.map.mergeAsync(it.key, twice, Merge.MAX),
                twice);
        held.timeVoid(
                "merge-all",
                it -> it.map.mergeAll(Map.of(it.key, value)),
                it -> it.map.mergeAllAsync(Map.of(it.key, value)),
                twice);
        held.time(
                "merge-and-get",
                it -> it.map.mergeAndGet(it.key, value),
                it -> it.map.mergeAndGetAsync(it.key, value),
                twice,
                twice);
        held.time("size", it -> it.map.size(), it -> it.map.sizeAsync(), keys, value);
        Such aPage = new Such(page -> holds(((SharedMap.Page) page).entries(), Math.min(keys, PAGE), value));
        held.time("page", it -> it.map.page(null, PAGE), it -> it.map.pageAsync(null, PAGE), aPage, value);
        Such someKeys = new Such(names -> ((List<?>) names).size() == Math.min(keys, PAGE));
        held.time("keys", it -> it.map.keys(null, PAGE), it -> it.map.keysAsync(null, PAGE), someKeys, value);
        if (keys <= MOST_KEYS_IN_A_RESULT) {
            Such everything = new Such(all -> holds((Map<?, ?>) all, keys, value));
            (keys > PAGE ? held.oneAtATime() : held)
                    .time("all", it -> it.map.all(), it -> it.map.allAsync(), everything, value);
        }
    }

    private static boolean holds(Map<?, ?> entries, long count, long[] value) {
        return entries.size() == count && entries.values().stream().allMatch(it -> Objects.deepEquals(it, value));
    }

    private <H> Subject<H> subject(
            String type,
            int bytes,
            Function<String, H> handle,
            Consumer<H> restore,
            Function<H, @Nullable Object> inspect) {
        return new Subject<>(sheet, type, size(bytes), handles(type, bytes, handle), restore, inspect);
    }

    private static <H> List<H> handles(String type, int bytes, Function<String, H> handle) {
        return IntStream.range(0, Math.clamp(MOST_BYTES_IN_FLIGHT / Math.max(1, bytes), 1, MOST_IN_FLIGHT))
                .mapToObj(i -> handle.apply(type + i))
                .toList();
    }

    private static String size(int bytes) {
        return bytes == 0 ? "" : bytes + " bytes";
    }

    private static <H extends SharedObject> Consumer<H> anew(Consumer<H> build) {
        return object -> {
            object.delete();
            build.accept(object);
        };
    }
}
