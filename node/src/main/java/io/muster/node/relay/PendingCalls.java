package io.muster.node.relay;

import io.muster.protocol.Limits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A relay's unanswered calls, found by tag: a place in this table, and a serial number that no earlier run used. */
final class PendingCalls {
    private static final int PLACE_BITS = 18;
    private static final int MAX_CALLS = 1 << PLACE_BITS;
    private static final int IDLE_PLACES = 4096;

    private final ArrayList<PendingCall> places = new ArrayList<>();
    private final IntArrayList free = new IntArrayList();
    /** So that a walk does not visit the many places that one burst left empty. */
    private final BitSet taken = new BitSet();

    private final long maxBytes;
    private long serial;
    private long bytes;

    PendingCalls(long maxBytes, RandomGenerator random) {
        this.maxBytes = maxBytes;
        serial = random.nextLong();
    }

    boolean isEmpty() {
        return size() == 0;
    }

    int size() {
        return places.size() - free.size();
    }

    /** For one more call of any size, or else the largest would never find the table empty enough. */
    boolean hasRoom() {
        return size() < MAX_CALLS / 2 && bytes <= maxBytes;
    }

    /** For small calls of clients that have few under way, whom the greedy must not crowd out. */
    boolean hasRoomInReserve() {
        return size() < MAX_CALLS && bytes <= 2 * maxBytes + Limits.MAX_FRAME_BYTES;
    }

    PendingCall add(Session session, byte[] source, int offset, int length) {
        if (free.isEmpty()) {
            free.add(places.size());
            places.add(new PendingCall());
        }
        int place = free.popInt();
        taken.set(place);
        PendingCall call = places.get(place);
        call.tag = nextTag(place);
        call.session = session;
        call.keep(source, offset, length);
        bytes += length;
        return call;
    }

    /** So that a second answer to one call of a chain is not taken for the next one's. */
    void retag(PendingCall call) {
        call.tag = nextTag(placeOf(call.tag));
    }

    @Nullable
    PendingCall find(long tag) {
        int place = placeOf(tag);
        PendingCall call = place < places.size() ? places.get(place) : null;
        return call != null && call.tag == tag && call.session != null ? call : null;
    }

    void remove(PendingCall call) {
        bytes -= call.keptLength;
        call.release();
        free.add(placeOf(call.tag));
        taken.clear(placeOf(call.tag));
    }

    /** The action may remove the call that it is given. */
    void forEach(Consumer<PendingCall> action) {
        for (int place = taken.nextSetBit(0); place >= 0; place = taken.nextSetBit(place + 1)) {
            action.accept(places.get(place));
        }
    }

    /** Gives back what a burst took. */
    void shrinkIfIdle() {
        if (isEmpty() && places.size() > IDLE_PLACES * 4) {
            places.clear();
            places.trimToSize();
            free.clear();
        }
    }

    private long nextTag(int place) {
        return ++serial << PLACE_BITS | place;
    }

    private static int placeOf(long tag) {
        return (int) tag & (MAX_CALLS - 1);
    }
}
