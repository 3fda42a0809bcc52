package io.muster.faults.load;

import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.faults.record.Recorder;
import io.muster.simulation.check.ClusterTime;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.workload.LeaseContest;
import io.muster.simulation.workload.LeaseContest.Closing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs the simulator's {@link LeaseContest} on a real cluster, several times a second. */
public final class LeaseLoad implements Load, LeaseContest.Host {
    /** Also how long {@code close} tries. */
    private static final Duration DEADLINE = Duration.ofSeconds(5);

    private final Supplier<Muster.Builder> clients;
    private final Dice dice;
    private final User auditor;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().factory());
    private final List<LeaseContest> contests = new ArrayList<>();
    private final Queue<String> violations = new ConcurrentLinkedQueue<>();
    private final Map<String, Long> counts = new ConcurrentSkipListMap<>();
    private final CountDownLatch finished = new CountDownLatch(1);
    private volatile boolean finishing;

    public LeaseLoad(Supplier<Muster.Builder> clients, Dice dice) {
        this.clients = clients;
        this.dice = dice;
        auditor = new User(clients.get().deadline(Recorder.DEADLINE).build());
        after(0, this::startNext);
    }

    private void startNext() {
        if (!finishing) {
            contests.add(new LeaseContest(this, auditor, "stock-" + contests.size(), dice.split()));
            after(dice.nextLong(150), this::startNext);
        } else if (contests.stream().allMatch(LeaseContest::isOver)) {
            judge(0);
        } else {
            after(100, this::startNext);
        }
    }

    private void judge(int index) {
        if (index == contests.size()) {
            finished.countDown();
            return;
        }
        contests.get(index).judge(found -> {
            violations.addAll(found);
            judge(index + 1);
        });
    }

    @Override
    public void finish() throws InterruptedException {
        finishing = true;
        if (!finished.await(2 * Recorder.DEADLINE.toSeconds(), TimeUnit.SECONDS)) {
            violations.add("the contests for leases did not end");
        }
        thread.shutdownNow();
        auditor.muster.close();
    }

    /** Complete once it has finished. */
    public List<String> violations() {
        return List.copyOf(violations);
    }

    public long timesSeen(String event) {
        return counts.getOrDefault(event, 0L);
    }

    @Override
    public LeaseContest.Client connect() {
        return new User(clients.get().deadline(DEADLINE).build());
    }

    @Override
    public ClusterTime time() {
        return new ClusterTime(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }

    @Override
    public void after(long millis, Runnable work) {
        Runnable guarded = () -> {
            try {
                work.run();
            } catch (RuntimeException e) {
                violations.add(e.toString());
                finished.countDown();
            }
        };
        var unused = thread.schedule(guarded, millis, TimeUnit.MILLISECONDS);
    }

    @Override
    public void count(String event) {
        counts.merge(event, 1L, Long::sum);
    }

    private final class User implements LeaseContest.Client {
        private final Muster muster;
        private int unanswered;

        User(Muster muster) {
            this.muster = muster;
        }

        @Override
        public Muster muster() {
            return muster;
        }

        @Override
        public void follow(CompletableFuture<?> call, Consumer<ModelResult> next) {
            unanswered++;
            var unused = call.whenComplete((value, failure) -> after(0, () -> {
                unanswered--;
                Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                next.accept(cause == null ? ModelResult.ok(value) : ModelResult.of((MusterException) cause, false));
            }));
        }

        @Override
        public void close(Consumer<Closing> next) {
            Thread.startVirtualThread(() -> {
                try {
                    long began = System.nanoTime();
                    muster.close();
                    boolean wasPrompt = System.nanoTime() - began < DEADLINE.toNanos();
                    onceAnswered(() -> next.accept(wasPrompt ? Closing.PROMPT : Closing.SLOW));
                } catch (MusterException _) {
                    onceAnswered(() -> next.accept(Closing.THREW));
                }
            });
        }

        private void onceAnswered(Runnable work) {
            after(1, () -> {
                if (unanswered == 0) {
                    work.run();
                } else {
                    onceAnswered(work);
                }
            });
        }
    }
}
