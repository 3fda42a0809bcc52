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

    /** Of each kind. No budget counts them. */
    private static final int SPARE_CALLS = 8192;

    private final ArrayList<@Nullable PendingCall> places = new ArrayList<>();

    /** A free place keeps its object for the next call of that kind, so the table itself is rarely written to. */
    private final IntArrayList spareCalls = new IntArrayList();

    private final IntArrayList spareChains = new IntArrayList();
    private final IntArrayList empty = new IntArrayList();

    /** So that a walk does not visit the many places that one burst left empty. */
    private final BitSet underWay = new BitSet();

    private final BitSet waiting = new BitSet();
    private final RelayShares shares;
    private final Consumer<ClientCall> onRemoved;
    private long serial;
    private int size;
    private int waitingCount;

    PendingCalls(RelayShares shares, RandomGenerator random, Consumer<ClientCall> onRemoved) {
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

    /** Give it its bytes, and then {@link #charge} it. */
    ClientCall addCall(Share share) {
        return spareCalls.isEmpty() ? add(new ClientCall(), share) : (ClientCall) occupy(spareCalls.popInt(), share);
    }

    ClientChain addChain(Share share) {
        return spareChains.isEmpty()
                ? add(new ClientChain(), share)
                : (ClientChain) occupy(spareChains.popInt(), share);
    }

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
        occupy(place, share);
        return call;
    }

    private PendingCall occupy(int place, Share share) {
        PendingCall call = Objects.requireNonNull(places.get(place));
        size++;
        underWay.set(place);
        call.tag = place;
        call.share = Share.COMMON;
        call.chargedBytes = 0;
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
        call.tag = ++serial << (PLACE_BITS + 2) | (asksIfParked ? Envelopes.ASKS_IF_PARKED : 0) | placeOf(call.tag);
    }

    @Nullable
    PendingCall find(long tag) {
        int place = placeOf(tag);
        PendingCall call = place < places.size() ? places.get(place) : null;
        return call != null && call.tag == tag ? call : null;
    }

    /** The chain of which the call is a part, unless that has ended. */
    @Nullable
    ClientChain chainOf(ClientCall call) {
        return call.isPart() && find(call.chainTag) instanceof ClientChain chain ? chain : null;
    }

    boolean isAbandoned(PendingCall found) {
        return found instanceof ClientCall call
                && (call.isPart() ? chainOf(call) == null : call.session().isClosed());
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
        call.tag = ~place; // No tag that leads to this place matches it.
        if (call instanceof ClientCall own) {
            onRemoved.accept(own);
        }
        call.release();
        IntArrayList spare = call instanceof ClientChain ? spareChains : spareCalls;
        if (call instanceof PendingTotal || spare.size() >= SPARE_CALLS) {
            places.set(place, null);
            empty.add(place);
        } else {
            spare.add(place);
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
        if (isEmpty() && places.size() > 3 * SPARE_CALLS) {
            places.clear();
            places.trimToSize();
            spareCalls.clear();
            spareChains.clear();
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
