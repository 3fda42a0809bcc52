package io.muster.node.combine;

import io.muster.node.wire.Pledge;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;

/**
 * Keeps a home's piles open until their cohort has no more for them, and pledges the large ones to their groups meanwhile.
 * Owned by the node thread.
 */
final class CohortHolds {
    /** Other homes are given up on after this part of a round. */
    private static final int PATIENCE_PARTS = 4;

    private static final long MOST_PATIENCE_MILLIS = 250;

    /** Who tells the groups. */
    interface Sender {
        /** Its cohort is still coming, but not to its key. This may be said again. */
        void onAhead(HomePile pile);

        /** It is finished if its cohort is back, and was otherwise given up on. */
        void onHoldEnded(HomePile pile, boolean isFinished);

        /** It must not overtake the piles that have been reported. */
        void pledge(int group, Pledge pledge);
    }

    private static final class Hold {
        final Cohort cohort;
        final SequencedSet<HomePile> piles = new LinkedHashSet<>();
        final IntSet pledgedGroups = new IntOpenHashSet(0);
        final IntSet usedGroups = new IntOpenHashSet(0);

        /** As it was before the latest piles were added, so that none of the cohort's is still to come. */
        boolean isBack;

        Hold(Cohort cohort) {
            this.cohort = cohort;
            isBack = cohort.isBack();
        }
    }

    private final HomePiles home;
    private final Sender sender;
    private final IntUnaryOperator groupOfSlot;
    private final Map<Cohort, Hold> holds = new LinkedHashMap<>();

    /** By fleet. A home with few workers may have no pile yet when the others are done, so it pledges by its last round. */
    private final Int2ObjectMap<IntSet> lastUsedGroups = new Int2ObjectOpenHashMap<>();

    private long nanosUntilDue = Long.MAX_VALUE;

    CohortHolds(HomePiles home, Sender sender, IntUnaryOperator groupOfSlot) {
        this.home = home;
        this.sender = sender;
        this.groupOfSlot = groupOfSlot;
    }

    /** Comes before the turn's new piles are added. */
    void beginTurn() {
        for (Cohort released; (released = home.cohorts.pollReleased()) != null; ) {
            for (int group : lastUsedGroups.getOrDefault(released.fleet(), IntSet.of())) {
                pledge(holds.computeIfAbsent(released, Hold::new), group);
            }
        }
        holds.values().forEach(hold -> hold.isBack = hold.cohort.isBack());
    }

    void add(HomePile pile, Cohort cohort) {
        Hold hold = holds.computeIfAbsent(cohort, Hold::new);
        hold.piles.add(pile);
        pledgeIfLarge(hold, pile);
        if (pile.bytes() >= home.bulkBytes / 2) {
            cohort.hasLargePiles = true;
        }
    }

    /** Returns whether it was held. */
    boolean remove(HomePile pile) {
        Hold hold = holds.get(pile.kin.cohort());
        return hold != null && hold.piles.remove(pile);
    }

    void endTurn(long nowNanos) {
        nanosUntilDue = Long.MAX_VALUE;
        holds.values().removeIf(hold -> {
            if (hold.isBack) {
                finish(hold, nowNanos);
            } else {
                review(hold, nowNanos);
            }
            return hold.isBack || (hold.piles.isEmpty() && hold.pledgedGroups.isEmpty());
        });
    }

    /** As of the last turn. */
    long nanosUntilDue() {
        return nanosUntilDue;
    }

    private void finish(Hold hold, long nowNanos) {
        for (HomePile pile : hold.piles) {
            pledgeIfLarge(hold, pile); // Sparse ones grow.
            sender.onHoldEnded(pile, true);
        }
        long roundMillis = TimeUnit.NANOSECONDS.toMillis(hold.cohort.roundNanos(nowNanos));
        Pledge kept =
                Pledge.kept(hold.cohort.fleet(), Math.min(1 + roundMillis / PATIENCE_PARTS, MOST_PATIENCE_MILLIS));
        hold.pledgedGroups.forEach(group -> sender.pledge(group, kept));
        lastUsedGroups.put(hold.cohort.fleet(), hold.usedGroups);
        home.cohorts.watch(hold.cohort.fleet(), !hold.usedGroups.isEmpty());
    }

    private void review(Hold hold, long nowNanos) {
        Cohort cohort = hold.cohort;
        while (!hold.piles.isEmpty()) {
            long left = home.memory.isShort() ? 0 : cohort.nanosLeft(hold.piles.getFirst().openedAt, nowNanos);
            if (left > 0 || cohort.isBack()) {
                nanosUntilDue = Math.min(nanosUntilDue, left);
                break;
            }
            sender.onHoldEnded(hold.piles.removeFirst(), false);
        }
        if (cohort.hasFinishedKeys()) {
            cohort.hasStruckKeys = false;
            for (HomePile pile : hold.piles) {
                if (pile.bytes() >= home.bulkBytes && !pile.isOfRound() && !cohort.agenda.expects(pile.label)) {
                    sender.onAhead(pile);
                }
            }
        }
    }

    private void pledgeIfLarge(Hold hold, HomePile pile) {
        if (PledgedHomes.isWorthAWait(pile.bytes(), home.bulkBytes)) {
            int group = groupOfSlot.applyAsInt(pile.slot);
            hold.usedGroups.add(group);
            pledge(hold, group);
        }
    }

    private void pledge(Hold hold, int group) {
        if (hold.pledgedGroups.add(group)) {
            sender.pledge(group, Pledge.made(hold.cohort.fleet()));
        }
    }
}
