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

    public synchronized void cut(String from, String to) {
        cuts.add(new Way(from, to));
    }

    public synchronized void heal() {
        cuts.clear();
        notifyAll();
    }

    synchronized void awaitOpen(String from, String to) throws InterruptedException {
        while (cuts.contains(new Way(from, to))) {
            wait();
        }
    }
}
