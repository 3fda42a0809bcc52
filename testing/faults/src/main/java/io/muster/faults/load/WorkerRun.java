package io.muster.faults.load;

import io.muster.client.MusterException;
import io.muster.faults.record.Recorder;
import io.muster.faults.record.RecordingCaller;
import io.muster.protocol.Status;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.model.Shape;
import io.muster.simulation.workload.TrainingWorker;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Runs a {@link TrainingWorker} against a real cluster, on a thread and a connection of its own. */
public final class WorkerRun implements TrainingWorker.Host {
    /** The tally that only calls after a chain's failure would raise. */
    public static final String AFTER_A_FAILURE = "after-a-failure";

    private static final long THINKING_NANOS = 10_000_000;
    private static final Set<Status> WORTH_REPEATING = EnumSet.of(Status.NO_ANSWER, Status.NOT_SENT, Status.NO_ROOM);

    private final TrainingLoad job;
    private final int number;
    private final RecordingCaller caller;

    /** The next round waits here for the last one's calls to return, so that the stack stays shallow. */
    private final Queue<Runnable> steps = new ArrayDeque<>();

    private volatile CompletableFuture<?> thaw = CompletableFuture.completedFuture(null);
    private volatile boolean killed;
    private int latestRound = -1;

    WorkerRun(TrainingLoad job, Recorder recorder, int number) {
        this.job = job;
        this.number = number;
        String name = job.plan().prefix() + "worker-" + number;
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
        } catch (RuntimeException | Violation e) {
            if (!killed || e instanceof Violation) {
                job.completionOf(number).completeExceptionally(e);
            }
        }
    }

    /** False if another run has overtaken this one, which must not just stop: that other may be killed next. */
    private boolean playToTheEnd() {
        try {
            Dice dice = new Dice(ThreadLocalRandom.current().nextLong());
            new TrainingWorker(this, job.plan(), number, dice).resume();
            while (!steps.isEmpty()) {
                steps.remove().run();
            }
            return true;
        } catch (Stopped e) {
            if (e.status != Status.SUPERSEDED) {
                throw e;
            }
            return false;
        }
    }

    @Override
    public void resume(IntConsumer next) {
        int round = insist(() -> caller.muster().resume())
                .map(state -> ByteBuffer.wrap(state).getInt())
                .orElse(0);
        if (round <= latestRound) {
            throw new IllegalStateException(
                    "worker " + number + " was SUPERSEDED in round " + latestRound + ", which no checkpoint covers");
        }
        next.accept(round);
    }

    @Override
    public void checkpoint(int round, Runnable next) {
        insist(() -> {
            caller.muster()
                    .checkpoint(ByteBuffer.allocate(Integer.BYTES).putInt(round).array());
            return round;
        });
        next.run();
    }

    @Override
    public void beginRound(int round, Runnable next) {
        if (job.mayBegin(round)) {
            latestRound = round;
            if (job.breaksChains()) {
                breakAChain(round);
            }
            steps.add(next);
        }
    }

    @Override
    public void think(Runnable next) {
        LockSupport.parkNanos(THINKING_NANOS);
        next.run();
    }

    @Override
    public void call(ModelRequest request, String step, Consumer<ModelResult> next) {
        next.accept(insist(() -> resultOf(caller.send(request, step).join())));
    }

    @Override
    public void look(ModelRequest read, Runnable next) {
        insist(() -> resultOf(caller.call(read)));
        next.run();
    }

    @Override
    public void chain(
            List<List<ModelRequest>> stages, Function<ModelRequest, String> step, Consumer<List<ModelResult>> next) {
        List<ModelRequest> requests = stages.stream().flatMap(List::stream).toList();
        int first = stages.getFirst().size();
        next.accept(insist(() -> {
            List<Exchange> exchanges = caller.chain(requests, first > 1 ? first : 0, step);
            resultOf(exchanges.getLast());
            return exchanges.stream().map(Exchange::result).toList();
        }));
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
        call(ModelRequest.of("latch", obstacle, "init", 1), round + "/init", _ -> {});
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
