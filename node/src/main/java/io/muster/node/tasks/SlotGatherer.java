package io.muster.node.tasks;

import io.muster.node.flow.Credits;
import io.muster.node.flow.Credits.Fill;
import io.muster.node.pile.Gatherings;
import io.muster.node.pile.Gatherings.Source;
import io.muster.node.pile.PileMemory;
import io.muster.node.pile.Pulls;
import io.muster.node.pile.Pulls.Service;
import io.muster.node.tasks.PiledWrites.Stretch;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Payload;
import io.muster.protocol.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Pulls one slot's parts of a wave from their homes, adds them up and stages the sum. It runs on the node thread, usually of
 * the slot's primary. Any node would do, since the staging is an ordinary call, so a split or a failover needs no care.
 */
public final class SlotGatherer {
    private final Gatherings gatherings;
    private final PileMemory memory;
    private final BatcherPort port;

    /** An order has room until its sums are staged, since they are pulled much faster than they are logged. */
    private final Credits roomForLarge;

    private final Credits roomForSmall;

    private long lastStuckBatch;

    /** What a driver asks for: a stretch of the slot's writes from each of some homes. */
    record Order(SetAddress set, long batch, int slot, Map<ReservedSums, Stretch> parts) {
        byte[] encode() {
            ByteWriter out = new ByteWriter().i64(set.namespace()).blob(set.nameBytes());
            out.i64(batch).varint(slot);
            parts.forEach((home, part) -> part.writeTo(home.writeTo(out)));
            return out.toArray();
        }

        static Order read(ByteReader in) {
            Order order = new Order(SetAddress.of(in.i64(), in.blob()), in.i64(), in.natural(), new LinkedHashMap<>());
            while (in.hasMore()) {
                order.parts.put(ReservedSums.read(in), Stretch.read(in));
            }
            return order;
        }
    }

    /** How the staging went, its receipts, the reservations whose parts did not come, and {@link Stager#mismatch}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Report(Status status, long[] receipts, long[] lost, String mismatch) {
        Payload encode() {
            ByteWriter out = new ByteWriter().u8(status.code());
            PackedLongs.write(out, receipts);
            PackedLongs.write(out, lost);
            return out.text(mismatch).takePayload();
        }

        static Report read(ByteReader in) {
            return new Report(Status.of((byte) in.u8()), PackedLongs.read(in), PackedLongs.read(in), in.text());
        }
    }

    private SlotGatherer(Gatherings gatherings, PileMemory memory, BatcherPort port) {
        this.gatherings = gatherings;
        this.memory = memory;
        this.port = port;
        roomForLarge = new Credits(memory.limitBytes() / 3);
        roomForSmall = new Credits(memory.limitBytes() / 8);
    }

    /** The port must be on the node thread. */
    public static void serve(Pulls pulls, Gatherings gatherings, PileMemory memory, BatcherPort port) {
        SlotGatherer gatherer = new SlotGatherer(gatherings, memory, port);
        gatherings.addWith(Service.WAVE_PARTS, () -> new SumOfParts(new PiledWrites(memory, new AtomicLong())));
        pulls.serve(
                Service.WAVE_GATHERING,
                (_, request, answer) -> gatherer.new Job(Order.read(new ByteReader(request)), answer).lineUp());
    }

    /**
     * One order. Homes may have written different keys, so a sum may be as long as all its parts. It therefore pulls only
     * as many at a time as it could hold side by side, and stages a sum that has grown before it goes on.
     */
    private final class Job {
        private final long batch;
        private final int slot;
        private final Stager stager;
        private final Map<Source, Long> numbers = new LinkedHashMap<>();
        private final Deque<Source> unasked;
        private final Credits room;
        private @Nullable Consumer<@Nullable Payload> asker;
        private long roomBytes;

