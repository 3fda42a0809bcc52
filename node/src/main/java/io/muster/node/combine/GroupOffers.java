package io.muster.node.combine;

import io.muster.node.env.NodeSettings;
import io.muster.node.pile.Gatherings;
import io.muster.node.status.PathCounters;
import io.muster.node.wire.PileNotice;
import io.muster.node.wire.PileNotice.Form;
import io.muster.node.wire.PileVerdict;
import io.muster.protocol.Payload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The piles that homes have offered or sent to one primary. Each joins an {@link OfferLine} once its round has come. */
final class GroupOffers {
    /** A smaller total costs the log less than its members do, which are better recorded while other homes still work. */
    private static final int HELD_PART_OF_BULK = 4;

    private static final int MOST_TIMES_LOGGED = 4;

    /** By then a pile's home has ended its hold, unless it has died. */
    private static final long MOST_AHEAD_MILLIS = TimeUnit.NANOSECONDS.toMillis(Cohort.MOST_HELD_WITH_BULK_NANOS);

    final LedGroup group;
    final HeldRounds rounds;

    private final NodeSettings settings;
    private final BiConsumer<OfferedPile.Id, PileVerdict> tell;
    private final Map<OfferedPile.Id, OfferedPile> known = new HashMap<>();
    private final List<OfferedPile> awaitingFleet = new ArrayList<>(0);

    /** By their target's hash, until they speak for the whole fleet, or a home of theirs no longer holds its own. */
    private final SequencedMap<Integer, List<OfferedPile>> offeredAhead = new LinkedHashMap<>();

    private final Map<OfferedPile.Id, WaitingProbe> probes = new LinkedHashMap<>();

    // Apart, so that small totals never wait for bulk ones.
    private final OfferLine small;
    private final OfferLine bulk;

    private record WaitingProbe(List<OfferedPile> ahead, Runnable passOn) {}

    GroupOffers(
            LedGroup group,
            Gatherings gatherings,
            NodeSettings settings,
            PathCounters counters,
            BiConsumer<OfferedPile.Id, PileVerdict> tell) {
        this.group = group;
        this.settings = settings;
        OfferBatch.Owner owner = new OfferBatch.Owner(
                group, gatherings, counters, pile -> known.get(pile.id) == pile, this::forget, tell);
        small = new OfferLine(owner, settings, false);
        bulk = new OfferLine(owner, settings, true);
        this.tell = tell;
        rounds = new HeldRounds(
                group, this::enqueue, pile -> tell.accept(pile.id, PileVerdict.NEW_PARTY), settings.queuedBytes());
    }

    boolean isIdle() {
        return known.isEmpty() && probes.isEmpty() && rounds.isEmpty() && small.isIdle() && bulk.isIdle();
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
            } else if (notice.share().isAhead()) {
                pile.heldUntil = now + MOST_AHEAD_MILLIS;
                holdForOtherHomes(pile);
            } else {
                onDue(pile);
            }
        }
    }

    private void holdForOtherHomes(OfferedPile pile) {
        List<OfferedPile> ofTarget = offeredAhead.computeIfAbsent(pile.notice.targetHash(), _ -> new ArrayList<>());
        ofTarget.add(pile);
        if (ofTarget.stream().mapToLong(each -> each.notice.share().workers()).sum()
                >= pile.notice.share().parties()) {
            takeOfferedAhead(pile.notice).forEach(this::enqueue);
        }
    }

    private void endOverdueHolds(long now) {
        while (!offeredAhead.isEmpty()
                && now >= offeredAhead.firstEntry().getValue().getFirst().heldUntil) {
            offeredAhead.pollFirstEntry().getValue().forEach(this::enqueue);
        }
    }

    /** Those of the notice's target. */
    private List<OfferedPile> takeOfferedAhead(PileNotice notice) {
        List<OfferedPile> ofTarget = offeredAhead.isEmpty() ? null : offeredAhead.remove(notice.targetHash());
        return ofTarget == null ? List.of() : ofTarget;
    }

    private void onDue(OfferedPile pile) {
        if (pile.notice.share().endsRound() && pile.notice.bytes() >= settings.bulkTotalBytes() / HELD_PART_OF_BULK) {
            awaitingFleet.add(pile);
        } else {
            enqueue(pile);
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
        endOverdueHolds(now);
        if (!rounds.isEmpty()) {
            rounds.turn(now);
        }
        probes.values().removeIf(this::tryPassOn);
        small.beginBatches(now);
        bulk.beginBatches(now);
    }

    /** The term is over. The homes will turn to the next primary. */
    void close() {
        small.close();
        bulk.close();
    }

    /** A copy's original may be in another home's pile, and whichever came second would spoil a large sum. */
    private void probe(OfferedPile.Id id, PileNotice notice, Consumer<Payload> passOn) {
        if (probes.containsKey(id)) {
            tell.accept(id, PileVerdict.NOTED);
            return;
        }
        List<OfferedPile> ahead = new ArrayList<>(0);
        if (notice.bytes() >= settings.bulkTotalBytes()) {
            takeOfferedAhead(notice).forEach(this::enqueue);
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
        if (!notice.share().isAhead()) {
            takeOfferedAhead(pile.notice).forEach(this::onDue);
        }
    }

    private void enqueue(OfferedPile pile) {
        (pile.notice.bytes() < settings.bulkTotalBytes() ? small : bulk).add(pile);
        takeOfferedAhead(pile.notice).forEach(this::enqueue);
    }

    private void forget(OfferedPile pile) {
        if (known.remove(pile.id, pile) && pile.notice.parties() != null) {
            rounds.forget(pile);
        }
    }
}
