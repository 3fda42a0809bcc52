import io.muster.client.Muster;
import io.muster.client.Namespace;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Times sets of tasks that do nothing but merge one vector, so it shows what a task itself costs.
 *
 * <pre>java -cp cli/target/run/muster.jar bench/ManyTasks.java ADDRESSES WORKERS TASKS [BATCH [BYTES [MAPS]]]</pre>
 */
record ManyTasks(int tasks, int batch, double[] ones, int maps) {
    private static final int LEVELS = 3;

    public static void main(String[] arguments) {
        double[] ones =
                DoubleStream.generate(() -> 1).limit(number(arguments, 4, 8) / 8).toArray();
        var run = new ManyTasks(number(arguments, 2, 0), number(arguments, 3, 1), ones, number(arguments, 5, 1));
        try (Muster driver = Muster.connect(arguments[0])) {
            Namespace namespace = driver.namespaces().create("many-tasks-" + System.nanoTime());
            Muster.Builder builder = Muster.builder().addresses(arguments[0]).namespace(namespace);
            List<Muster> fleet = IntStream.range(0, number(arguments, 1, 0))
                    .mapToObj(_ -> builder.connect())
                    .toList();
            IntStream.range(0, LEVELS).forEach(level -> run.time(fleet, "level-" + level));
            fleet.forEach(Muster::close);
            driver.namespaces().drop(namespace);
        }
    }

    private static int number(String[] arguments, int place, int otherwise) {
        return place < arguments.length ? Integer.parseInt(arguments[place]) : otherwise;
    }

    private void time(List<Muster> fleet, String level) {
        long start = System.nanoTime();
        CompletableFuture.allOf(fleet.stream().map(worker -> work(worker, level)).toArray(CompletableFuture[]::new))
                .join();
        double seconds = (System.nanoTime() - start) / 1e9;
        var totals = IntStream.range(0, Math.min(maps, tasks))
                .mapToObj(map -> fleet.getFirst().map("stats-" + map).getAsync(level))
                .toList();
        if (totals.stream().mapToDouble(total -> ((double[]) total.join())[0]).sum() != tasks) {
            throw new IllegalStateException("the tasks did not count once each");
        }
        System.out.printf("%s\t%.2f s\t%.0f tasks a second%n", level, seconds, tasks / seconds);
    }

    private CompletableFuture<Void> work(Muster worker, String level) {
        return worker.tasks(level, tasks).inBatchesOf(batch).runAsync(task -> {
            task.map("stats-" + task.index() % maps).merge(level, ones);
            return CompletableFuture.completedFuture(null);
        });
    }
}
