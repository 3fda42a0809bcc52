package io.muster.faults.load;

import io.muster.client.MusterException;
import io.muster.faults.record.Recorder;
import io.muster.faults.record.RecordingCaller;
import io.muster.protocol.Status;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.model.Shape;
import io.muster.simulation.model.Vector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** One run of one named worker's program, from its last checkpoint, on a thread and a connection of its own. */
public final class WorkerRun {
    /** The tally that only calls after a chain's failure would raise. */
    public static final String AFTER_A_FAILURE = "after-a-failure";

    private static final int ROUNDS_PER_CHECKPOINT = 7;
    private static final int ROUNDS_PER_PEEK = 4;
    private static final long THINKING_NANOS = 10_000_000;
    private static final Set<Status> WORTH_REPEATING = EnumSet.of(Status.NO_ANSWER, Status.NOT_SENT, Status.NO_ROOM);

    private final TrainingLoad job;
    private final int number;
    private final RecordingCaller caller;
    private volatile CompletableFuture<?> thaw = CompletableFuture.completedFuture(null);
    private volatile boolean killed;
    private int latestRound = -1;

    WorkerRun(TrainingLoad job, Recorder recorder, int number) {
        this.job = job;
        this.number = number;
        String name = job.nameOf("worker-" + number);
        caller = recorder.caller(name, true, client -> client.clientName(name));
        Thread.startVirtualThread(this::run);
    }

    /** Ends the run wherever it is, perhaps with a call under way. */
    public void kill() {
        killed = true;
        caller.close();
    }

    /** The program makes no further call until then, though the world moves on. */
    public void freezeUntil(CompletableFuture<?> event) {
        thaw = event;
    }

    private void run() {
        try (caller) {
            while (!playToTheEnd()) {
                LockSupport.parkNanos(THINKING_NANOS);
            }
            job.completionOf(number).complete(null);
        } catch (RuntimeException e) {
            if (!killed) {
                job.completionOf(number).completeExceptionally(e);
            }
        }
    }

    /** False if another run has overtaken this one, which must not just stop: that other may be killed next. */
    private boolean playToTheEnd() {
        try {
            int round = insist(() -> caller.muster().resume())
                    .map(state -> ByteBuffer.wrap(state).getInt())
                    .orElse(0);
            if (round <= latestRound) {
                throw new IllegalStateException("worker " + number + " was SUPERSEDED in round " + latestRound
                        + ", which no checkpoint covers");
            }
            while (job.mayBegin(round)) {
                latestRound = round;
                play(round++);
                if (round % ROUNDS_PER_CHECKPOINT == 0) {
                    checkpoint(round);
                }
            }
            return true;
        } catch (Stopped e) {
            if (e.status != Status.SUPERSEDED) {
                throw e;
            }
            return false;
        }
    }

    private void play(int round) {
        long tree = call(round, Shape.increment(job.nameOf("trees"))).number();
        LockSupport.parkNanos(THINKING_NANOS);
        String stats = job.nameOf("stats-" + round % 5);
        if (ThreadLocalRandom.current().nextInt(ROUNDS_PER_PEEK) == 0) { // So runs of one worker differ in their reads.
            ModelRequest peek = Shape.total(stats, "round-" + round);
            insist(() -> resultOf(caller.send(peek, round + "/peek").join()));
        }
        List<ModelRequest> rest = List.of(
                Shape.merge(stats, "round-" + round, histogram(tree)),
                round % 2 == 0
                        ? Shape.arrive(job.nameOf("anonymous"), job.workers())
                        : Shape.arrive(job.nameOf("numbered"), job.workers(), number, round / 2),
                Shape.total(stats, "round-" + round));
        if (job.style() == TrainingLoad.Style.ONE_BY_ONE) {
            rest.forEach(request -> call(round, request));
        } else if (job.style() == TrainingLoad.Style.LARGE) {
            List<ModelRequest> withSecondMerge = new ArrayList<>(rest);
            withSecondMerge.addFirst(Shape.merge(job.nameOf("copies-" + round % 3), "round-" + round, histogram(tree)));
            checkTotal(round, chain(round, withSecondMerge, 2));
        } else {
            checkTotal(round, chain(round, rest, 0));
        }
        if (job.style() == TrainingLoad.Style.LARGE) {
            breakAChain(round);
        }
    }

    /** The obstacle is cleared afterwards, so only its record stops a rerun's chain from going on. In odd
     * rounds it is met side by side with the call before it. */
    private void breakAChain(int round) {
        String obstacle = "obstacle-" + number + "-" + round;
        List<ModelRequest> requests = List.of(
                Shape.increment("before-a-failure"),
                ModelRequest.of("latch", obstacle, "count-down"),
                Shape.increment(AFTER_A_FAILURE));
        insist(() -> {
            Exchange last = caller.chain(requests, round % 2 == 0 ? 0 : 2, request -> round + "/" + request.name())
                    .getLast();
            return last.result().status() == Status.FAILED ? last.result() : resultOf(last);
        });
        call(round, ModelRequest.of("latch", obstacle, "init", 1));
    }

    private Vector histogram(long tree) {
        return Vector.of(new SplittableRandom(tree)
                .longs(job.style().histogramLength, 0, 1000)
                .toArray());
    }

    /** In the record a chain's calls overlap, so it alone would not show an arrival that came before its merge. */
    private void checkTotal(int round, ModelResult total) {
        Vector right = LongStream.rangeClosed(1, job.workers())
                .mapToObj(place -> histogram((long) round * job.workers() + place))
                .reduce((left, more) -> left.combine(more, Long::sum))
                .orElseThrow();
        if (!right.equals(total.value())) {
            throw new IllegalStateException(
                    "worker " + number + "'s chain read " + total + " in round " + round + ", not " + right);
        }
    }

    private void checkpoint(int round) {
        insist(() -> {
            caller.muster()
                    .checkpoint(ByteBuffer.allocate(Integer.BYTES).putInt(round).array());
            return round;
        });
    }

    private ModelResult call(int round, ModelRequest request) {
        return insist(() -> resultOf(caller.send(request, step(round, request)).join()));
    }

    private ModelResult chain(int round, List<ModelRequest> requests, int sideBySide) {
        return insist(() -> resultOf(caller.chain(requests, sideBySide, request -> step(round, request))
                .getLast()));
    }

    private static String step(int round, ModelRequest request) {
        return round + "/" + request.method() + "/" + request.name();
    }

    private static ModelResult resultOf(Exchange exchange) {
        if (!exchange.isOk()) {
            throw new Stopped(exchange.result().status(), exchange.toString());
        }
        return exchange.result();
    }

    /** A named client repeats a call that had no outcome. */
    private <T> T insist(Supplier<T> call) {
        while (true) {
            thaw.join();
            Stopped failure;
            try {
                return call.get();
            } catch (MusterException e) {
                failure = new Stopped(e.status(), e.toString());
            } catch (Stopped e) {
                failure = e;
            }
            if (killed || job.completionOf(number).isDone() || !WORTH_REPEATING.contains(failure.status)) {
                throw failure;
            }
            LockSupport.parkNanos(THINKING_NANOS);
        }
    }

    private static final class Stopped extends RuntimeException {
        private static final long serialVersionUID = 1;

        final Status status;

        Stopped(Status status, String message) {
            super(message);
            this.status = status;
        }
    }
}
