package io.muster.bench.workload;

import io.muster.bench.store.Site;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongBinaryOperator;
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
        latestRound = Math.max(latestRound, round);
    }

    /** For the node that logged the most. Call it when the last round is over. */
    synchronized long bytesPerRound() {
        return perRound(Math::max);
    }

    synchronized long bytesPerRoundOfAll() {
        return perRound(Long::sum);
    }

    private long perRound(LongBinaryOperator overNodes) {
        if (before == null) {
            return 0;
        }
        Map<Integer, Long> then = before.join();
        long bytes = site.logBytesWritten().entrySet().stream()
                .mapToLong(now -> now.getValue() - then.getOrDefault(now.getKey(), now.getValue()))
                .reduce(0, overNodes);
        return bytes / (latestRound - firstRound + 1);
    }
}
