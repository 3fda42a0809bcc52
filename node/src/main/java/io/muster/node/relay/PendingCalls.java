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
 * A relay's unanswered calls, and the share that each is charged to. A call is found by its tag: a place in
 * this table, two bits that {@link Envelopes} defines, and a serial number that no earlier run used.
 */
final class PendingCalls {
    private static final int PLACE_BITS = Long.numberOfTrailingZeros(Envelopes.ASKS_IF_PARKED);
    private static final int MAX_CALLS = 1 << PLACE_BITS;

    private static final int PREFETCH_DEPTH = 4;
    private static final int KEPT_PLACES = 1 << 15;

    private final ArrayList<@Nullable PendingCall> places = new ArrayList<>();

    private final IntArrayList empty = new IntArrayList();

    /** So that a walk does not visit the many places that one burst left empty. */
    private final BitSet underWay = new BitSet();

    private final BitSet waiting = new BitSet();
    private final RelayShares shares;
    private final Consumer<PendingCall> onRemoved;
    private long serial;
    private int size;
    private int waitingCount;

    /** Keeps the compiler from dropping the loads of a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    PendingCalls(RelayShares shares, RandomGenerator random, Consumer<PendingCall> onRemoved) {
        this.onRemoved = onRemoved;
        this.shares = shares;
        serial = random.nextLong();
    }

    boolean isEmpty() {
        return size() == 0;
    }

    int size() {
        return size;
    }

    int waitingCount() {
        return waitingCount;
    }

    /** Nothing is charged for it yet. */
    <T extends PendingCall> T add(T call, Share share) {
        if (empty.isEmpty()) {
            if (places.size() == MAX_CALLS) {
                throw new IllegalStateException("credits let " + size + " calls into one relay");
            }
            empty.add(places.size());
            places.add(null);
        }
        int place = empty.popInt();
        places.set(place, call);

        size++;
        underWay.set(place);
        call.tag = place;

        move(call, share);
        return call;
    }

    /** Charges what the call now weighs to this share, in place of its last charge. */
    void charge(PendingCall call, Share share) {
        int weight = call.weight();
        if (share == call.share) {
            shares.of(share).take(weight - call.chargedBytes);
        } else {
            shares.of(share).take(weight);
            shares.of(call.share).giveBack(call.chargedBytes);
        }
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
        call.tag = ++serial << Envelopes.LOWER_TAG_BITS
                | (asksIfParked ? Envelopes.ASKS_IF_PARKED : 0)
                | placeOf(call.tag);
    }

    @Nullable
    PendingCall find(long tag) {
        int place = placeOf(tag);
        PendingCall call = place < places.size() ? places.get(place) : null;
        return call != null && call.tag == tag ? call : null;
    }

    /** Fetches what these calls' answers will use. Following the same pointer of every call before the next lets the misses overlap. */
    void prefetch(long[] tags, int count) {
        long sum = 0;
        for (int depth = 0; depth < PREFETCH_DEPTH; depth++) {
            for (int i = 0; i < count; i++) {
                int place = placeOf(tags[i]);
                PendingCall call = place < places.size() ? places.get(place) : null;
                sum += call == null ? 0 : call.touch(depth);
            }
        }
        sink = sum;
    }

    /** The chain of which the call is a part, unless that has ended. */
    @Nullable
    ClientChain chainOf(PendingCall call) {
        ClientChain chain = call.partOf;
        return chain == null || chain.hasLeft ? null : chain;
    }

    boolean isAbandoned(PendingCall call) {
        return call.session().isClosed() || (call.isPart() && chainOf(call) == null);
    }

    void remove(PendingCall call) {
        int place = placeOf(call.tag);
        shares.of(call.share).giveBack(call.chargedBytes);
        if (call.share == Share.WAITING) {
            waiting.clear(place);
            waitingCount--;
        } else {
            underWay.clear(place);
        }
        size--;
        call.hasLeft = true;
        places.set(place, null);
        empty.add(place);
        onRemoved.accept(call);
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
        if (isEmpty() && places.size() > KEPT_PLACES) {
            places.clear();
            places.trimToSize();

            empty.clear();
            empty.trim();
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
}
