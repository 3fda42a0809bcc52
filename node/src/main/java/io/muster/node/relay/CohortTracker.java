package io.muster.node.relay;

import io.muster.node.combine.ArrivalCalls;
import io.muster.node.combine.Cohort;
import io.muster.node.combine.Cohorts;
import io.muster.node.combine.HomeCombiner;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Follows one relay's workers from the wait that released them to their next, and counts them back into their
 * {@link Cohort}. Only a call that is an arrival, or has one behind it in its chain, is ever held for a cohort.
 */
final class CohortTracker {
    /** So that a long chain is not read once for each of its calls. */
    private static final int MOST_CALLS_AHEAD = 8;

    private final Cohorts cohorts;
    private final ByteReader rest = new ByteReader(new byte[0]);
    private final CallView ahead = new CallView();

    /** A connection's places in the cohort that it was last released from. It has one for each worker that shares it. */
    static final class Places {
        private @Nullable Cohort cohort;
        int count;
    }

    CohortTracker(Cohorts cohorts) {
        this.cohorts = cohorts;
    }

    /** The cohort to hold the totals of the chain's next step for, if it is the last step with totals before an arrival. */
    @Nullable
    Cohort cohortAhead(ClientChain chain) {
        Places places = chain.session().places;
        return chain.hasNext() && places.count > 0 && !chain.countedBack && leadsToArrival(chain)
                ? places.cohort
                : null;
    }

    /** The same for a call that is itself an arrival. */
    @Nullable
    Cohort cohortOf(ClientCall call, CallView arrival) {
        Places places = call.session().places;
        return places.count > 0 && !call.countedBack && ArrivalCalls.isPatient(arrival) ? places.cohort : null;
    }

    /** The worker has added all that it will before it waits. */
    void countBack(ClientCall call) {
        Places places = call.session().places;
        if (!call.countedBack && places.cohort != null && places.count > 0) {
            places.count--;
            cohorts.countBack(places.cohort, 1);
        }
        call.countedBack = true;
    }

    void onArrival(ClientCall call, CallView arrival) {
        countBack(call);
        call.waitsWith = cohorts.join(arrival, call.slot, call.session().places.cohort);
    }

    void onReleased(ClientCall call, Cohort cohort) {
        Session session = call.session();
        call.waitsWith = null;
        call.countedBack = false;
        cohorts.onReleased(cohort);
        if (session.places.cohort != cohort) {
            vacate(session);
            session.places.cohort = cohort;
        }
        session.places.count++;
        if (session.isClosed()) {
            vacate(session);
        }
    }

    /** The call has ended, perhaps in a wait that released nobody. */
    void onRemoved(ClientCall call) {
        if (call.waitsWith != null) {
            cohorts.countBack(call.waitsWith, 1);
            call.waitsWith = null;
        }
        call.countedBack = false;
    }

    void vacate(Session session) {
        Places places = session.places;
        if (places.cohort != null && places.count > 0) {
            cohorts.countBack(places.cohort, places.count);
            places.count = 0;
        }
    }

    private boolean leadsToArrival(ClientChain chain) {
        chain.wrapRest(rest);
        try {
            for (boolean beside = chain.runsBesideNext(); beside; ) {
                int length = rest.i32();
                rest.skip(length & ~Frames.BESIDE_NEXT);
                beside = (length & Frames.BESIDE_NEXT) != 0;
            }
            for (int looked = 0; looked < MOST_CALLS_AHEAD && rest.hasMore(); looked++) {
                int length = rest.i32() & ~Frames.BESIDE_NEXT;
                ahead.wrap(rest.array(), rest.skip(length), length);
                if (ahead.argumentsLength() >= HomeCombiner.LEAST_ARGUMENT_BYTES) {
                    return false;
                }
                if (ArrivalCalls.isArrival(ahead)) {
                    return ArrivalCalls.isPatient(ahead);
                }
            }
            return false;
        } catch (MalformedException _) {
            return false; // It is refused when its turn comes.
        } finally {
            rest.release();
            ahead.release();
        }
    }
}
