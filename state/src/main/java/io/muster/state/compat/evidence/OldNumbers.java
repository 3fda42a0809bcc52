package io.muster.state.compat.evidence;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How the numbers by which entries of release 0.3.0 name tickets and waiters relate to a replay's own. A restart of that
 * release could decide a Redis pipeline's hold otherwise than before, and count on from there, which no entry says. So
 * from the first hold on, the replay learns the difference from each entry that can only mean one thing.
 *
 * <p>It is not replicated, and translates nothing for this release's entries. Objects are known by {@link #idOf}.
 */
public final class OldNumbers {
    public static final long NO_TICKET = -1;

    /** The log adds {@code offset} to the replay's numbers from {@code first} on. */
    public record Shift(long first, long offset, @Nullable Shift earlier) {
        /** The replay's number, which no two logged ones share, or -1. */
        public long own(long logged) {
            long end = Long.MAX_VALUE;
            for (Shift each = this; each != null; end = each.first, each = each.earlier) {
                long own = logged - each.offset;
                if (own >= each.first) {
                    return own < end ? own : -1;
                }
            }
            return -1;
        }
    }

    /** The next number at each hold, rising. Only there can the difference change. */
    private LongArrayList holds = new LongArrayList();

    private Shift shift = new Shift(0, 0, null);

    /** The pieces that have gone, with their last tickets, and the objects from which calls may have. */
    private Long2LongOpenHashMap gone = new Long2LongOpenHashMap(0);

    /** The revision of each object's last outcome, if the replay dropped it. */
    private Long2LongOpenHashMap dropped = new Long2LongOpenHashMap(0);

    private Long2LongOpenHashMap lastWaitEnds = new Long2LongOpenHashMap(0);

    /** Pieces and objects for which a later entry has yet to show that the replay is in step. */
    private LongOpenHashSet unconfirmed = new LongOpenHashSet(0);

    /** Those for which none can. */
    private LongOpenHashSet guessed = new LongOpenHashSet(0);

    private boolean restsOnEstimate;

    /** It keeps the key's slot. */
    public static long idOf(long generation, long key) {
        return key ^ Integer.toUnsignedLong(Long.hashCode(generation));
    }

    /** A hold showed a map whose size does not say whether it was granted. Nothing else can put the numbers apart. */
    public void noteEstimate() {
        restsOnEstimate = true;
    }

    public boolean restsOnEstimate() {
        return restsOnEstimate;
    }

    /** Only a salvage calls this, and without it nothing is translated. */
    public void noteHold(long nextNumber) {
        if (holds.isEmpty() || holds.topLong() < nextNumber) {
            holds.add(nextNumber);
        }
    }

    /** For a number of either kind: the two agree below the first in doubt. */
    public boolean doubts(long number) {
        return !holds.isEmpty() && number >= holds.getLong(0);
    }

    public Shift shift() {
        return shift;
    }

    /** The shift if these two numbers, which are in doubt, are the same thing's. */
    public Shift assuming(long own, long logged) {
        int place = Arrays.binarySearch(holds.elements(), 0, holds.size(), own);
        long first = holds.getLong(place >= 0 ? place : -place - 2);
        Shift earlier = shift;
        while (earlier != null && earlier.first >= first) {
            earlier = earlier.earlier;
        }
        return new Shift(first, logged - own, earlier);
    }

    public void learn(long own, long logged) {
        if (shift.own(logged) != own) {
            shift = assuming(own, logged);
        }
    }

    /**
     * Whether an {@code apply-staged} means the piece that has this ticket. One that was given since the doubt began went
     * to a piece of that name, so it is this one's unless another has gone since.
     */
    public boolean meansPiece(long id, long ticket, long logged) {
        if (!doubts(ticket) || !doubts(logged) || !unconfirmed.contains(id)) {
            return ticket == logged;
        }
        if (hasGone(id) && (wasUsed(id, logged) || shift.own(logged) != ticket)) {
            return false;
        }
        confirm(id);
        learn(ticket, logged);
        return true;
    }

    public void noteGone(long id, long ticket) {
        if (!holds.isEmpty()) {
            gone.put(id, ticket);
        }
        confirm(id);
    }

    /** A ticket for a piece that never came shows that the replay refused a call which its release took. */
    public void noteAbsent(long id, long logged) {
        if (doubts(logged) && !hasGone(id)) {
            noteGuess(id);
        }
    }

    public boolean hasGone(long id) {
        return gone.containsKey(id);
    }

    public boolean wasUsed(long id, long ticket) {
        return gone.getOrDefault(id, NO_TICKET) == ticket;
    }

    public void noteDroppedOutcome(long id, long revision) {
        if (!holds.isEmpty()) {
            dropped.put(id, revision);
        }
    }

    /** Then 0.3.0 applied that one. A restart that skipped outcomes ran their calls again, from an earlier revision. */
    public boolean followsDroppedOutcome(long id, long revision) {
        return dropped.containsKey(id) && dropped.get(id) + 1 == revision;
    }

    public void noteAppliedOutcome(long id) {
        dropped.remove(id);
        gone.remove(id);
        confirm(id);
    }

    public void noteEndOfWait(long id, long now) {
        if (!holds.isEmpty()) {
            lastWaitEnds.put(id, now);
        }
    }

    public long lastWaitEndedAt(long id) {
        return lastWaitEnds.getOrDefault(id, Long.MIN_VALUE);
    }

    public void awaitConfirmation(long id) {
        unconfirmed.add(id);
    }

    private void confirm(long id) {
        unconfirmed.remove(id);
    }

    public void noteGuess(long id) {
        guessed.add(id);
    }

    /** Whether an entry for the objects with such ids may have meant something else than the replay took it for. */
    public boolean isUnsureOf(LongPredicate ids) {
        return unconfirmed.longStream().anyMatch(ids) || guessed.longStream().anyMatch(ids);
    }

    /** No old entry follows. */
    public void endDoubt() {
        if (!holds.isEmpty()) {
            holds = new LongArrayList();
            gone = new Long2LongOpenHashMap(0);
            dropped = new Long2LongOpenHashMap(0);
            lastWaitEnds = new Long2LongOpenHashMap(0);
        }
    }

    public OldNumbers copy() {
        OldNumbers copy = new OldNumbers();
        copy.holds = holds.clone();
        copy.shift = shift;
        copy.restsOnEstimate = restsOnEstimate;
        copy.gone = gone.clone();
        copy.unconfirmed = unconfirmed.clone();
        copy.guessed = guessed.clone();
        copy.lastWaitEnds = lastWaitEnds.clone();
        copy.dropped = dropped.clone();
        return copy;
    }
}
