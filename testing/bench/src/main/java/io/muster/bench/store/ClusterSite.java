package io.muster.bench.store;

import io.muster.bench.options.BenchOptions;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.client.Namespace;
import io.muster.client.Namespaces;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;

/** A fresh namespace in a real cluster. Part 0 creates and drops it; the other parts wait for it to appear. */
public final class ClusterSite implements Site, AutoCloseable {
    private static final Duration LOOK_AGAIN = Duration.ofMillis(100);

    private final Supplier<Muster.Builder> clients;
    private final Supplier<Map<Integer, Long>> logBytesWritten;
    private final BenchOptions options;
    private final PrintWriter log;
    private final Muster owner;
    private final Namespace namespace;

    /** The supplier makes a new builder each time, which knows how to reach the cluster. */
    public ClusterSite(
            Supplier<Muster.Builder> clients,
            Supplier<Map<Integer, Long>> logBytesWritten,
            BenchOptions options,
            PrintWriter log)
            throws InterruptedException {
        this.clients = clients;
        this.logBytesWritten = logBytesWritten;
        this.options = options;
        this.log = log;
        owner = clients.get().connect();
        try {
            String name = Objects.requireNonNullElseGet(options.run(), () -> "bench-" + UUID.randomUUID());
            namespace = options.part() == 0 ? create(name) : awaitCreation(name);
        } catch (RuntimeException | InterruptedException e) {
            owner.close();
            throw e;
        }
        log.println("namespace " + namespace.name());
    }

    /** With a time to live, so that a bench that is killed leaves nothing behind for good. */
    private Namespace create(String name) {
        Namespaces namespaces = owner.namespaces();
        return options.keep() ? namespaces.create(name) : namespaces.create(name, options.lifetime());
    }

    private Namespace awaitCreation(String name) throws InterruptedException {
        Instant giveUp = Instant.now().plus(options.deadline());
        while (Instant.now().isBefore(giveUp)) {
            Optional<Namespace> found = owner.namespaces().find(name);
            if (found.isPresent()) {
                return found.get();
            }
            Thread.sleep(LOOK_AGAIN);
        }
        throw new FleetException("part 0 of the run " + name + " did not start within --deadline");
    }

    public Muster.Builder client() {
        return clients.get().namespace(namespace).deadline(options.deadline());
    }

    @Override
    public StoreCaller connect() {
        return new ClusterCaller(client().connect(), false);
    }

    @Override
    public StoreCaller connectAs(String name) {
        return new ClusterCaller(client().clientName(name).connect(), true);
    }

    @Override
    public Map<Integer, Long> logBytesWritten() {
        return logBytesWritten.get();
    }

    @Override
    public void close() {
        try (owner) {
            if (options.part() == 0 && !options.keep()) {
                owner.withDeadline(options.deadline()).namespaces().drop(namespace);
            }
        } catch (MusterException e) {
            // The report matters most when the cluster is in trouble, and the namespace will expire.
            log.println("could not drop the namespace: " + e.getMessage());
        }
    }
}
