package io.muster.faults.net;

import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/**
 * Which ways are cut between the nodes behind {@link Proxy proxies}, known by their advertised addresses. Bytes that
 * meet a cut are held until it heals, as TCP would send lost packets again. Thread-safe.
 */
public final class Switchboard {
    /** Stands for everyone who is not a node. */
    public static final String CLIENTS = "clients";

    private record Way(String from, String to) {}

    private final Set<Way> cuts = new HashSet<>();
    private final Set<String> stalledBulk = new HashSet<>();
    private final Map<String, IntFunction<Duration>> slowed = new ConcurrentHashMap<>();

    public synchronized void cut(String from, String to) {
        cuts.add(new Way(from, to));
    }

    /** Both ways, and only on the connections for bulk data. */
    public synchronized void stallBulkOf(String node) {
        stalledBulk.add(node);
    }

    /** Each of the node's connections with its peers takes this long to pass on so many bytes, either way. */
    public void slow(String node, IntFunction<Duration> timeForBytes) {
        slowed.put(node, timeForBytes);
    }

    void carry(String from, String to, int bytes) throws InterruptedException {
        IntFunction<Duration> time = slowed.getOrDefault(from, slowed.get(to));
        if (time != null && !from.equals(CLIENTS) && !to.equals(CLIENTS)) {
            Thread.sleep(time.apply(bytes));
        }
    }

    public synchronized void heal() {
        slowed.clear();
        stalledBulk.clear();
        cuts.clear();
        notifyAll();
    }

    synchronized void awaitOpen(String from, String to, boolean bulk) throws InterruptedException {
        while (cuts.contains(new Way(from, to)) || (bulk && (stalledBulk.contains(from) || stalledBulk.contains(to)))) {
            wait();
        }
    }
}
