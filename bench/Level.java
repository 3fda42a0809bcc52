import io.muster.client.Muster;
import io.muster.client.Namespace;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Times levels in which each worker's task merges one vector of counts, and every worker reads the total.
 *
 * <pre>java -cp cli/target/run/muster.jar bench/Level.java ADDRESSES WORKERS BYTES LEVELS</pre>
 *
 * The first half of the levels is not timed.
 */
record Level(int workers, int[] counts, int[] total, AtomicLongArray firstRead, AtomicLongArray lastRead) {
    private static final int KEPT_TOTALS = 4;

    public static void main(String[] arguments) throws InterruptedException {
        int workers = Integer.parseInt(arguments[1]);
        int levels = Integer.parseInt(arguments[3]);
        int[] counts = new SplittableRandom()
                .ints(Integer.parseInt(arguments[2]) / Integer.BYTES, 0, 1 << 20)
                .toArray();
        int[] total = Arrays.stream(counts).map(count -> count * workers).toArray();
        var run = new Level(workers, counts, total, new AtomicLongArray(levels), new AtomicLongArray(levels));
        try (Muster driver = Muster.connect(arguments[0])) {
            Namespace namespace = driver.namespaces().create("level-" + System.nanoTime());
            Muster.Builder builder = Muster.builder().addresses(arguments[0]).namespace(namespace);
            List<Thread> fleet = IntStream.range(0, workers)
                    .mapToObj(_ -> builder.connect())
                    .toList()
                    .stream()
                    .map(client -> Thread.startVirtualThread(() -> run.work(client)))
                    .toList();
            for (Thread worker : fleet) {
                worker.join();
            }
            driver.namespaces().drop(namespace);
        }
        System.out.printf(
                "level_p50_ms %.1f, of which from the first reader to the last %.1f%n",
                medianMillis(run.firstRead, run.firstRead, 1), medianMillis(run.firstRead, run.lastRead, 0));
    }

    private static double medianMillis(AtomicLongArray from, AtomicLongArray to, int levelsBetween) {
        long[] nanos = IntStream.range(to.length() / 2, to.length())
                .mapToLong(level -> to.get(level) - from.get(level - levelsBetween))
                .sorted()
                .toArray();
        return nanos[nanos.length / 2] / 1e6;
    }

    private void work(Muster client) {
        try (client) {
            IntStream.range(0, firstRead.length()).forEach(level -> play(client, level));
        } catch (RuntimeException e) {
            e.printStackTrace();
            System.exit(1);
        }
    }

    private void play(Muster client, int level) {
        Object read = client.tasks("level-" + level, workers)
                .runThenGet("totals", "" + level, task -> task.map("totals").merge("" + level, counts));
        long now = System.nanoTime();
        lastRead.set(level, now);
        if (firstRead.compareAndSet(level, 0, now)) {
            var _ = client.map("totals").removeAsync("" + (level - KEPT_TOTALS));
        }
        // A worker that has had no task may come after the total is removed.
        if (read != null && !Arrays.equals((int[]) read, total)) {
            throw new IllegalStateException("the total of level " + level + " is wrong");
        }
    }
}
