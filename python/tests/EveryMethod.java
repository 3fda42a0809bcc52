import io.muster.client.Muster;
import io.muster.client.SharedMap.Merge;
import io.muster.protocol.SparseLongs;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The first run of the workers that test_objects.py runs again. Arguments: a node, and a namespace's token. */
final class EveryMethod {
    public static void main(String[] arguments) {
        var builder = Muster.builder().addresses(arguments[0]).namespace(arguments[1]);
        try (Muster client = builder.clientName("replayed").connect()) {
            useEveryMethod(client);
            client.step("once").counter("steps").incrementAndGet();
            client.tasks("tasks", 1).run(task -> task.counter("steps").add(1));
            client.queue("queue").take();
            client.counter("steps").incrementAndGet();
        }
        try (Muster client = builder.clientName("checkpointed").connect()) {
            client.counter("resumed").incrementAndGet();
            client.checkpoint(new byte[] {7});
            client.counter("resumed").incrementAndGet();
        }
    }

    private static void useEveryMethod(Muster client) {
        var counter = client.counter("counter");
        counter.set(5);
        counter.incrementAndGet();
        counter.getAndAdd(2);
        counter.compareAndSet(8, 9);
        counter.claim(5, 11);
        counter.get();
        counter.delete();

        var stats = client.map("map");
        stats.put("a", "x");
        stats.putIfAbsent("a", "y");
        stats.set("b", 0.5);
        stats.compareAndSet("a", "x", List.of(1, new byte[] {2}));
        stats.size();
        stats.all();
        stats.page(null, 1);
        stats.remove("b");
        stats.merge("h", new long[] {1, 300, -2});
        stats.merge("h", new SparseLongs(3, new int[] {2}, new long[] {9}), Merge.MAX);
        stats.mergeAll(Map.of("\uff5e", 1, "\ud83c\udf32", new double[] {1.5}));
        stats.mergeAndGet("h", new long[] {1, 1, 1});
        stats.get("h");

        var latch = client.latch("latch");
        latch.init(2);
        latch.countDown();
        latch.await(Duration.ZERO);
        latch.countDown("p");
        latch.getCount();
        latch.await();

        client.barrier("anonymous", 1).await();
        client.barrier("named", 1).await("p", 0);
        client.barrier("named", 1).status();
        client.barrier("named", 1).abort("why");
        client.barrier("changing", 2).arrive();
        client.barrier("changing", 2).arrive("p", 0);
        client.barrier("changing", 1).await("q", 1);
        client.barrier("changing", 1).awaitRound(0);

        var ring = client.allreduce("ring", 1);
        ring.keepFrom(0);
        ring.reduce(0, 0, new long[] {4});
        ring.allgather(0, 1, new byte[] {5});
        ring.broadcast(0, 2, 0, new double[] {0.5});

        var value = client.value("value");
        value.await(Duration.ZERO);
        value.set(1);
        value.compareAndSet(1, 2);
        value.get();
        value.await();

        var queue = client.queue("queue");
        queue.put("a");
        queue.put("b");
        queue.peek();
        queue.size();
        queue.take();
        queue.poll();
        queue.poll(Duration.ZERO);
        queue.put("c");

        var permits = client.semaphore("semaphore");
        permits.init(2);
        permits.availablePermits();
    }
}
