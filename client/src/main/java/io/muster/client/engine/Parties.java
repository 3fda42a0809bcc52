package io.muster.client.engine;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a barrier's anonymous parties apart. A given-up arrival is resumed only from the thread that made it, and not if
 * that may by now be running a party that has passed. Another thread's wait is sent only once it is known to be another
 * party's, as the two have been at the barrier at the same time. Any other wait is refused.
 */
final class Parties {
    /** How long a wait is held for the repeats that would show it to be another party's. */
    private static final long PATIENCE = 5 * Time.SECONDS;

    private static final int REMEMBERED_BARRIERS = 64;

    private final Calls calls;
    private final Function<Payload, List<Call>> givenUp;
    private final Map<String, BarrierHistory> barriers = new LinkedHashMap<>(2, 0.75f, true);
    private final List<Call> held = new ArrayList<>(0);
    private int forgetAtSize = 2 * REMEMBERED_BARRIERS;
    private boolean forgotArrive;

    Parties(Calls calls, Function<Payload, List<Call>> givenUp) {
        this.calls = calls;
        this.givenUp = givenUp;
    }

    /** The arrival that the request repeats, or null if its thread has given up none. Throws if that cannot be told. */
    @Nullable
    Call repeatedBy(Request<?> request) {
        Arrival.Party party = historyOf(request.payload).partyOf(request);
        for (Call call : givenUp.apply(request.payload)) {
            if (arrivalOf(call).party == party) {
                if (party.isShared && givenUpLike(call).anyMatch(Arrival::mayBePassed)) {
                    throw refusalOf(call);
                }
                arrivalOf(call).resume();
                return call;
            }
        }
        return null;
    }

    /** Takes note of a new call under a generated id, and holds it if it may be a repeat from another thread. */
    void begun(Call call, Request<?> request, long now) {
        boolean waits = call.effect() == MethodEffect.ARRIVAL && call.kind.waits();
        if (!waits && !call.payload.current().isArrive()) {
            return;
        }
        BarrierHistory barrier = historyOf(call.payload);
        Arrival arrival = new Arrival(barrier, barrier.partyOf(request));
        call.arrival = arrival;
        if (waits && mayBeRepeatedBy(call).findAny().isPresent()) {
            boolean isHopeless = mayBeRepeatedBy(call).anyMatch(other -> other.wasAwaitedInVain);
            calls.holdUntil(call, isHopeless ? now : Math.min(now + PATIENCE, request.waitLimitAt));
            held.add(call);
        } else {
            barrier.arrivesUnderWay += waits ? 0 : 1;
            arrival.begin();
        }
    }

    /** Sends the waits that were held for arrivals which have since been resumed, or have ended. */
    void releaseHeld() {
        held.removeIf(call -> {
            if (mayBeRepeatedBy(call).findAny().isPresent()) {
                return false;
            }
            arrivalOf(call).begin();
            calls.release(call);
            return true;
        });
    }

    /** The call will not be resumed. The result is what its caller is told, if anything. */
    void ended(Call call, @Nullable Result result) {
        Arrival arrival = call.arrival;
        if (arrival != null) {
            arrival.end();
            if (call.payload.current().isArrive()) {
                arriveEnded(call, arrival.barrier, result);
            } else if (held.remove(call)) { // Or callers that always give up first would never hear of it.
                mayBeRepeatedBy(call).forEach(other -> other.wasAwaitedInVain = true);
            }
        }
        if (!barriers.isEmpty() && result != null && result.value() instanceof Long round) {
            noteRound(call, result, round);
        }
    }

    static IllegalStateException refusalOf(Call call) {
        return new IllegalStateException("cannot tell whose wait this is: an anonymous arrival at barrier '"
                + call.payload.current().object + "' was given up on this client and still counts, and this wait may "
                + "repeat it or be another party's. Repeat a wait on the thread that made it. If several parties share "
                + "the client, name the parties, as in await(party, round), or give each its own client");
    }

    private static void arriveEnded(Call call, BarrierHistory barrier, @Nullable Result result) {
        barrier.arrivesUnderWay--;
        if (result != null && result.value() instanceof Long round) {
            barrier.arrivedWithoutWaiting(round);
        } else if (result == null ? call.mayHaveHappened() : !result.showsNoEffect()) {
            barrier.arrivedWithoutWaiting(Long.MAX_VALUE);
        }
    }

    private void noteRound(Call call, Result result, long round) {
        EncodedOperation operation = call.payload.current();
        BarrierHistory barrier = operation.type.equals("barrier") ? barriers.get(operation.object) : null;
        if (barrier != null && operation.effect != MethodEffect.CHANGE) {
            barrier.opened(round);
            if (operation.effect != MethodEffect.WATCH) {
                barrier.released(result, call.arrival == null ? 0 : call.arrival.began());
            }
        }
    }

    private Stream<Arrival> mayBeRepeatedBy(Call call) {
        return givenUpLike(call).filter(arrivalOf(call)::mayRepeat);
    }

    private Stream<Arrival> givenUpLike(Call call) {
        return givenUp.apply(call.payload).stream().map(Parties::arrivalOf);
    }

    private static Arrival arrivalOf(Call call) {
        return Objects.requireNonNull(call.arrival);
    }

    private BarrierHistory historyOf(Payload payload) {
        BarrierHistory barrier = barriers.get(payload.current().object);
        if (barrier == null) {
            if (barriers.size() >= forgetAtSize) {
                forgetOldest();
            }
            barrier = new BarrierHistory();
            if (forgotArrive) {
                barrier.arrivedWithoutWaiting(Long.MAX_VALUE);
            }
            barriers.put(payload.current().object, barrier);
        }
        return barrier;
    }

    /** What is forgotten can only lead to more refusals. */
    private void forgetOldest() {
        Iterator<BarrierHistory> oldest = barriers.values().iterator();
        for (int left = barriers.size(); left > REMEMBERED_BARRIERS; left--) {
            BarrierHistory barrier = oldest.next();
            if (barrier.outstanding == 0) {
                forgotArrive |= barrier.hasOpenArrive();
                oldest.remove();
            }
        }
        forgetAtSize = 2 * barriers.size();
    }
}
