package io.muster.node.tasks;

import io.muster.node.tasks.Upload.Label;
import io.muster.node.tasks.Upload.Staged;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The writes of some attempts, by step and slot, until they have been staged. Any thread may add to it. */
final class BatchWrites {
    /** A part's turns have its number in the highest bits, then random ones, and then a count of its pieces. */
    private static final int PIECE_BITS = 17;

    private static final int RANDOM_BITS = 34;

    /** Mostly for the calls that it becomes. */
    static final int BYTES_PER_PLACE = 768;

    private static final int WORTH_SHARING_BYTES = 1 << 20;

    private final Map<Place, SlotWrites> byPlace = new ConcurrentHashMap<>();
    private final AtomicLong bytes = new AtomicLong();

    /** What all the node's batches hold. */
    private final AtomicLong nodeBytes;

    private final long maxNodeBytes;

    private record Place(int step, int slot) implements Comparable<Place> {
        @Override
        public int compareTo(Place other) {
            return step != other.step ? Integer.compare(step, other.step) : Integer.compare(slot, other.slot);
        }
    }

    BatchWrites(AtomicLong nodeBytes, long maxNodeBytes) {
        this.maxNodeBytes = maxNodeBytes;
        this.nodeBytes = nodeBytes;
    }

    /** Nodes cut one part in different ways, so each staging of it needs names of its own for its pieces. */
    static long firstTurnOf(int part, long random) {
        return ((long) part << RANDOM_BITS | random >>> (Long.SIZE - RANDOM_BITS)) << PIECE_BITS;
    }

    void add(List<AttemptWrite> writes) {
        long gained = 0;
        for (AttemptWrite write : writes) {
            Place place = new Place(write.step(), write.slot());
            SlotWrites atPlace = byPlace.get(place);
            if (atPlace == null) {
                atPlace = byPlace.computeIfAbsent(place, _ -> new SlotWrites());
                gained += BYTES_PER_PLACE;
            }
            gained += atPlace.add(write, maxNodeBytes - nodeBytes.get() - gained);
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
        return byPlace.size();
    }

    /**
     * Stages every piece. Nothing more may be added.
     *
     * @param helpers relays that may take a share of the encoding, as all their workers are waiting for it
     * @param progress set if other nodes' batches are likely to be due at the same time
     * @param stuck may be run on any of their threads
     * @param then runs on the port's
     */
    void stage(
            BatcherPort port,
            Collection<BatcherPort> helpers,
            Label label,
            long firstTurn,
            Offer.@Nullable Progress progress,
            Runnable stuck,
            Consumer<Staged> then) {
        List<Upload.Piece> pieces = cut(firstTurn);
        Upload upload =
                new Upload(port, label, pieces, progress == null ? null : Offer.of(pieces, progress), stuck, then);
        if (bytes() >= WORTH_SHARING_BYTES) {
            helpers.stream().filter(other -> other != port).forEach(other -> other.execute(() -> upload.sendOn(other)));
        }
        upload.start();
    }

    private List<Upload.Piece> cut(long fromTurn) {
        List<Upload.Piece> pieces = new ArrayList<>(byPlace.size());
        long firstTurn = 0;
        long nextTurn = fromTurn;
        int step = -1;
        for (Map.Entry<Place, SlotWrites> atPlace : new TreeMap<>(byPlace).entrySet()) {
            Place place = atPlace.getKey();
            firstTurn = place.step == step ? firstTurn : nextTurn;
            step = place.step;
            long turn = firstTurn;
            for (List<SlotWrites.Entry> entries : atPlace.getValue().pieces()) {
                pieces.add(new Upload.Piece(
                        turn++, place.slot, entries, atPlace.getValue().longestTotal()));
            }
            nextTurn = Math.max(nextTurn, turn);
        }
        byPlace.clear();
        return pieces;
    }
}
