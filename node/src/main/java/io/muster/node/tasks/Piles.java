package io.muster.node.tasks;

import io.muster.protocol.ByteWriter;
import io.muster.state.apply.Staging;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The writes of some attempts, by step and slot, until they have been staged. Any thread may add to it. */
final class Piles {
    /** A part of an attempt has its own range of turns. */
    private static final int TURN_BITS = 24;

    /** Mostly for the calls that it becomes. */
    private static final int BYTES_PER_PILE = 768;

    private final Map<Place, Pile> piles = new ConcurrentHashMap<>();
    private final AtomicLong bytes = new AtomicLong();

    /** What all the node's batches hold. */
    private final AtomicLong nodeBytes;

    private record Place(int step, int slot) implements Comparable<Place> {
        @Override
        public int compareTo(Place other) {
            return step != other.step ? Integer.compare(step, other.step) : Integer.compare(slot, other.slot);
        }
    }

    /** How staging ended: with a receipt for each piece, or with the result of a call that failed. */
    @SuppressWarnings("ArrayRecordComponent")
    record Staged(long[] receipts, byte @Nullable [] failure) {}

    Piles(AtomicLong nodeBytes) {
        this.nodeBytes = nodeBytes;
    }

    void add(List<TaskWrite> writes) {
        long gained = 0;
        for (TaskWrite write : writes) {
            Place place = new Place(write.step(), write.slot());
            Pile pile = piles.get(place);
            if (pile == null) {
                pile = piles.computeIfAbsent(place, _ -> new Pile());
                gained += BYTES_PER_PILE;
            }
            gained += pile.add(write);
        }
        bytes.addAndGet(gained);
        nodeBytes.addAndGet(gained);
    }

    long bytes() {
        return bytes.get();
    }

    /** Stops counting them against the node. Staged writes take room too, so a batch does this only when it ends. */
    void release() {
        nodeBytes.addAndGet(-bytes.getAndSet(0));
    }

    int size() {
        return piles.size();
    }

    /** Stages every piece at once. Nothing more may be added. */
    void stage(
            BatcherPort port,
            SetAddress set,
            long batch,
            int part,
            long worker,
            Runnable stuck,
            Consumer<Staged> then) {
        Receipts receipts = new Receipts(then);
        Map<Place, Pile> inOrder = new TreeMap<>(piles);
        piles.clear();
        long firstTurn = 0;
        long nextTurn = (long) part << TURN_BITS;
        int step = -1;
        for (Place place : List.copyOf(inOrder.keySet())) {
            firstTurn = place.step == step ? firstTurn : nextTurn;
            step = place.step;
            long turn = firstTurn;
            for (List<Pile.Entry> piece :
                    Objects.requireNonNull(inOrder.remove(place)).pieces()) {
                int size = piece.stream().mapToInt(Pile.Entry::weight).sum()
                        + set.name().length();
                ByteWriter call =
                        set.stagingCall(place.slot, Staging.STAGE, size, batch, turn, set.nameBytes(), worker);
                piece.forEach(entry -> entry.writeTo(call));
                port.call(call, stuck, receipts.expect(turn++, place.slot));
            }
            nextTurn = Math.max(nextTurn, turn);
        }
        receipts.countDown();
    }

    /** Collects the tickets. */
    private static final class Receipts {
        private final LongArrayList receipts = new LongArrayList();
        private final Consumer<Staged> then;
        private byte @Nullable [] failure;
        private int left = 1;

        Receipts(Consumer<Staged> then) {
            this.then = then;
        }

        Consumer<byte[]> expect(long turn, int slot) {
            left++;
            return result -> {
                if (SetAddress.isOk(result) && SetAddress.valueOf(result) instanceof Long ticket) {
                    new StagedPiece(turn, slot, ticket).addTo(receipts);
                } else {
                    failure = result;
                }
                countDown();
            };
        }

        void countDown() {
            if (--left == 0) {
                then.accept(new Staged(receipts.toLongArray(), failure));
            }
        }
    }
}
