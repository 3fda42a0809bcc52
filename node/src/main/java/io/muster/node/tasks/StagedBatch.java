package io.muster.node.tasks;

import io.muster.objects.values.CommonResults;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.state.apply.Staging;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Carries out a set's decision on a batch's staged pieces. Any number of nodes may do so at once: a piece that is gone
 * has been applied, or can no longer matter. It runs on its port's thread.
 */
final class StagedBatch {
    private final BatcherPort port;
    private final SetAddress set;
    private final long batch;
    private final List<StagedPiece> receipts;
    private final Runnable stuck;

    StagedBatch(BatcherPort port, SetAddress set, long batch, long[] receipts, Runnable stuck) {
        this.port = port;
        this.set = set;
        this.batch = batch;
        this.receipts = StagedPiece.listOf(receipts);
        this.stuck = stuck;
    }

    /**
     * Asks the set to commit the batch. Unless it does, {@code otherwise} gets its answer, and the pieces are discarded if that rules a
     * commit out. After any other failure the groups ask the set about them, and its primary applies them if need be.
     */
    void commit(ByteWriter decide, Consumer<byte[]> committed, Consumer<byte[]> otherwise) {
        set.ask(port, decide, stuck, result -> {
            Object answer = SetAddress.isOk(result) ? SetAddress.valueOf(result) : null;
            if (Boolean.TRUE.equals(answer instanceof List<?> details ? details.getFirst() : answer)) {
                committed.accept(result);
            } else if (result[0] == Status.FULL.code()) {
                discard(() -> otherwise.accept(result)); // What follows needs their room.
            } else {
                if (Set.of(Status.OK, Status.ABORTED, Status.DELETED).contains(Status.of(result[0]))) {
                    discard();
                }
                otherwise.accept(result);
            }
        });
    }

    /** For a batch that is committed. Its result says whether all tasks are done, or is ABORTED if a write was refused. */
    void apply(Consumer<byte[]> then) {
        apply(Runnable::run, then);
    }

    /** The same, with a step between the last write and telling the set. */
    void apply(Consumer<Runnable> lastStep, Consumer<byte[]> then) {
        applyFrom(0, lastStep, then);
    }

    /** For a batch that will never be committed. */
    void discard() {
        discard(() -> {});
    }

    void discard(Runnable then) {
        callEach(receipts, this::discarding, _ -> then.run());
    }

    private void applyFrom(int first, Consumer<Runnable> lastStep, Consumer<byte[]> then) {
        if (first == receipts.size()) {
            lastStep.accept(() -> set.ask(port, set.operation("applied", batch), stuck, then));
            return;
        }
        int end = endOfTurn(first);
        callEach(receipts.subList(first, end), this::applying, problems -> {
            if (problems.isEmpty()) {
                applyFrom(end, lastStep, then);
            } else if (SetAddress.isOk(problems.getFirst())) {
                abort(String.valueOf(SetAddress.valueOf(problems.getFirst())), end, then);
            } else {
                then.accept(problems.getFirst());
            }
        });
    }

    /** The later turns go before the failed piece does, or another node could take that for applied and go on to them. */
    private void abort(String reason, int later, Consumer<byte[]> then) {
        callEach(receipts.subList(later, receipts.size()), this::discarding, problems -> {
            if (!problems.isEmpty()) {
                then.accept(problems.getFirst());
                return;
            }
            set.ask(port, set.operation("applied", batch, reason), stuck, result -> {
                if (SetAddress.isOk(result)) {
                    discard();
                }
                then.accept(SetAddress.isOk(result) ? Status.ABORTED.result(reason) : result);
            });
        });
    }

    private int endOfTurn(int first) {
        int end = first;
        while (end < receipts.size() && receipts.get(end).goesBeside(receipts.get(first))) {
            end++;
        }
        return end;
    }

    private ByteWriter applying(StagedPiece piece) {
        return set.stagingCall(piece.slot(), Staging.APPLY, 0, batch, piece.turn(), piece.ticket());
    }

    private ByteWriter discarding(StagedPiece piece) {
        return set.stagingCall(piece.slot(), Staging.DISCARD, 0, batch, piece.turn());
    }

    /** Goes on, once all have been answered, with the results that are not null. */
    private void callEach(
            List<StagedPiece> pieces, Function<StagedPiece, ByteWriter> call, Consumer<List<byte[]>> then) {
        List<byte[]> problems = new ArrayList<>();
        CallSweep.over(
                pieces,
                (piece, ended) -> callUntilEnded(() -> call.apply(piece), result -> {
                    if (!SetAddress.isOk(result) || SetAddress.valueOf(result) != null) {
                        problems.add(result);
                    }
                    ended.run();
                }),
                () -> then.accept(problems));
    }

    /** A piece of deployed calls takes many calls, and one that is only sent again waits ever longer. */
    private void callUntilEnded(Supplier<ByteWriter> call, Consumer<byte[]> then) {
        port.call(call.get(), stuck, result -> {
            if (Arrays.equals(result, CommonResults.of(false))) {
                callUntilEnded(call, then);
            } else {
                then.accept(result);
            }
        });
    }
}
