package io.muster.node.relay;

import io.muster.node.wire.Envelopes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A relay's unanswered calls, and the share of its budget that each is charged to. A call is found by its tag: a place in
 * this table, a bit that asks to be told if it parks, and a serial number that no earlier run used.
 */
final class PendingCalls {
    private static final int PLACE_BITS = Long.numberOfTrailingZeros(Envelopes.ASKS_IF_PARKED);
    private static final int MAX_CALLS = 1 << PLACE_BITS;

    /** Free places beyond these keep no object, which no budget would count. */
    private static final int REUSED_PLACES = 8192;

    private final ArrayList<@Nullable PendingCall> places = new ArrayList<>();
    private final IntArrayList free = new IntArrayList();
    /** So that a walk does not visit the many places that one burst left empty. */
    private final BitSet underWay = new BitSet();

    private final BitSet waiting = new BitSet();
    private final RelayBudget budget;
    private final Consumer<PendingCall> onRemoved;
    private long serial;
    private long reserveBytes;
    private long commonBytes;
    private int waitingCount;

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    enum Share {
        /** For small calls of clients that have few under way, whom the greedy must not crowd out. */
        RESERVE,
        COMMON,
        BULK,
        WAITING
    }

    PendingCalls(RelayBudget budget, RandomGenerator random, Consumer<PendingCall> onRemoved) {
        this.onRemoved = onRemoved;
        this.budget = budget;
        budget.addRelay();
        serial = random.nextLong();
    }

    boolean isEmpty() {
        return size() == 0;
    }

    int size() {
        return places.size() - free.size();
    }

    int waitingCount() {
        return waitingCount;
    }

    /** The share with room for one more call that is not bulk. */
    @Nullable
    Share shareWithRoom(boolean mayUseReserve) {
        if (size() >= MAX_CALLS) {
            return null;
        }
        long limit = budget.bytesPerRelay();
        if (mayUseReserve && reserveBytes <= limit / 2) {
            return Share.RESERVE;
        }
        return commonBytes <= limit ? Share.COMMON : null;
    }

    /** Whether calls that park should make way at once. */
    boolean isCrowded() {
        return Math.max(commonBytes, reserveBytes) > budget.bytesPerRelay() / 4 || budget.bulk.isCrowded();
    }

    /** Give it its bytes, and then {@link #charge} it. */
    PendingCall add(Session session, Share share) {
        if (free.isEmpty()) {
            free.add(places.size());
            places.add(null);
        }
        int place = free.popInt();
        PendingCall call = places.get(place);
        if (call == null) {
            call = new PendingCall();
            places.set(place, call);
        }
        underWay.set(place);
        call.tag = place;
        call.session = session;
        call.share = Share.COMMON;
        call.chargedBytes = 0;
        move(call, share);
        return call;
    }

    /** Charges what the call now weighs to this share, in place of its last charge. */
    void charge(PendingCall call, Share share) {
        int weight = call.weight();
        add(share, weight); // First, or the room could be granted to another call meanwhile.
        add(call.share, -call.chargedBytes);
        call.chargedBytes = weight;
        move(call, share);
    }

    private void move(PendingCall call, Share share) {
        if ((share == Share.WAITING) != (call.share == Share.WAITING)) {
            waiting.flip(placeOf(call.tag));
            underWay.flip(placeOf(call.tag));
            waitingCount += share == Share.WAITING ? 1 : -1;
        }
        call.share = share;
    }

    /** Each call of a chain has its own tag, so that a second answer to one is not taken for the next one's. */
    void tag(PendingCall call, boolean asksIfParked) {
        call.tag = ++serial << (PLACE_BITS + 1) | (asksIfParked ? Envelopes.ASKS_IF_PARKED : 0) | placeOf(call.tag);
    }

    @Nullable
    PendingCall find(long tag) {
        int place = placeOf(tag);
        PendingCall call = place < places.size() ? places.get(place) : null;
        return call != null && call.tag == tag && call.session != null ? call : null;
    }

    /** Thousands of connections take turns, so each call has left the cache. Fetched together, their misses overlap. */
    void prefetch(long[] tags, int count) {
        @Nullable PendingCall[] calls = new PendingCall[count];
        for (int i = 0; i < count; i++) {
            calls[i] = placeOf(tags[i]) < places.size() ? places.get(placeOf(tags[i])) : null;
        }
        long sum = 0;
        for (int depth = 0; count > 1 && depth <= PendingCall.DEPTH; depth++) {
            for (PendingCall call : calls) {
                sum += call == null ? 0 : call.touch(depth);
            }
        }
        sink = sum;
    }

    /** The chain of which the call is a part, unless that has ended. */
    @Nullable
    PendingCall chainOf(PendingCall call) {
        return call.isPart() ? find(call.chainTag) : null;
    }

    boolean isAbandoned(PendingCall call) {
        return call.isPart()
                ? chainOf(call) == null
                : Objects.requireNonNull(call.session).isClosed();
    }

    void remove(PendingCall call) {
        int place = placeOf(call.tag);
        add(call.share, -call.chargedBytes);
        if (call.share == Share.WAITING) {
            waiting.clear(place);
            waitingCount--;
        } else {
            underWay.clear(place);
        }
        onRemoved.accept(call);
        call.release();
        free.add(place);
        if (place >= REUSED_PLACES) {
            places.set(place, null);
        }
    }

    /** The action may remove the call that it is given, or make it wait. */
    void forEachUnderWay(Consumer<PendingCall> action) {
        forEach(underWay, action);
    }

    void forEachWaiting(Consumer<PendingCall> action) {
        forEach(waiting, action);
    }

    /** The first waiting call from this place on. */
    @Nullable
    PendingCall nextWaiting(int fromPlace) {
        int place = waiting.nextSetBit(fromPlace);
        return place < 0 ? null : places.get(place);
    }

    /** Gives back what a burst took. */
    void shrinkIfIdle() {
        if (isEmpty() && places.size() > 2 * REUSED_PLACES) {
            places.clear();
            places.trimToSize();
            free.clear();
            free.trim();
        }
    }

    static int placeOf(long tag) {
        return (int) tag & (MAX_CALLS - 1);
    }

    private void forEach(BitSet among, Consumer<PendingCall> action) {
        for (int place = among.nextSetBit(0); place >= 0; place = among.nextSetBit(place + 1)) {
            action.accept(Objects.requireNonNull(places.get(place)));
        }
    }

    private void add(Share share, long bytes) {
        switch (share) {
            case RESERVE -> reserveBytes += bytes;
            case COMMON -> commonBytes += bytes;
            case BULK -> budget.bulk.add(bytes);
            case WAITING -> budget.addWaiting(bytes);
        }
    }
}
