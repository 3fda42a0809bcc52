import io.muster.client.Counter;
import io.muster.client.Muster;
import io.muster.client.Namespace;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import yardstick.Options;
import yardstick.Target;

/** Lets the yardstick drive a running Muster cluster through the public client, in a fresh namespace. */
public final class MusterTarget implements Target {
    private static final Duration NAMESPACE_TTL = Duration.ofHours(2);
    private static final int PROBES = 1001;

    private Muster[] clients;
    private String[] names;
    private Namespace namespace;
    private int parties;

    @Override
    public void connect(List<String> addresses, Options options) {
        try (Muster owner = Muster.builder().addresses(addresses).connect()) {
            namespace = owner.namespaces().create("yardstick-" + UUID.randomUUID(), NAMESPACE_TTL);
        }
        parties = options.callers();
        names = IntStream.range(0, options.keys()).mapToObj(key -> "c" + key).toArray(String[]::new);
        clients = IntStream.range(0, options.connections(parties))
                .parallel()
                .mapToObj(number -> client(addresses).connect())
                .toArray(Muster[]::new);
        if (options.solo()) {
            clients[0].close();
            clients[0] = client(List.of(findPrimary(addresses))).pinned().connect();
        }
    }

    /** The client's own deadline stays, whatever --timeout-ms says: it retries by itself, exactly once. */
    private Muster.Builder client(List<String> addresses) {
        return Muster.builder().addresses(addresses).namespace(namespace);
    }

    /** The public client does not name primaries, but the counter's is the node that answers without a further hop. */
    private String findPrimary(List<String> addresses) {
        List<Muster> pinned = addresses.stream()
                .map(address -> client(List.of(address)).pinned().connect())
                .toList();
        long[][] nanos = new long[pinned.size()][PROBES];
        for (int probe = 0; probe < PROBES; probe++) {
            for (int node = 0; node < pinned.size(); node++) {
                Counter counter = pinned.get(node).counter(names[0]);
                long began = System.nanoTime();
                counter.get();
                nanos[node][probe] = System.nanoTime() - began;
            }
        }
        pinned.forEach(Muster::close);
        Arrays.stream(nanos).forEach(Arrays::sort);
        String primary = IntStream.range(0, nanos.length)
                .boxed()
                .min(Comparator.comparingLong(node -> nanos[node][PROBES / 2]))
                .map(addresses::get)
                .orElseThrow();
        System.err.println("caller 0 connects to " + primary);
        return primary;
    }

    @Override
    public void increment(int caller, int key, Reply reply) {
        deliver(clients[caller % clients.length].counter(names[key]).incrementAndGetAsync(), reply);
    }

    @Override
    public void arrive(int caller, int round, Reply reply) {
        deliver(clients[caller % clients.length].barrier("step", parties).awaitAsync(), reply);
    }

    /** The yardstick sends the next call from the reply, so an answer that is already here goes to another thread. */
    private static void deliver(CompletableFuture<Long> answer, Reply reply) {
        if (answer.isDone()) {
            answer.whenCompleteAsync((value, failure) -> reply(value, failure, reply), ForkJoinPool.commonPool());
        } else {
            answer.whenComplete((value, failure) -> reply(value, failure, reply));
        }
    }

    private static void reply(Long value, Throwable failure, Reply reply) {
        if (failure == null) {
            reply.ok(value);
        } else {
            reply.fail(failure);
        }
    }

    @Override
    public int connections() {
        return clients.length;
    }
}
