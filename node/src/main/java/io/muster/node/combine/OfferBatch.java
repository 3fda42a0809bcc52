package io.muster.node.combine;

import static java.util.stream.Collectors.toSet;

import io.muster.node.pile.Gatherings;
import io.muster.node.pile.Gatherings.Source;
import io.muster.node.pile.Pulls;
import io.muster.node.status.PathCounters;
import io.muster.node.status.PathEvent;
import io.muster.node.wire.PileNotice.Form;
import io.muster.node.wire.PileVerdict;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Some targets' piles, which are pulled, added up and logged together. */
final class OfferBatch {
    /** A batch that a slow home has held up for this long no longer holds up the next. */
    private static final long SLOW_GATHERING_MILLIS = 250;

    /** Room that is set aside for a sum would lapse while the sum was gathered again, so it is kept. Heartbeats bring the offers. */
    private static final long ROOM_MILLIS = 60;

    /** Its primary. */
    record Owner(
            LedGroup group,
            Gatherings gatherings,
            PathCounters counters,
            Predicate<OfferedPile> knows,
            Consumer<OfferedPile> forget,
            BiConsumer<OfferedPile.Id, PileVerdict> tell) {}

    /** What a batch asks of one home. */
    private static final class Order {
        final ByteWriter ids = new ByteWriter();
        long bytes;
    }

    final LongSet homesAndTargets = new LongOpenHashSet(1);
    final long beganAt;
    long bytes;

    private final Owner owner;
    private final Consumer<OfferBatch> onEnded;
    private final List<OfferedPile> piles = new ArrayList<>();
    private final List<Payload> atHand = new ArrayList<>();

    /** Totals that meet no other, and so need no adder. */
    private final List<Payload> whole = new ArrayList<>();

    private final Map<Integer, Order> orders = new LinkedHashMap<>();
    private Runnable freeRoom = () -> {};
    private Payload logged = Payload.EMPTY;
    private Payload putOff = Payload.EMPTY;
    private long logAgainAt;
    private int unapplied;
    private PileVerdict ifUnanswered = PileVerdict.LATER;

    OfferBatch(Owner owner, Consumer<OfferBatch> onEnded, long beganAt) {
        this.owner = owner;
        this.onEnded = onEnded;
        this.beganAt = beganAt;
    }

    OfferedPile first() {
        return piles.getFirst();
    }

    boolean isPrompt(long now) {
        return !logged.isEmpty() || now - beganAt < SLOW_GATHERING_MILLIS;
    }

    void add(List<OfferedPile> ofTarget) {
        piles.addAll(ofTarget);
        bytes += OfferedPile.bytesOf(ofTarget);
        Map<Integer, Long> longestByHome = new HashMap<>();
        for (OfferedPile pile : ofTarget) {
            homesAndTargets.add(pile.homeAndTarget());
            long longest = longestByHome.getOrDefault(pile.id.home(), 0L);
            long gain = longestByHome.merge(pile.id.home(), pile.notice.bytes(), Math::max) - longest;
            if (pile.notice.form() == Form.TOTAL) {
                (ofTarget.size() == 1 ? whole : atHand).add(pile.notice.envelope());
            } else {
                Order order = orders.computeIfAbsent(pile.id.home(), _ -> new Order());
                order.ids.i64(pile.id.pile());
                // A home adds up its piles of a round.
                order.bytes += pile.notice.parties() == null ? pile.notice.bytes() : gain;
            }
        }
        owner.counters.add(PathEvent.COMBINED_CALLS_ADDED_AT_PRIMARY, longestByHome.size() - 1);
    }

    void gather() {
        List<Source> sources = new ArrayList<>(orders.size());
        orders.forEach((home, order) -> sources.add(new Source(home, order.ids.toArray(), order.bytes)));
        freeRoom = owner.gatherings.gather(
                Pulls.Service.TOTALS, sources, atHand, (sum, _) -> log(Payload.join(Payload.join(whole), sum)));
    }

    private void log(Payload run) {
        logged = run;
        for (OfferedPile pile : piles) {
            pile.timesLogged++;
            pile.awaitsRoom = false;
        }
        for (int chunk = 0; chunk < run.chunkCount(); chunk++) {
            Payload calls = Payload.of(run.chunk(chunk));
            if (calls.length() > Pulls.MOST_ANSWER_BYTES) { // An entry that fits no packet would stop the group.
                ifUnanswered = PileVerdict.WANTED_APART;
            } else if (owner.group.log(calls, this::onApplied)) {
                unapplied++;
            }
        }
        if (unapplied == 0) {
            end();
        }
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
            log(run);
        }
    }

    /** A pile that the group has not answered did not come, had no room in its home's answer, or was not logged. */
    void end() {
        onEnded.accept(this);
        for (OfferedPile pile : piles) {
            if (owner.knows.test(pile)) {
                owner.forget.accept(pile);
                owner.tell.accept(pile.id, ifUnanswered);
            }
        }
        freeRoom.run();
    }
}
