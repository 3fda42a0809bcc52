package io.muster.node.tasks;

import io.muster.node.pile.Pulls;
import io.muster.node.pile.Pulls.Service;
import io.muster.node.tasks.PiledWrites.Stretch;
import io.muster.node.tasks.SlotGatherer.Order;
import io.muster.node.tasks.SlotGatherer.Report;
import io.muster.objects.tasks.Setback;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try at a wave. It asks each home for its slots, has each slot gathered and staged, and then commits and applies the
 * whole as one batch. It runs on its port's thread.
 */
final class WaveDriver {
    private final BatcherPort port;
    private final Pulls pulls;
    private final TaskSources sources;
    private final SetAddress set;
    private final long id;
    private final Runnable stuck;
    private final List<ReservedSums> homes = new ArrayList<>();
    private final Map<Integer, List<Order>> bySlot = new TreeMap<>();
    private final LongArrayList receipts = new LongArrayList();
    private final LongSet lost = new LongRBTreeSet();
    private @Nullable Setback setback;
    private String mismatch = "";

    /** @param stuck is run if this node may be unable to end the try, so that it lets its lease lapse */
    WaveDriver(BatcherPort port, Pulls pulls, TaskSources sources, SetAddress set, long[] order, Runnable stuck) {
        this.port = port;
        this.pulls = pulls;
        this.sources = sources;
        this.set = set;
        this.stuck = stuck;
        id = order[0];
        for (int at = 1; at < order.length; at += ReservedSums.LONGS) {
            homes.add(ReservedSums.at(order, at));
        }
    }

    void start() {
        CallSweep.over(
                homes,
                this::askForSlots,
                () -> CallSweep.over(
                        bySlot.values(), (orders, then) -> gatherInTurn(orders.iterator(), then), this::decide));
    }

    private void askForSlots(ReservedSums home, Runnable then) {
        ask(home.node(), Service.WAVE_SLOTS, home.writeTo(new ByteWriter()).toArray(), answer -> {
            if (answer == null) {
                lost.add(home.number());
                setback = Setback.LOST_SUMS;
            } else {
                addSlots(home, answer.reader());
            }
            then.run();
        });
    }

    /** The homes' first parts of a slot go together, and so on, since those are the likeliest to have the same keys. */
    private void addSlots(ReservedSums home, ByteReader in) {
        int slot = -1;
        int place = 0;
        while (in.hasMore() && setback == null) {
            Stretch part = Stretch.read(in);
            place = part.stop().slot() == slot ? place + 1 : 0;
            slot = part.stop().slot();
            List<Order> orders = bySlot.computeIfAbsent(slot, _ -> new ArrayList<>(1));
            if (place == orders.size()) {
                orders.add(new Order(set, id, slot, new LinkedHashMap<>()));
            }
            orders.get(place).parts().put(home, part);
            if (part.mostEncodedBytes() > Pulls.MOST_ANSWER_BYTES || bySlot.size() > TaskCalls.MAX_WRITES) {
                setback = Setback.REFUSED;
            }
        }
    }

    private void gatherInTurn(Iterator<Order> orders, Runnable then) {
        if (setback == null && orders.hasNext()) {
            gather(orders.next(), () -> gatherInTurn(orders, then));
        } else {
            then.run();
        }
    }

    /** If the primary fails, this node gathers the slot itself, so that a primary's bad link costs no home its sums. */
    private void gather(Order order, Runnable then) {
        byte[] request = order.encode();
        Consumer<@Nullable Payload> onAnswer = answer -> port.execute(() -> {
            Report report = reportOf(answer);
            if ((report != null && report.lost().length == 0) || setback != null) {
                note(report, then);
            } else {
                ask(pulls.self(), Service.WAVE_GATHERING, request, own -> note(reportOf(own), then));
            }
        });
        pulls.askPrimary(
                order.slot(),
                Service.WAVE_GATHERING,
                request,
                answer -> onAnswer.accept(answer),
                () -> onAnswer.accept(null));
    }

    private static @Nullable Report reportOf(@Nullable Payload answer) {
        return answer == null ? null : Report.read(answer.reader());
    }

    private void note(@Nullable Report report, Runnable then) {
        if (report == null) {
            setback = setback == null ? Setback.REFUSED : setback;
        } else {
            receipts.addAll(LongList.of(report.receipts()));
            lost.addAll(LongList.of(report.lost()));
            mismatch = mismatch.isEmpty() ? report.mismatch() : mismatch;
            setback = lost.isEmpty() ? setbackOf(report.status()) : Setback.LOST_SUMS;
        }
        then.run();
    }

    private @Nullable Setback setbackOf(Status status) {
        return status == Status.OK ? setback : status == Status.FULL ? Setback.NO_ROOM : Setback.REFUSED;
    }

    private void decide() {
        StagedBatch staged = new StagedBatch(port, set, id, receipts.toLongArray(), stuck);
        Setback cause = setback;
        if (cause != null) {
            staged.discard(() -> giveUp(cause));
            return;
        }
        var decide = set.operation("decide-wave", id, receipts.toLongArray());
        staged.commit(decide, _ -> staged.apply(this::announceWritten, _ -> {}), result -> {
            if (!SetAddress.isOk(result)) {
                giveUp(result[0] == Status.FULL.code() ? Setback.NO_ROOM : Setback.REFUSED);
            }
        });
    }

    /** Tells the homes that the writes are made, and in which entries, so that their workers notice if one is later lost. */
    private void announceWritten(Runnable then) {
        ByteWriter entries = new ByteWriter();
        int[] slots = bySlot.keySet().stream().mapToInt(slot -> slot).toArray();
        sources.forEachOwning(slots, (range, index) -> range.write(entries).varint(index));
        CallSweep.over(
                homes,
                (home, ended) -> {
                    byte[] request = home.writeTo(new ByteWriter())
                            .raw(entries.toArray())
                            .toArray();
                    ask(home.node(), Service.WAVE_SOURCES, request, _ -> ended.run());
                },
                then);
    }

    @SuppressWarnings("EnumOrdinal")
    private void giveUp(Setback cause) {
        var giveUp = set.operation("give-up", id, cause.ordinal(), lost.toLongArray(), mismatch);
        set.ask(port, giveUp, stuck, result -> {
            if (!SetAddress.isOk(result)) {
                stuck.run();
            }
        });
    }

    private void ask(int node, Service service, byte[] request, Consumer<@Nullable Payload> then) {
        pulls.ask(
                node,
                service,
                request,
                answer -> port.execute(() -> then.accept(answer)),
                () -> port.execute(() -> then.accept(null)));
    }
}
