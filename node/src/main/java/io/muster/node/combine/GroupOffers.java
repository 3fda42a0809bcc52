package io.muster.node.combine;

import static java.util.stream.Collectors.toSet;

import io.muster.node.env.NodeSettings;
import io.muster.node.pile.Gatherings;
import io.muster.node.pile.Gatherings.Source;
import io.muster.node.pile.Pulls;
import io.muster.node.status.PathCounters;
import io.muster.node.status.PathEvent;
import io.muster.node.wire.PileNotice;
import io.muster.node.wire.PileNotice.Form;
import io.muster.node.wire.PileVerdict;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The piles that homes have offered or sent to one primary. It takes them target by target, from all homes at once, as fast
 * as its log takes their sums. So the busier it is, the more is added up before it is logged.
 */
final class GroupOffers {
    /** One is gathered while another is logged. */
    private static final int BATCHES_UNDER_WAY = 2;

    /** A smaller total costs the log less than its members do, which are better recorded while other homes still work. */
    private static final int HELD_PART_OF_BULK = 4;

    /** The next two count totals of the least bulk size. Piles that may yet grow are taken a few at a time. */
    private static final int OPEN_BATCH_BULKS = 4;

    /** Those that end a round gain nothing by waiting, so with less than this under way, they do not. */
    private static final int ROUND_WINDOW_BULKS = 16;

    /** A batch that a slow home has held up for this long no longer holds up the next. */
    private static final long SLOW_GATHERING_MILLIS = 250;

    /** Room that is set aside for a sum would lapse while the sum was gathered again, so it is kept. Heartbeats bring the offers. */
    private static final long ROOM_MILLIS = 60;

    private static final int MOST_TIMES_LOGGED = 4;

    final LedGroup group;
    final HeldRounds rounds;

    private final Gatherings gatherings;
    private final NodeSettings settings;
    private final PathCounters counters;
    private final BiConsumer<OfferedPile.Id, PileVerdict> tell;
    private final Map<OfferedPile.Id, OfferedPile> known = new HashMap<>();
    private final List<OfferedPile> awaitingFleet = new ArrayList<>(0);
    private final Map<OfferedPile.Id, WaitingProbe> probes = new LinkedHashMap<>();
    private final Line small = new Line();
    private final Line bulk = new Line();

    private record WaitingProbe(List<OfferedPile> ahead, Runnable passOn) {}

    GroupOffers(
            LedGroup group,
            Gatherings gatherings,
            NodeSettings settings,
            PathCounters counters,
            BiConsumer<OfferedPile.Id, PileVerdict> tell) {
        this.group = group;
        this.gatherings = gatherings;
        this.settings = settings;
        this.counters = counters;
        this.tell = tell;
        rounds = new HeldRounds(
                group, this::enqueue, pile -> tell.accept(pile.id, PileVerdict.NEW_PARTY), settings.queuedBytes());
    }

    boolean isIdle() {
        return known.isEmpty()
                && probes.isEmpty()
                && rounds.isEmpty()
                && small.underWay.isEmpty()
                && bulk.underWay.isEmpty();
    }

    /** A probe is passed on to the group, unless its pile is known. */
    void take(int home, PileNotice notice, long now, Consumer<Payload> passOn) {
        OfferedPile.Id id = new OfferedPile.Id(home, notice.id());
        OfferedPile pile = known.get(id);
        if (pile != null) {
            onReminder(pile, notice, now);
        } else if (notice.form() == Form.PROBE) {
            probe(id, notice, passOn);
        } else {
            pile = new OfferedPile(id, notice);
            known.put(id, pile);
            if (notice.parties() != null && !pile.goesApart) {
                rounds.add(pile);
            } else if (notice.share().endsRound() && notice.bytes() >= settings.bulkTotalBytes() / HELD_PART_OF_BULK) {
                awaitingFleet.add(pile);
            } else {
                enqueue(pile);
            }
        }
    }

    /** The group has answered a total or a probe. Returns whether its home need not hear of that. */
    boolean keepsAfterAnswer(OfferedPile.Id id, boolean awaitsRoom) {
        OfferedPile pile = known.get(id);
        if (pile == null || pile.timesLogged == 0) {
            return false;
        }
        pile.awaitsRoom = awaitsRoom && pile.timesLogged < MOST_TIMES_LOGGED;
        if (!pile.awaitsRoom) {
            forget(pile);
        }
        return pile.awaitsRoom;
    }

    void turn(long now, boolean fleetIsComing) {
        if (!fleetIsComing) {
            awaitingFleet.forEach(this::enqueue);
            awaitingFleet.clear();
        }
        if (!rounds.isEmpty()) {
            rounds.turn(now);
        }
        probes.values().removeIf(this::tryPassOn);
        small.beginBatches(now);
        bulk.beginBatches(now);
    }

