package io.muster.server;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Semaphore;

/**
 * Shares out the process's file descriptors, so that a storm of clients leaves some for peers and for the log. A quarter
 * is kept back, up to a few thousand. Half of that is for connections that are not clients or have yet to say.
 */
final class Descriptors {
    private static final int MAX_RESERVE = 8192;
    private static final int ASSUMED_LIMIT = 1 << 16;

    private final int maxClients;
    private final Semaphore clients;
    private final Semaphore accepted;

    Descriptors(int limit) {
        int reserve = Math.min(limit / 4, MAX_RESERVE);
        maxClients = limit - reserve;
        clients = new Semaphore(maxClients);
        accepted = new Semaphore(maxClients + reserve / 2);
    }

    static Descriptors ofThisProcess() {
        return new Descriptors(
                ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                        ? Math.clamp(unix.getMaxFileDescriptorCount(), 0, Integer.MAX_VALUE)
                        : ASSUMED_LIMIT);
    }

    int openClients() {
        return maxClients - clients.availablePermits();
    }

    int maxClients() {
        return maxClients;
    }

    boolean areHalfFree() {
        return clients.availablePermits() >= maxClients / 2;
    }

    /** One permit for each client's connection. */
    Semaphore clients() {
        return clients;
    }

    /** One permit for each accepted connection of any kind. */
    Semaphore accepted() {
        return accepted;
    }
}