        Job(Order order, Consumer<@Nullable Payload> asker) {
            this.asker = asker;
            batch = order.batch;
            slot = order.slot;
            stager = new Stager(port, order.set, batch, batch, this::onStuck);
            order.parts.forEach((home, part) -> numbers.put(
                    new Source(home.node(), WaveExchange.requestForPart(home, part), part.mostEncodedBytes()),
                    home.number()));
            unasked = new ArrayDeque<>(numbers.keySet());
            var sizes = unasked.stream().mapToLong(Source::bytes).summaryStatistics();
            roomBytes = Math.max(sizes.getMax(), Math.min(sizes.getSum(), PiledWrites.mostSumBytes(memory)));
            room = roomBytes < memory.limitBytes() / 128 ? roomForSmall : roomForLarge;
        }

        void lineUp() {
            if (room.tryGrant(roomBytes, Fill.ALL)) {
                begin();
            } else {
                room.request(roomBytes, Fill.ALL, () -> port.execute(this::begin));
            }
        }

        private void begin() {
            if (batch == lastStuckBatch) {
                answer(null);
            } else {
                goOn(Payload.EMPTY);
            }
        }

        /** Its room passes to other waves, so that one group cannot hold them all up, but not to more of its own. */
        private void onStuck() {
            lastStuckBatch = batch;
            answer(null);
        }

        private void goOn(Payload sum) {
            List<Source> next = takeThoseThatFitBeside(sum.length());
            if (!next.isEmpty()) {
                add(next, sum);
            } else if (!sum.isEmpty()) {
                stage(sum);
            } else {
                report(Status.OK, List.of());
            }
        }

        private List<Source> takeThoseThatFitBeside(long sumBytes) {
            long most = PiledWrites.mostSumBytes(memory);
            List<Source> next = new ArrayList<>();
            long bytes = sumBytes;
            while (!unasked.isEmpty()
                    && 2 * sumBytes <= most
                    && (bytes == 0 || bytes + unasked.element().bytes() <= most)) {
                bytes += unasked.element().bytes();
                next.add(unasked.remove());
            }
            return next;
        }

        private void add(List<Source> sources, Payload sum) {
            int bytes = sum.length();
            memory.hold(bytes);
            Runnable freeRoom = gatherings.gather(
                    Service.WAVE_PARTS, sources, bytes == 0 ? List.of() : List.of(sum), (larger, missing) -> {
                        memory.hold(-bytes);
                        if (missing.isEmpty()) {
                            goOn(larger);
                        } else {
                            report(Status.OK, missing);
                        }
                    });
            freeRoom.run(); // Or a group that cannot stage would keep all others from gathering.
        }

        /** Each gathering names its pieces afresh, since another may have cut the same sum in other places. */
        private void stage(Payload sum) {
            int bytes = sum.length();
            memory.hold(bytes);
            keepRoom(unasked.isEmpty() ? bytes : roomBytes);
            stager.stage(slot, sum, _ -> StagedPiece.unorderedTurn(port.random()), () -> {
                memory.hold(-bytes);
                byte[] failure = stager.failure();
                if (failure != null) {
                    report(Status.of(failure[0]), List.of());
                } else if (asker != null) {
                    goOn(Payload.EMPTY);
                }
            });
        }

        private void report(Status status, List<Source> missing) {
            long[] lost = missing.stream()
                    .mapToLong(source -> numbers.getOrDefault(source, 0L))
                    .toArray();
            answer(new Report(status, stager.receipts(), lost, stager.mismatch()).encode());
        }

        private void keepRoom(long bytes) {
            long spare = Math.max(0, roomBytes - bytes);
            roomBytes -= spare;
            room.giveBack(spare);
        }

        private void answer(@Nullable Payload report) {
            keepRoom(0);
            Consumer<@Nullable Payload> told = asker;
            asker = null;
            if (told != null) {
                told.accept(report);
            }
        }
    }

    private record SumOfParts(PiledWrites sums) implements Gatherings.Sum {
        @Override
        public void add(Payload part) {
            List<AttemptWrite> writes = new ArrayList<>();
            for (ByteReader in = part.reader(); in.hasMore(); ) {
                writes.add(AttemptWrite.readStaged(in));
            }
            sums.add(writes);
        }

        @Override
        public Payload finish() {
            Payload sum = sums.encode(sums.allAt(new PiledWrites.Stop(0, 0)));
            sums.free();
            return Objects.requireNonNullElse(sum, Payload.EMPTY);
        }
    }
}
