import io.muster.client.Counter;
import io.muster.client.Credentials;
import io.muster.client.Muster;
import io.muster.client.OwnObject;
import io.muster.split.BestSplit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Times the deployed example type beside a counter, for {@code bench/wide}. */
final class UserTypeCalls {
    private static final long NANOS = 1_000_000_000;
    private static final int UNDER_WAY = 1000;

    public static void main(String[] arguments) {
        Muster.Builder builder = Muster.builder().addresses(System.getenv("MUSTER_CLUSTER"));
        Credentials.fromEnvironment().ifPresent(builder::credentials);
        try (Muster muster = builder.connect()) {
            Counter counter = muster.counter("beside");
            OwnObject<BestSplit> split = muster.object(BestSplit.class, "split");
            split.proxy().offer(1, 0.5, 1);
            BestSplit.Split best = new BestSplit.Split(1, 0.5, 1);
            System.out.println("call\tmedian ms\tcalls a second");
            time("counter add", () -> counter.addAndGetAsync(0), 0L);
            time("counter get", counter::getAsync, 0L);
            time("best-split offer", () -> split.callAsync(it -> it.offer(2, 0.5, 0)), false);
            time("best-split best", () -> split.callAsync(BestSplit::best), best);
            time("best-split awaitBest", () -> split.callAsync(it -> it.awaitBest(1)), best);
        }
    }

    private static void time(String label, Supplier<CompletableFuture<?>> call, Object expected) {
        medianSeconds(call, UNDER_WAY, expected); // Warms the compilers up.
        double rate = UNDER_WAY / medianSeconds(call, UNDER_WAY, expected);
        System.out.printf("%s\t%.2f\t%.0f%n", label, 1e3 * medianSeconds(call, 1, expected), rate);
    }

    private static double medianSeconds(Supplier<CompletableFuture<?>> call, int atOnce, Object expected) {
        List<Long> times = new ArrayList<>();
        for (long end = System.nanoTime() + NANOS; System.nanoTime() < end; ) {
            long start = System.nanoTime();
            for (CompletableFuture<?> answer : Stream.generate(call).limit(atOnce).toList()) {
                if (!expected.equals(answer.join())) {
                    throw new AssertionError("expected " + expected + ", not " + answer.join());
                }
            }
            times.add(System.nanoTime() - start);
        }
        times.sort(null);
        return times.get(times.size() / 2) / 1e9;
    }
}
