package io.muster.node.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.node.pile.Adders;
import io.muster.node.tasks.PiledWrites.Stretch;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import io.muster.protocol.Status;
import io.muster.state.apply.CheckedKeys;
import io.muster.state.apply.Staging;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Cuts a batch's encoded writes into pieces, stages them and collects their tickets. It runs on its port's thread. */
final class Stager {
    /** A piece is applied in one go, so it is kept to what takes about a millisecond. */
    private static final int PIECE_BYTES = 1 << 20;

    private static final int PIECE_WRITES = 1024;

    /** A turn is a step, then where a stretch begins, and then a piece's position in that. */
    private static final int STEP_SHIFT = 44;

    private static final int STRETCH_SHIFT = 12;

    private final BatcherPort port;
    private final SetAddress set;
    private final long batch;
    private final long worker;
    private final Runnable stuck;
    private final LongArrayList receipts = new LongArrayList();
    private byte @Nullable [] failure;
    private boolean failedInOrder;

    /** @param worker whose lease keeps the pieces of a batch that is no wave */
    Stager(BatcherPort port, SetAddress set, long batch, long worker, Runnable stuck) {
        this.port = port;
        this.set = set;
        this.batch = batch;
        this.worker = worker;
        this.stuck = stuck;
    }

    /** Stages all of them in their order. Large ones are encoded on other threads. */
    void stageAll(PiledWrites writes, Adders threads, Runnable then) {
        if (!writes.mayReplaceMergedKeys()) {
            stageStretches(writes, threads, then);
            return;
        }
        threads.execute(writes.bytes(), () -> {
            String mismatch = writes.checkReplacedKeys();
            port.execute(() -> {
                if (mismatch == null) {
                    stageStretches(writes, threads, then);
                } else {
                    failure = Status.BAD_ARGUMENT.result(mismatch);
                    failedInOrder = true;
                    then.run();
                }
            });
        });
    }

    private void stageStretches(PiledWrites writes, Adders threads, Runnable then) {
        CallSweep.over(
                writes.stretches(),
                Stretch::mostEncodedBytes,
                (stretch, ended) -> threads.execute(stretch.mostEncodedBytes(), () -> {
                    Payload encoded = Objects.requireNonNull(writes.encode(stretch));
                    long turn = (long) stretch.stop().step() << STEP_SHIFT | (long) stretch.from() << STRETCH_SHIFT;
                    port.execute(() -> stage(stretch.stop().slot(), encoded, position -> turn + position, ended));
                }),
                then);
    }

    /** @param turnOf gives each piece its turn, by its position */
    void stage(int slot, Payload writes, IntToLongFunction turnOf, Runnable then) {
        List<Payload> pieces = failure == null ? cut(writes.reader()) : List.of();
        CallSweep.over(
                IntStream.range(0, pieces.size()).boxed().toList(),
                i -> pieces.get(i).length(),
                (i, ended) -> stagePiece(slot, turnOf.applyAsLong(i), pieces.set(i, Payload.EMPTY), ended),
                then);
    }

    private void stagePiece(int slot, long turn, Payload piece, Runnable then) {
        ByteWriter call = set.stagingCall(
                slot, Staging.STAGE, piece.length() + set.name().length(), batch, turn, set.nameBytes(), worker);
        piece.writeTo(call);
        port.call(call, stuck, result -> {
            if (SetAddress.isOk(result) && SetAddress.valueOf(result) instanceof Long ticket) {
                new StagedPiece(turn, slot, ticket).addTo(receipts);
            } else {
                failure = result;
            }
            then.run();
        });
    }

    private static List<Payload> cut(ByteReader in) {
        List<Payload> pieces = new ArrayList<>(1);
        int from = in.position();
        for (int writes = 0; in.hasMore(); writes++) {
            int start = in.position();
            CheckedKeys.read(in);
            in.skip(2); // The flags of Staging.beginWrite.
            in.skip(in.i32());
            if (writes == PIECE_WRITES || (writes > 0 && in.position() - from > PIECE_BYTES)) {
                pieces.add(Payload.of(in.array(), from, start - from));
                from = start;
                writes = 0;
            }
        }
        pieces.add(Payload.of(in.array(), from, in.position() - from));
        return pieces;
    }

    long[] receipts() {
        return receipts.toLongArray();
    }

    /** Why a group will take none of these writes, such as a merge of the wrong shape, or nothing. */
    String mismatch() {
        return failure != null && failure[0] == Status.BAD_ARGUMENT.code()
                ? new String(failure, 1, failure.length - 1, UTF_8)
                : "";
    }

    /** Whether the {@link #mismatch} lies in the order of the batch's own writes, in which its tasks take turns. */
    boolean failedInOrder() {
        return failedInOrder;
    }

    /** The result of a call that failed, after which nothing more is staged. */
    byte @Nullable [] failure() {
        return failure;
    }
}
