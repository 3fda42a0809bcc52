package io.muster.simulation.programs;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.protocol.Status;
import io.muster.simulation.programs.Program.Instruction;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of a {@link Program}, which deals with failures as the manual says. */
final class WorkerRun {
    private static final Duration LIMIT = Duration.ofMillis(30);

    final DirectCluster.ClientProcess process;
    int checkpointsAfterNoRoom;
    int checkpointsRefused;

    private final DirectCluster cluster;
    private final Muster worker;
    private final Muster driver;
    private final Program program;
    private final RandomGenerator random;
    private final boolean hasLimits;

    /** What all runs were told of each change, by its place in the program. */
    private final Map<Integer, Object> told;

    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
    private boolean mustRepeat;
    private int next;
    private long register;
    private long lease;

    WorkerRun(
            DirectCluster cluster,
            Muster driver,
            Program program,
            Map<Integer, Object> told,
            RandomGenerator random,
            boolean hasLimits) {
        this.cluster = cluster;
        this.driver = driver;
        this.program = program;
        this.told = told;
        this.random = random;
        this.hasLimits = hasLimits;
        process = cluster.start("worker");
        worker = process.muster;
        watch(worker.resumeAsync().thenAccept(saved -> {
            saved.map(ByteBuffer::wrap).ifPresent(state -> {
                next = state.getInt();
                register = state.getLong();
                lease = state.getLong();
            });
            goOn();
        }));
    }

    boolean hasEnded() {
        return finished.isDone() || !process.isAlive();
    }

    /** Throws whatever went wrong. */
    boolean hasFinished() {
        return finished.getNow(false);
    }

    /** What the instructions before this place add to the counter. */
    static long added(Program program, Map<Integer, Object> told, int before, int counter) {
        long sum = 0;
        for (int at = 0; at < before; at++) {
            Instruction instruction = program.instructions().get(at);
            int own = instruction.counter() == counter ? 1 : 0;
            switch (instruction.kind()) {
                case ADD, STEP, GATED_CHAIN -> sum += own;
                case WIDE_CHAIN -> sum += own + 1;
                case TRY_ACQUIRE -> at += OptionalLong.empty().equals(told.get(at)) ? 2 : 0;
                default -> {}
            }
        }
        return sum;
    }

    private void goOn() {
        if (next == program.instructions().size()) {
            finished.complete(true);
        } else if (process.isAlive()) {
            watch(request(program.instructions().get(next)).handle((_, thrown) -> {
                Throwable failure = thrown instanceof CompletionException ? thrown.getCause() : thrown;
                if (failure == null) {
                    next++;
                    mustRepeat = false;
                    goOn();
                } else {
                    recover(failure);
                }
                return failure;
            }));
        }
    }

    private CompletableFuture<?> request(Instruction instruction) {
        String counter = "counter-" + instruction.counter();
        CompletableFuture<?> skipped = CompletableFuture.completedFuture(true);
        return switch (instruction.kind()) {
            case ADD -> worker.counter(counter).incrementAndGetAsync().thenAccept(this::agree);
            case STEP ->
                worker.step("step-" + next)
                        .counter(counter)
                        .incrementAndGetAsync()
                        .thenAccept(this::agree);
            case READ ->
                worker.counter(counter).getAsync().thenAccept(value -> {
                    assertThat(value).isGreaterThanOrEqualTo(added(program, told, next, instruction.counter()));
                    register = value;
                });
            case OPTIONAL_READ ->
                random.nextBoolean() && !mustRepeat
                        ? skipped
                        : worker.counter(counter).getAsync();
            case OPTIONAL_WAIT ->
                random.nextBoolean() && !mustRepeat
                        ? skipped
                        : worker.value("settings").awaitAsync();
            case STORE -> worker.value("stored").setAsync(register);
            case GATED_CHAIN -> gatedChain(counter);
            case WIDE_CHAIN -> wideChain(counter);
            case TRY_ACQUIRE ->
                worker.semaphore("lock").tryAcquireAsync(1, LIMIT).thenAccept(granted -> {
                    agree(granted);
                    lease = granted.orElse(0);
                    next += granted.isPresent() ? 0 : 2;
                });
            case RELEASE -> worker.semaphore("lock").releaseAsync(lease).thenRun(() -> lease = 0);
            case CHECKPOINT -> checkpoint(next + 1);
        };
    }

    private CompletableFuture<?> gatedChain(String counter) {
        String gate = "gate-" + next;
        cluster.after(50, () -> watch(driver.latch(gate).initAsync(0)));
        return (hasLimits ? worker.withWaitLimit(LIMIT) : worker)
                .chainAsync(chain -> {
                    var unused = chain.latch(gate).awaitAsync();
                    return chain.counter(counter).incrementAndGetAsync();
                })
                .thenAccept(this::agree);
    }

    private CompletableFuture<?> wideChain(String counter) {
        List<CompletableFuture<Long>> adds = new ArrayList<>();
        return worker.chainAsync(chain -> {
                    adds.add(chain.counter(counter).incrementAndGetAsync());
                    chain.sideBySide(() -> {
                        for (int each = 0; each < Program.COUNTERS; each++) {
                            adds.add(chain.counter("counter-" + each).incrementAndGetAsync());
                        }
                    });
                    return chain.counter(counter).getAsync();
                })
                .thenRun(() -> agree(adds.stream().map(CompletableFuture::join).toList()));
    }

    private CompletableFuture<Void> checkpoint(int place) {
        return worker.checkpointAsync(ByteBuffer.allocate(Integer.BYTES + 2 * Long.BYTES)
                .putInt(place)
                .putLong(register)
                .putLong(lease)
                .array());
    }

    private void recover(Throwable failure) {
        mustRepeat = true;
        Status status = failure instanceof MusterException refusal ? refusal.status() : null;
        boolean atCheckpoint = program.instructions().get(next).kind() == Program.Kind.CHECKPOINT;
        if (status == Status.WAIT_LIMIT) {
            goOn();
        } else if (status == Status.NO_ROOM && (atCheckpoint || random.nextInt(3) == 0)) {
            goOn();
        } else if (status == Status.NO_ROOM) {
            watch(checkpoint(next).handle((_, thrown) -> {
                checkpointed(thrown);
                return thrown;
            }));
        } else if (status == Status.SUPERSEDED || (status == Status.CONFLICT && atCheckpoint)) {
            stop();
        } else {
            finished.completeExceptionally(new AssertionError("at " + next + " of " + program, failure));
        }
    }

    private void checkpointed(@Nullable Throwable failure) {
        if (failure == null) {
            checkpointsAfterNoRoom++;
            goOn();
        } else if (failure instanceof DidNotHappenException
                && failure.getMessage().contains("cannot save")) {
            checkpointsRefused++;
            goOn();
        } else if (failure instanceof MusterException refusal
                && (refusal.status() == Status.SUPERSEDED || refusal.status() == Status.CONFLICT)) {
            stop();
        } else {
            finished.completeExceptionally(failure);
        }
    }

    /** Another run has saved a checkpoint first. */
    private void stop() {
        watch((lease == 0
                        ? CompletableFuture.completedFuture(false)
                        : worker.semaphore("lock").releaseAsync(lease))
                .thenRun(() -> finished.complete(false)));
    }

    private void agree(Object result) {
        assertThat(told.computeIfAbsent(next, _ -> result))
                .as("what an earlier run was told")
                .isEqualTo(result);
    }

    private void watch(CompletableFuture<?> work) {
        var unused = work.exceptionally(failure -> {
            finished.completeExceptionally(failure);
            return null;
        });
    }
}
