package io.muster.node.tasks;

import static io.muster.protocol.CallHeader.NO_WAIT_LIMIT;

import io.muster.objects.tasks.Fate;
import io.muster.objects.tasks.Haste;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A home's part in one set's waves. It reserves its batches' tasks, adds their writes to the wave's sums, and keeps a call
 * waiting at the set until those are written or freed. Whenever it cannot know what the set has, it closes for good, and its
 * workers send their attempts again. It also closes when it has nothing left. It belongs to its port's thread, but any may hand it work.
 */
final class WaveDesk implements WaveExchange.Holder {
    /** Well within the lease that the call renews. */
    private static final long ATTEND_MILLIS = 400;

    private static final int MOST_TASKS_PER_CALL = 8192;

    /** Sums for more slots than this are evidently not being added to each other. */
    static final int MOST_SLOTS = 4096;

    private final AttemptBatchers node;
    private final AttemptBatcher batcher;
    private final BatcherPort port;
    private final long id;
    private final Deque<WaveEntrant> queued = new ArrayDeque<>();
    private final Map<Long, Held> byNumber = new LinkedHashMap<>();
    private final Runnable stuck = this::onStuck;

    /** The batches of the one call of {@code reserve} that is under way, by their ids. */
    private @Nullable Map<Long, WaveEntrant> asking;

    /** Requests for sums that may have overtaken its answer. */
    private final List<Runnable> afterAnswer = new ArrayList<>();

    private boolean attending;
    private volatile boolean closed;

    /** One reservation's sums, and the workers that wait for them. */
    private static final class Held {
        final PiledWrites sums;
        final List<WorkerCall> members = new ArrayList<>();
        final List<Runnable> afterAdding = new ArrayList<>();
        long digest;
        int adding;
        boolean isClosing;

        Held(PiledWrites sums) {
            this.sums = sums;
        }

        void whenAdded(Runnable action) {
            if (adding == 0) {
                action.run();
            } else {
                afterAdding.add(action);
            }
        }
    }

    WaveDesk(AttemptBatchers node, AttemptBatcher batcher, BatcherPort port) {
        this.node = node;
        this.batcher = batcher;
        this.port = port;
        id = port.random();
    }

    boolean isClosed() {
        return closed;
    }

    void submit(WaveEntrant entrant) {
        port.execute(() -> {
            if (closed) {
                batcher.enterWave(port, entrant);
                return;
            }
            queued.add(entrant);
            if (node.waves.isLeaving()) {
                abandon(WorkerCall.SEND_AGAIN);
            } else {
                node.waves.open(id, this);
                port.atEndOfTurn(this::goOn);
            }
        });
    }

    @Override
    public TaskSources sources() {
        return node.sources;
    }

    @Override
    public void leave() {
        port.execute(() -> abandon(WorkerCall.SEND_AGAIN));
    }

    @Override
    public void whenComplete(ReservedSums name, Consumer<@Nullable PiledWrites> then) {
        Runnable answer = () -> {
            Held held = find(name);
            if (held != null) {
                held.isClosing = true;
                held.whenAdded(() -> then.accept(held.sums));
            } else {
                then.accept(null);
            }
        };
        port.execute(() -> {
            if (find(name) == null && asking != null) {
                afterAnswer.add(answer);
            } else {
                answer.run();
            }
        });
    }

    /** Workers that can get further tasks need not wait for the set to hear of it. */
    @Override
    public void onWritten(ReservedSums name) {
        port.execute(() -> {
            Held held = find(name);
            if (held != null && batcher.hasUnclaimed()) {
                List<WorkerCall> claimants = held.members.stream()
                        .filter(member -> member.claim != null)
                        .toList();
                held.members.removeIf(member -> member.claim != null);
                batcher.onEnded(port, claimants, BatchEnding.WON);
            }
        });
    }

    private @Nullable Held find(ReservedSums name) {
        Held held = byNumber.get(name.number());
        return held != null && held.digest == name.digest() ? held : null;
    }

