package io.muster.protocol.net;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Internal: finds hosts' addresses without ever making its caller wait for a name server. A look-up cannot be
 * interrupted, so each name has at most one, on a thread of its own, which runs on when its callers have given up.
 */
public final class HostResolver {
    private static final Executor THREADS = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "muster-resolver");
        thread.setDaemon(true);
        return thread;
    });

    public static final HostResolver SYSTEM = new HostResolver(host -> List.of(InetAddress.getAllByName(host)));

    private final Resolver resolver;
    private final Map<String, CompletableFuture<Void>> underWay = new ConcurrentHashMap<>();
    private final Map<String, List<InetAddress>> lastFound = new ConcurrentHashMap<>();

    public interface Resolver {
        List<InetAddress> resolve(String host) throws UnknownHostException;
    }

    public HostResolver(Resolver resolver) {
        this.resolver = resolver;
    }

    /**
     * All of a host's addresses, in random order. If the look-up fails or takes longer than {@code patience}, they are
     * those that it last had, and without any it fails with an {@link UnknownHostException}.
     */
    public CompletableFuture<List<InetAddress>> lookUp(String host, Duration patience) {
        CompletableFuture<List<InetAddress>> answer = new CompletableFuture<>();
        var unused = shared(host)
                .copy()
                .orTimeout(patience.toNanos(), TimeUnit.NANOSECONDS)
                .whenComplete((ended, failure) -> {
                    List<InetAddress> addresses = new ArrayList<>(lastFound.getOrDefault(host, List.of()));
                    Collections.shuffle(addresses);
                    if (addresses.isEmpty()) {
                        answer.completeExceptionally(new UnknownHostException(
                                failure instanceof TimeoutException
                                        ? "no answer from the name server"
                                        : "unknown host"));
                    } else {
                        answer.complete(addresses);
                    }
                });
        return answer;
    }

    /** Completes when the look-up has ended, well or not. */
    private CompletableFuture<Void> shared(String host) {
        CompletableFuture<Void> mine = new CompletableFuture<>();
        CompletableFuture<Void> earlier = underWay.putIfAbsent(host, mine);
        if (earlier != null) {
            return earlier;
        }
        THREADS.execute(() -> {
            try {
                lastFound.put(host, resolver.resolve(host));
            } catch (UnknownHostException unknown) {
                // What was found before stands.
            } finally {
                underWay.remove(host);
                mine.complete(null);
            }
        });
        return mine;
    }
}