    /** The term is over. The homes will turn to the next primary. */
    void close() {
        List.copyOf(small.underWay).forEach(Batch::end);
        List.copyOf(bulk.underWay).forEach(Batch::end);
    }

    /** A copy's original may be in another home's pile, and whichever came second would spoil a large sum. */
    private void probe(OfferedPile.Id id, PileNotice notice, Consumer<Payload> passOn) {
        if (probes.containsKey(id)) {
            tell.accept(id, PileVerdict.NOTED);
            return;
        }
        List<OfferedPile> ahead = new ArrayList<>(0);
        if (notice.bytes() >= settings.bulkTotalBytes()) {
            known.values().stream()
                    .filter(pile -> pile.notice.targetHash() == notice.targetHash() && pile.notice.parties() == null)
                    .forEach(ahead::add);
        }
        Payload envelope = notice.envelope().compact();
        probes.put(id, new WaitingProbe(ahead, () -> passOn.accept(envelope)));
    }

    private boolean tryPassOn(WaitingProbe probe) {
        probe.ahead.removeIf(pile -> known.get(pile.id) != pile);
        if (probe.ahead.isEmpty()) {
            probe.passOn.run();
        }
        return probe.ahead.isEmpty();
    }

    private void onReminder(OfferedPile pile, PileNotice notice, long now) {
        tell.accept(pile.id, PileVerdict.NOTED);
        if (notice.form() == Form.OFFER && pile.notice.form() == Form.OFFER) {
            pile.notice = notice;
            if (notice.parties() != null) {
                rounds.onChanged(pile, now);
            }
        }
    }

    private void enqueue(OfferedPile pile) {
        Line line = pile.notice.bytes() < settings.bulkTotalBytes() ? small : bulk;
        pile.queuedBytes = pile.notice.bytes();
        line.waitingBytes += pile.queuedBytes;
        line.waiting
                .computeIfAbsent(pile.goesApart ? pile : pile.notice.targetHash(), _ -> new ArrayList<>())
                .add(pile);
    }

    private void forget(OfferedPile pile) {
        if (known.remove(pile.id, pile) && pile.notice.parties() != null) {
            rounds.forget(pile);
        }
    }

    private static long bytesOf(List<OfferedPile> piles) {
        long bytes = 0;
        for (OfferedPile pile : piles) {
            bytes += pile.queuedBytes;
        }
        return bytes;
    }

    /** Small totals and bulk ones each have their own, so that the first never wait for the second. */
    private final class Line {
        /** By their target's hash. One that goes apart is its own key. */
        final SequencedMap<Object, List<OfferedPile>> waiting = new LinkedHashMap<>();

        final List<Batch> underWay = new ArrayList<>();
        long waitingBytes;

        void beginBatches(long now) {
            for (int i = underWay.size() - 1; i >= 0; i--) {
                underWay.get(i).logAgainIfDue(now);
            }
            for (Batch batch; !waiting.isEmpty() && (batch = takeBatch(now)) != null; ) {
                underWay.add(batch);
                waitingBytes -= batch.bytes;
                batch.gather();
            }
        }

        private @Nullable Batch takeBatch(long now) {
            Batch batch = null;
            long most = 0;
            for (Iterator<List<OfferedPile>> targets = waiting.values().iterator(); targets.hasNext(); ) {
                List<OfferedPile> piles = targets.next();
                OfferedPile first = piles.getFirst();
                boolean endsRound = first.notice.share().endsRound();
                if (batch == null ? !hasRoom(endsRound, now) : first.goesApart || batch.bytes + bytesOf(piles) > most) {
                    break;
                } else if (this == bulk && !endsRound && piles.stream().allMatch(this::followsAnother)) {
                    continue;
                } else if (batch == null) {
                    batch = new Batch(this, now);
                    long few = Math.max(waitingBytes / 4, OPEN_BATCH_BULKS * settings.bulkTotalBytes());
                    most = first.goesApart ? 0 : Math.min(settings.heavyBytes() / 2, endsRound ? waitingBytes : few);
                }
                batch.add(piles);
                targets.remove();
            }
            return batch;
        }

        /** It grows for as long as its home's last pile of that target takes. */
        private boolean followsAnother(OfferedPile pile) {
            return underWay.stream().anyMatch(batch -> batch.homesAndTargets.contains(pile.homeAndTarget()));
        }

        private boolean hasRoom(boolean endsRound, long now) {
            int count = 0;
            long bytes = 0;
            for (Batch batch : underWay) {
                count += batch.isPrompt(now) ? 1 : 0;
                bytes += batch.bytes;
            }
            return count < BATCHES_UNDER_WAY || (endsRound && bytes < ROUND_WINDOW_BULKS * settings.bulkTotalBytes());
        }
    }