    private void goOn() {
        if (asking == null && (!queued.isEmpty() || byNumber.values().stream().anyMatch(this::mustClose))) {
            reserve();
        }
        if (!attending && !byNumber.isEmpty()) {
            attending = true;
            long[] numbers =
                    byNumber.keySet().stream().mapToLong(number -> number).toArray();
            call(ATTEND_MILLIS, batcher.set.operation("attend", batcher.count, id, numbers), this::onNews);
        }
        if (asking == null && !attending) {
            close();
        }
    }

    private boolean mustClose(Held held) {
        return !held.isClosing && (node.isShortOfRoom() || held.sums.stopCount() > MOST_SLOTS);
    }

    @SuppressWarnings("EnumOrdinal")
    private void reserve() {
        Map<Long, WaveEntrant> batches = new LinkedHashMap<>();
        List<WorkerCall> members = new ArrayList<>();
        while (!queued.isEmpty() && members.size() < MOST_TASKS_PER_CALL) {
            members.addAll(queued.element().members());
            batches.put(port.random(), queued.remove());
        }
        Haste haste = members.stream()
                .map(WaveDesk::hasteOf)
                .max(Comparator.naturalOrder())
                .orElse(Haste.OVERLAPS);
        long bytes =
                batches.values().stream().mapToLong(WaveEntrant::bytes).max().orElse(0);
        ByteWriter reserve = batcher.set.operation(
                "reserve", batcher.count, id, node.waves.pulls.self(), haste.ordinal(), takeWaitMillis(members), bytes);
        batches.forEach((batch, entrant) -> {
            Values.write(reserve, batch);
            Values.write(reserve, AttemptBatch.tasksOf(entrant.members()));
        });
        asking = batches;
        call(NO_WAIT_LIMIT, reserve, answer -> onReserved(batches, answer));
    }

    private static Haste hasteOf(WorkerCall member) {
        if (member.overlaps) {
            return Haste.OVERLAPS;
        }
        return member.claim == null ? Haste.MUST_GO_ON : member.hasMoreToDo ? Haste.WANTS_MORE : Haste.CONTENT;
    }

    private long takeWaitMillis(List<WorkerCall> members) {
        if (byNumber.values().stream().anyMatch(this::mustClose)) {
            byNumber.values().forEach(held -> held.isClosing = true);
            return 0;
        }
        long deadline =
                members.stream().mapToLong(member -> member.deadline).min().orElse(WorkerCall.NO_DEADLINE);
        return deadline == WorkerCall.NO_DEADLINE
                ? -1
                : Math.max(0, TimeUnit.NANOSECONDS.toMillis(deadline - node.nanos()));
    }

    private void onReserved(Map<Long, WaveEntrant> batches, List<?> answer) {
        asking = null;
        batcher.noteUnclaimed((Long) answer.get(2));
        LongSet refused = new LongOpenHashSet((long[]) answer.get(3));
        List<WorkerCall> sentBack = new ArrayList<>();
        batches.forEach((batch, entrant) -> {
            if (refused.contains((long) batch)) {
                entrant.drop();
                sentBack.addAll(entrant.members());
            } else {
                add(
                        byNumber.computeIfAbsent((Long) answer.get(1), _ -> new Held(node.newPiles())),
                        batch,
                        entrant,
                        (Boolean) answer.get(5));
            }
        });
        batcher.sendBack(port, sentBack, (long[]) answer.get(4));
        runAll(afterAnswer);
    }

    private void add(Held held, long batch, WaveEntrant entrant, boolean mayOverlap) {
        held.digest += batch;
        held.adding++;
        List<WorkerCall> overlapping = new ArrayList<>();
        entrant.members().forEach(member -> (mayOverlap && member.overlaps ? overlapping : held.members).add(member));
        batcher.onEnded(port, overlapping, BatchEnding.WON);
        entrant.addTo(
                held.sums,
                node.waves.adders,
                () -> port.execute(() -> {
                    if (--held.adding == 0) {
                        runAll(held.afterAdding);
                    }
                    goOn();
                }));
    }

