package io.muster.faults.net;

import java.util.HashSet;
import java.util.Set;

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

    public synchronized void cut(String from, String to) {
        cuts.add(new Way(from, to));
    }

    /** Both ways, and only on the connections for bulk data. */
    public synchronized void stallBulkOf(String node) {
        stalledBulk.add(node);
    }

    public synchronized void heal() {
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
