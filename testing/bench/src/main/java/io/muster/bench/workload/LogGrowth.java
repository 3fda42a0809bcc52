package io.muster.bench.workload;

import io.muster.bench.store.Site;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** How much a node logs for a round, from the first measured round to the end. Thread-safe. */
final class LogGrowth {
    private final Site site;
    private @Nullable CompletableFuture<Map<Integer, Long>> before;
    private long firstRound;
    private long latestRound;

    LogGrowth(Site site) {
        this.site = site;
    }

    /** Called as each measured round begins, on a thread that must not wait. */
    synchronized void beginRound(long round) {
        if (before == null) {
            before = CompletableFuture.supplyAsync(site::logBytesWritten, Thread::startVirtualThread);
            firstRound = round;
        }
        latestRound = round;
    }

    /** For the node that logged the most. Call it when the last round is over. */
    synchronized long bytesPerRound() {
        if (before == null) {
            return 0;
        }
        Map<Integer, Long> then = before.join();
        long most = site.logBytesWritten().entrySet().stream()
                .mapToLong(now -> now.getValue() - then.getOrDefault(now.getKey(), now.getValue()))
                .reduce(0, Math::max);
        return most / (latestRound - firstRound + 1);
    }
}