    @SuppressWarnings("EnumOrdinal")
    private void onNews(List<?> news) {
        attending = false;
        long[] endings = (long[]) news.get(1);
        for (int i = 0; i < endings.length; i += 2) {
            Held held = byNumber.remove(endings[i]);
            if (held != null) {
                held.whenAdded(held.sums::free);
                switch (Fate.values()[(int) endings[i + 1]]) {
                    case WRITTEN -> batcher.onEnded(port, held.members, BatchEnding.WON);
                    case FREED -> batcher.sendBack(port, held.members, new long[0]);
                    case UNSTAGED -> batcher.sendBackOutsideWaves(held.members);
                }
            }
        }
    }

    /** Makes a call whose answer begins with an order to drive, or ends the desk. */
    private void call(long waitLimitMillis, ByteWriter operation, Consumer<List<?>> then) {
        port.callOnce(batcher.set.namespace(), waitLimitMillis, operation, stuck, result -> {
            if (closed) {
                return;
            }
            if (result[0] == Status.WAIT_LIMIT.code()) {
                attending = false;
            } else if (!SetAddress.isOk(result)) {
                abandon(result);
            } else if (SetAddress.valueOf(result) instanceof List<?> answer) {
                then.accept(answer);
                if (answer.getFirst() instanceof long[] order && order.length > 0) {
                    new WaveDriver(port, node.waves.pulls, node.sources, batcher.set, order, stuck).start();
                }
            } else {
                batcher.tellSetOfLosers(port, membersOf(unreserved()));
                batcher.onEnded(port, close(), BatchEnding.ALL_DONE);
            }
            goOn();
        });
    }

    private void onStuck() {
        WorkerCall.moveOn(waitingWorkers());
        abandon(WorkerCall.SEND_AGAIN);
    }

    /** The sums may yet count, so a worker is told that there is no room only by a later batch of its own. */
    private void abandon(byte[] cause) {
        if (!closed) {
            batcher.set.ask(port, batcher.set.operation("dismiss", id), () -> {}, _ -> {});
        }
        boolean isFull = cause[0] == Status.FULL.code() || cause[0] == Status.NO_ROOM.code();
        if (isFull) {
            batcher.sendBackOutsideWaves(dropUnreserved());
        }
        WorkerCall.fail(close(), isFull || cause[0] == Status.NOT_SENT.code() ? WorkerCall.SEND_AGAIN : cause);
    }

    /** Frees everything, and returns the workers that were waiting. */
    private List<WorkerCall> close() {
        List<WorkerCall> workers = waitingWorkers();
        closed = true;
        node.waves.close(id);
        dropUnreserved();
        byNumber.values().forEach(held -> held.whenAdded(held.sums::free));
        byNumber.clear();
        runAll(afterAnswer);
        return workers;
    }

    /** These can never count, even if the set has reserved them, since no sums will match its list. */
    private List<WorkerCall> dropUnreserved() {
        List<WaveEntrant> entrants = unreserved();
        entrants.forEach(WaveEntrant::drop);
        queued.clear();
        asking = null;
        return membersOf(entrants);
    }

    private static List<WorkerCall> membersOf(List<WaveEntrant> entrants) {
        return entrants.stream().flatMap(entrant -> entrant.members().stream()).toList();
    }

    private List<WaveEntrant> unreserved() {
        List<WaveEntrant> entrants = new ArrayList<>(queued);
        entrants.addAll(asking == null ? List.of() : asking.values());
        return entrants;
    }

    private List<WorkerCall> waitingWorkers() {
        List<WorkerCall> workers = new ArrayList<>(membersOf(unreserved()));
        byNumber.values().forEach(held -> workers.addAll(held.members));
        return workers;
    }

    private static void runAll(List<Runnable> actions) {
        List<Runnable> due = List.copyOf(actions);
        actions.clear();
        due.forEach(Runnable::run);
    }
}
