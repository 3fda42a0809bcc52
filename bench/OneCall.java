import io.muster.client.Muster;

/** The Java program that {@code bench/first-result} times. */
public final class OneCall {
    private OneCall() {}

    public static void main(String[] arguments) {
        try (Muster muster = Muster.connect(System.getenv("MUSTER_CLUSTER"))) {
            muster.counter("first-result").incrementAndGet();
        }
    }
}
