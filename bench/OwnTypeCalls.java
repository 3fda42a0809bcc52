import io.muster.client.Muster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** The twin of calls.py. Run it with: java -cp cli/target/run/muster.jar python/bench/Calls.java */
final class Calls {
    private static final long NANOS = 400_000_000;

    public static void main(String[] arguments) {
        String node = System.getenv("MUSTER_CLUSTER").split(",")[0];
        try (Muster client = Muster.builder().addresses(node).pinned().connect()) {
            for (int size : new int[] {8, 1 << 10, 64 << 10, 1 << 20, 16 << 20}) {
                byte[] data = new byte[size];
                new Random().nextBytes(data);
                time(client, "" + size, data);
            }
            for (int length : new int[] {1 << 10, 1 << 20}) {
                time(client, "longs " + length, LongStream.range(0, length).map(i -> i % 1000).toArray());
            }
        }
    }

    private static void time(Muster client, String label, Object value) {
        Supplier<Object> set = () -> client.call("value", "bench-value", "set", value);
        medianMicros(set, null); // Warms the compiler up.
        System.out.println("set " + label + "\t" + medianMicros(set, null));
        System.out.println("get " + label + "\t" + medianMicros(client.value("bench-value")::get, value));
    }

    private static long medianMicros(Supplier<Object> call, Object expected) {
        List<Long> times = new ArrayList<>();
        for (long end = System.nanoTime() + NANOS; System.nanoTime() < end || times.size() < 9; ) {
            long start = System.nanoTime();
            Object result = call.get();
            times.add(System.nanoTime() - start);
            if (!Objects.deepEquals(result, expected)) {
                throw new AssertionError("a wrong result");
            }
        }
        Collections.sort(times);
        return times.get(times.size() / 2) / 1000;
    }
}
