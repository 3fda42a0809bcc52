package io.muster.node.tasks;

import io.muster.node.pile.Adders;
import io.muster.node.pile.Pulls;
import io.muster.node.pile.Pulls.Service;
import io.muster.node.tasks.PiledWrites.Stretch;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import io.muster.protocol.eras.EraRange;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Gives other nodes the sums that this home holds for waves: a list of their parts to a driver, and each part to its gatherer. Thread-safe. */
public final class WaveExchange {
    final Pulls pulls;
    final Adders adders;
    final RoomQueue roomQueue;

    private final Map<Long, Holder> byDesk = new ConcurrentHashMap<>();
    private volatile boolean leaving;

    /** Any thread may call it. */
    interface Holder {
        /** Gives the sums once they hold exactly those batches. Null if they never will. */
        void whenComplete(ReservedSums name, Consumer<@Nullable PiledWrites> then);

        void onWritten(ReservedSums name);

        void leave();

        TaskSources sources();
    }

    public WaveExchange(Pulls pulls, Adders adders, LongSupplier nanoClock) {
        roomQueue = new RoomQueue(pulls, nanoClock);
        this.pulls = pulls;
        this.adders = adders;
        pulls.serve(
                Service.WAVE_SLOTS,
                (_, request, answer) -> find(
                        ReservedSums.read(new ByteReader(request)),
                        sums -> answer.accept(sums == null ? null : partsOf(sums))));
        pulls.serve(Service.WAVE_SOURCES, (_, request, answer) -> {
            ByteReader in = new ByteReader(request);
            ReservedSums name = ReservedSums.read(in);
            Holder holder = byDesk.get(name.desk());
            while (holder != null && in.hasMore()) {
                holder.sources().onAnswer(EraRange.read(in), in.varint());
            }
            if (holder != null) {
                holder.onWritten(name);
            }
            answer.accept(null);
        });
        pulls.serve(Service.WAVE_PARTS, (_, request, answer) -> givePart(new ByteReader(request), answer));
    }

    /** A node that sends its clients elsewhere frees their tasks first, or they would wait there for this node. */
    public void setLeaving(boolean value) {
        leaving = value;
        if (value) {
            byDesk.values().forEach(Holder::leave);
        }
    }

    boolean isLeaving() {
        return leaving;
    }

    void open(long desk, Holder holder) {
        byDesk.put(desk, holder);
    }

    void close(long desk) {
        byDesk.remove(desk);
    }

    private void find(ReservedSums name, Consumer<@Nullable PiledWrites> then) {
        Holder holder = byDesk.get(name.desk());
        if (holder == null) {
            then.accept(null);
        } else {
            holder.whenComplete(name, then);
        }
    }

    private static Payload partsOf(PiledWrites sums) {
        ByteWriter out = new ByteWriter();
        sums.parts().forEach(part -> part.writeTo(out));
        return out.takePayload();
    }

    static byte[] requestForPart(ReservedSums name, Stretch part) {
        return name.writeTo(part.writeTo(new ByteWriter())).toArray();
    }

    private void givePart(ByteReader request, Consumer<@Nullable Payload> answer) {
        Stretch part = Stretch.read(request);
        find(ReservedSums.read(request), sums -> {
            if (sums == null) {
                answer.accept(null);
            } else {
                adders.execute(part.mostEncodedBytes(), () -> answer.accept(sums.encode(part)));
            }
        });
    }
}