    /** What a batch asks of one home. */
    private static final class Order {
        final ByteWriter ids = new ByteWriter();
        long bytes;
    }

    /** Some targets' piles, which are pulled, added up and logged together. */
    private final class Batch {
        final LongSet homesAndTargets = new LongOpenHashSet(1);
        final long beganAt;
        long bytes;

        private final Line line;
        private final List<OfferedPile> piles = new ArrayList<>();
        private final List<Payload> atHand = new ArrayList<>();
        private final Map<Integer, Order> orders = new LinkedHashMap<>();
        private Runnable freeRoom = () -> {};
        private Payload logged = Payload.EMPTY;
        private Payload putOff = Payload.EMPTY;
        private long logAgainAt;
        private int unapplied;

        Batch(Line line, long beganAt) {
            this.line = line;
            this.beganAt = beganAt;
        }

        boolean isPrompt(long now) {
            return !logged.isEmpty() || now - beganAt < SLOW_GATHERING_MILLIS;
        }

        void add(List<OfferedPile> ofTarget) {
            piles.addAll(ofTarget);
            bytes += bytesOf(ofTarget);
            Map<Integer, Long> longestByHome = new HashMap<>();
            for (OfferedPile pile : ofTarget) {
                homesAndTargets.add(pile.homeAndTarget());
                long longest = longestByHome.getOrDefault(pile.id.home(), 0L);
                long gain = longestByHome.merge(pile.id.home(), pile.notice.bytes(), Math::max) - longest;
                if (pile.notice.form() == Form.TOTAL) {
                    atHand.add(pile.notice.envelope());
                } else {
                    Order order = orders.computeIfAbsent(pile.id.home(), _ -> new Order());
                    order.ids.i64(pile.id.pile());
                    // A home adds up its piles of a round.
                    order.bytes += pile.notice.parties() == null ? pile.notice.bytes() : gain;
                }
            }
            counters.add(PathEvent.COMBINED_CALLS_ADDED_AT_PRIMARY, longestByHome.size() - 1);
        }

        void gather() {
            List<Source> sources = new ArrayList<>(orders.size());
            orders.forEach((home, order) -> sources.add(new Source(home, order.ids.toArray(), order.bytes)));
            freeRoom = gatherings.gather(Pulls.Service.TOTALS, sources, atHand, this::log);
        }

        private void log(Payload run, List<Source> missing) {
            if (!line.underWay.contains(this) || !group.isStillLed()) {
                end();
                return;
            }
            // An entry that fits no packet would stop the group.
            boolean fits = IntStream.range(0, run.chunkCount())
                    .allMatch(chunk -> run.chunk(chunk).remaining() <= Pulls.MOST_ANSWER_BYTES);
            boolean isTaken = fits;
            logged = run;
            for (int chunk = 0; chunk < run.chunkCount() && isTaken; chunk++) {
                isTaken = group.log(Payload.of(run.chunk(chunk)), this::onApplied);
                unapplied += isTaken ? 1 : 0;
            }
            for (OfferedPile pile : piles) {
                pile.timesLogged++;
                pile.awaitsRoom = false;
                if ((!isTaken || isAmong(missing, pile)) && known.get(pile.id) == pile) {
                    forget(pile);
                    tell.accept(pile.id, fits ? PileVerdict.LATER : PileVerdict.WANTED_APART);
                }
            }
            if (unapplied == 0) {
                end();
            }
        }

        private static boolean isAmong(List<Source> missing, OfferedPile pile) {
            return !missing.isEmpty()
                    && pile.notice.form() == Form.OFFER
                    && missing.stream().anyMatch(source -> source.node() == pile.id.home());
        }

        private void onApplied() {
            if (--unapplied > 0) {
                return;
            }
            Set<OfferedPile.Id> awaitingRoom = piles.stream()
                    .filter(pile -> pile.awaitsRoom)
                    .map(pile -> pile.id)
                    .collect(toSet());
            putOff = awaitingRoom.isEmpty() ? Payload.EMPTY : CombinedCalls.sentBy(awaitingRoom, logged);
            if (putOff.isEmpty()) {
                end();
            }
        }

        void logAgainIfDue(long now) {
            if (putOff.isEmpty()) {
                return;
            } else if (logAgainAt == 0) {
                logAgainAt = now + ROOM_MILLIS * piles.getFirst().timesLogged;
            } else if (now >= logAgainAt) {
                Payload run = putOff;
                putOff = Payload.EMPTY;
                logAgainAt = 0;
                log(run, List.of());
            }
        }

        void end() {
            line.underWay.remove(this);
            piles.forEach(GroupOffers.this::forget);
            freeRoom.run();
        }
    }
}
