package io.muster.node.tasks;

import io.muster.node.pile.Gatherings;
import io.muster.node.pile.Gatherings.Source;
import io.muster.node.pile.PileMemory;
import io.muster.node.pile.Pulls;
import io.muster.node.pile.Pulls.Service;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Payload;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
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

    /** What a driver asks for, with the most bytes that each home's part has. */
    record Order(SetAddress set, long batch, int slot, Map<ReservedSums, Long> parts) {
        byte[] encode() {
            ByteWriter out = new ByteWriter().i64(set.namespace()).blob(set.nameBytes());
            out.i64(batch).varint(slot);
            parts.forEach((home, bytes) -> home.writeTo(out).varint(bytes));
            return out.toArray();
        }

        static Order read(ByteReader in) {
            Order order = new Order(SetAddress.of(in.i64(), in.blob()), in.i64(), in.natural(), new LinkedHashMap<>());
            while (in.hasMore()) {
                order.parts.put(ReservedSums.read(in), in.varint());
            }
            return order;
        }
    }

    /** How the staging went, its receipts, and the numbers of any reservations whose parts did not come. */
    @SuppressWarnings("ArrayRecordComponent")
    record Report(Status status, long[] receipts, long[] lost) {
        Payload encode() {
            ByteWriter out = new ByteWriter().u8(status.code());
            PackedLongs.write(out, receipts);
            PackedLongs.write(out, lost);
            return out.takePayload();
        }

        static Report read(ByteReader in) {
            return new Report(Status.of((byte) in.u8()), PackedLongs.read(in), PackedLongs.read(in));
        }
    }

    private SlotGatherer(Gatherings gatherings, PileMemory memory, BatcherPort port) {
        this.gatherings = gatherings;
        this.memory = memory;
        this.port = port;
    }

    /** The port must be on the node thread. */
    public static void serve(Pulls pulls, Gatherings gatherings, PileMemory memory, BatcherPort port) {
        SlotGatherer gatherer = new SlotGatherer(gatherings, memory, port);
        gatherings.addWith(Service.WAVE_PARTS, () -> new SumOfParts(new PiledWrites(memory, new AtomicLong())));
        pulls.serve(
                Service.WAVE_GATHERING,
                (_, request, answer) -> gatherer.gather(Order.read(new ByteReader(request)), answer));
    }

    private void gather(Order order, Consumer<@Nullable Payload> answer) {
        Map<Source, Long> numbers = new LinkedHashMap<>();
        order.parts.forEach((home, bytes) -> numbers.put(
                new Source(home.node(), WaveExchange.requestForPart(home, order.slot), bytes), home.number()));
        gatherings.gather(Service.WAVE_PARTS, List.copyOf(numbers.keySet()), (sum, missing) -> {
            if (missing.isEmpty()) {
                stage(order, sum, answer);
            } else {
                long[] lost = missing.stream()
                        .mapToLong(source -> numbers.getOrDefault(source, 0L))
                        .toArray();
                answer.accept(new Report(Status.OK, new long[0], lost).encode());
            }
        });
    }

    /** Each gathering names its pieces afresh, since another may have cut the same sum in other places. */
    private void stage(Order order, Payload sum, Consumer<@Nullable Payload> answer) {
        AtomicBoolean answered = new AtomicBoolean();
        Stager stager = new Stager(port, order.set, order.batch, order.batch, () -> {
            if (!answered.getAndSet(true)) {
                answer.accept(null);
            }
        });
        int bytes = sum.length();
        memory.hold(bytes);
        stager.stage(order.slot, sum, _ -> StagedPiece.unorderedTurn(port.random()), () -> {
            memory.hold(-bytes);
            byte[] failure = stager.failure();
            if (!answered.getAndSet(true)) {
                answer.accept(
                        new Report(failure == null ? Status.OK : Status.of(failure[0]), stager.receipts(), new long[0])
                                .encode());
            }
        });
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
