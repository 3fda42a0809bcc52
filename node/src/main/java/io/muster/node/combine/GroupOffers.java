package io.muster.node.combine;

import io.muster.node.env.NodeSettings;
import io.muster.node.pile.Gatherings;
import io.muster.node.pile.PileMemory;
import io.muster.node.status.PathCounters;
import io.muster.node.wire.PileNotice;
import io.muster.node.wire.PileNotice.Form;
import io.muster.node.wire.PileVerdict;
import io.muster.protocol.Payload;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The piles that homes have offered or sent to one primary. Each joins an {@link OfferLine} once no other home is expected to add to it. */
final class GroupOffers {
    private static final int MOST_TIMES_LOGGED = 4;

    final LedGroup group;
    final HeldRounds rounds;

    private final NodeSettings settings;
    private final BiConsumer<OfferedPile.Id, PileVerdict> tell;
    private final Map<OfferedPile.Id, OfferedPile> known = new HashMap<>();
    private final Int2ObjectMap<PledgedHomes> fleets = new Int2ObjectLinkedOpenHashMap<>(0);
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
        return known.isEmpty()
                && fleets.isEmpty()
                && probes.isEmpty()
                && rounds.isEmpty()
                && small.isIdle()
                && bulk.isIdle();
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
            // Its home may have a larger heap, or have added up sparse operands. A floating total has a second layer.
            pile.goesApart |= notice.bytes() > 2 * PileMemory.mostOperandBytes(settings.pileBytes());
            known.put(id, pile);
            if (rounds.holds(pile)) {
                return;
            } else if (notice.isFinished() && PledgedHomes.isWorthAWait(notice.bytes(), settings.bulkTotalBytes())) {
                homesOf(notice.fleet()).add(pile, now);
            } else {
                enqueue(pile);
                hurry(notice);
            }
        }
    }

    PledgedHomes homesOf(int fleet) {
        return fleets.computeIfAbsent(fleet, _ -> new PledgedHomes(this::enqueue));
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

    long unfinishedBytes(long now) {
        return bulk.unfinishedBytes(now);
    }

    /** Returns how much of the log's room it has taken. */
    long turn(long now, long roomBytes) {
        fleets.values().removeIf(homes -> {
            homes.turn(now);
            return homes.isEmpty();
        });
        if (!rounds.isEmpty()) {
            rounds.turn(now);
        }
        probes.values().removeIf(this::tryPassOn);
        return small.beginBatches(now, roomBytes) + bulk.beginBatches(now, roomBytes);
    }

    /** Ends it if it has nothing to do, or its term is over. The homes then turn to the next primary. */
    boolean tryEnd() {
        if (group.isStillLed()) {
            return isIdle();
        }
        known.clear();
        small.close();
        bulk.close();
        return true;
    }

    /** A copy's original may be in another home's pile, and whichever came second would spoil a large sum. */
    private void probe(OfferedPile.Id id, PileNotice notice, Consumer<Payload> passOn) {
        if (probes.containsKey(id)) {
            tell.accept(id, PileVerdict.NOTED);
            return;
        }
        List<OfferedPile> ahead = new ArrayList<>(0);
        if (notice.bytes() >= settings.bulkTotalBytes()) {
            hurry(notice);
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
        if (!notice.isFinished()) {
            hurry(notice);
        }
    }

    /** The piles of the notice's target wait for no more homes. */
    private void hurry(PileNotice notice) {
        fleets.values().forEach(homes -> homes.hurry(notice.targetHash()));
    }

    private void enqueue(OfferedPile pile) {
        (pile.notice.bytes() < settings.bulkTotalBytes() ? small : bulk).add(pile);
    }

    private void forget(OfferedPile pile) {
        if (known.remove(pile.id, pile) && pile.notice.parties() != null) {
            rounds.forget(pile);
        }
    }
}
