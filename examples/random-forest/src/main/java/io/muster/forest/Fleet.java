package io.muster.forest;

import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.client.Namespace;
import io.muster.protocol.Status;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Stands in for a platform that runs workers and reruns those that die. Each has a virtual thread and a connection. */
public final class Fleet {
    private static final Duration CALL_DEADLINE = Duration.ofMinutes(2);

    private final Supplier<Muster.Builder> clients;
    private final Namespace namespace;
    private final Job job;
    private final Map<Integer, Muster> running = new ConcurrentHashMap<>();
    private final AtomicInteger reruns = new AtomicInteger();
    private final AtomicInteger levelsBegun = new AtomicInteger();

    /** Follows a run from the inside. */
    public interface Observer {
        /** Called by the first worker here to merge in a level. The round cannot end until this returns. */
        void inLevel(int level, int worker);
    }

    public Fleet(Supplier<Muster.Builder> clients, Namespace namespace, Job job) {
        this.clients = clients;
        this.namespace = namespace;
        this.job = job;
    }

    /** Runs these of the job's workers to the end. If one fails, stops the rest and throws its failure. */
    public void run(int[] workers, Observer observer) throws InterruptedException {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            ExecutorCompletionService<Integer> finished = new ExecutorCompletionService<>(threads);
            try {
                for (int worker : workers) {
                    finished.submit(() -> runUntilDone(worker, observer), worker);
                }
                for (int left = workers.length; left > 0; left--) {
                    finished.take().get();
                }
            } catch (ExecutionException e) {
                throw e.getCause() instanceof RuntimeException failure
                        ? failure
                        : new IllegalStateException(e.getCause());
            } finally {
                threads.shutdownNow();
            }
        }
    }

    /** Cuts a worker off wherever it is, even in mid-call. It loses all it knew, and is run again under its name. */
    public void kill(int worker) {
        Muster muster = running.remove(worker);
        if (muster != null) {
            muster.close();
        }
    }

    /** How many times a worker was killed and run again. */
    public int reruns() {
        return reruns.get();
    }

    private void runUntilDone(int worker, Observer observer) {
        IntConsumer afterMerge = level -> {
            if (levelsBegun.getAndAccumulate(level + 1, Math::max) <= level) {
                observer.inLevel(level, worker);
            }
        };
        while (true) {
            try (Muster muster = connect(worker)) {
                running.put(worker, muster);
                new Worker(muster, job, worker, afterMerge).run();
                return;
            } catch (MusterException e) {
                boolean wasKilled = running.remove(worker) == null;
                // Superseded: another run has checkpointed further on, perhaps a killed one whose call landed late.
                if (wasKilled) {
                    reruns.incrementAndGet();
                } else if (e.status() != Status.SUPERSEDED) {
                    throw e;
                }
            }
        }
    }

    private Muster connect(int worker) {
        return clients.get()
                .namespace(namespace)
                .clientName("worker-" + worker)
                .deadline(CALL_DEADLINE)
                .build();
    }
}
