package io.muster.node.relay;

import io.muster.node.combine.ArrivalCalls;
import io.muster.node.combine.Cohort;
import io.muster.node.combine.Cohorts;
import io.muster.node.combine.HomePiles;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.MalformedException;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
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

    // By a session's seat: the cohort that it was last released from, and how many of the workers that share it are
    // still away.
    // They are not in the sessions, where each new cohort would leave the collector thousands of old objects to look
    // at.
    private @Nullable Cohort[] lastCohorts = new Cohort[1];
    private int[] away = new int[1];
    private final IntArrayList freeSeats = new IntArrayList();
    private int highestSeat;

    /** By seat, the labels that are on its cohort's agenda. */
    private final Int2ObjectMap<int[]> announced = new Int2ObjectOpenHashMap<>(0);

    CohortTracker(Cohorts cohorts) {
        this.cohorts = cohorts;
    }

    /** The cohort to hold the totals of the chain's next step for, if it is the last step with totals before an arrival. */
    @Nullable
    Cohort cohortAhead(ClientChain chain) {
        int seat = chain.session().seat;
        return chain.hasNext() && away[seat] > 0 && !chain.countedBack && leadsToArrival(chain)
                ? lastCohorts[seat]
                : null;
    }

    /** The same for a call that is itself an arrival. */
    @Nullable
    Cohort cohortOf(PendingCall call, CallView arrival) {
        int seat = call.countedBack ? 0 : call.session().seat;
        return away[seat] > 0 && ArrivalCalls.isPatient(arrival) ? lastCohorts[seat] : null;
    }

    /** The worker has added all that it will before it waits. */
    void countBack(PendingCall call) {
        if (!call.countedBack) {
            countBack(call.session().seat, 1);
        }
        call.countedBack = true;
    }

    /** Returns the frame's order in the window's line, given that of the line's end. */
    long onRoomWanted(Session session, int[] labels, long lastOrder) {
        int seat = session.seat;
        Cohort cohort = lastCohorts[seat];
        if (cohort == null || away[seat] == 0) {
            return lastOrder;
        }
        cohorts.onBulkComing(cohort);
        boolean announces = labels.length > 0 && announced.putIfAbsent(seat, labels) == null;
        return announces ? cohorts.announce(cohort, labels, lastOrder) : lastOrder;
    }

    void onArrival(PendingCall call, CallView arrival) {
        countBack(call);
        call.waitsWith = cohorts.join(arrival, call.slot, lastCohorts[call.session().seat]);
    }

    void onReleased(PendingCall call, Cohort cohort) {
        Session session = call.session();
        call.waitsWith = null;
        call.countedBack = false;
        cohorts.onReleased(cohort);
        if (session.seat == 0) {
            session.seat = freeSeats.isEmpty() ? addSeat() : freeSeats.popInt();
        }
        if (lastCohorts[session.seat] != cohort) {
            countBack(session.seat, away[session.seat]);
            lastCohorts[session.seat] = cohort;
        }
        away[session.seat]++;
        if (session.isClosed()) {
            vacate(session);
        }
    }

    /** The call has ended, perhaps in a wait that released nobody. */
    void onRemoved(PendingCall call) {
        if (call.waitsWith != null) {
            cohorts.countBack(call.waitsWith, 1);
            call.waitsWith = null;
        }
        call.countedBack = false;
    }

    void vacate(Session session) {
        if (session.seat != 0) {
            countBack(session.seat, away[session.seat]);
            lastCohorts[session.seat] = null;
            freeSeats.add(session.seat);
            session.seat = 0;
        }
    }

    private void countBack(int seat, int workers) {
        Cohort cohort = lastCohorts[seat];
        if (cohort != null && away[seat] > 0) {
            away[seat] -= workers;
            int[] labels = announced.isEmpty() ? null : announced.remove(seat);
            if (labels != null) {
                cohort.strike(labels);
            }
            cohorts.countBack(cohort, workers);
        }
    }

    private int addSeat() {
        if (++highestSeat == away.length) {
            away = Arrays.copyOf(away, 2 * highestSeat);
            lastCohorts = Arrays.copyOf(lastCohorts, 2 * highestSeat);
        }
        return highestSeat;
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
                if (ahead.argumentsLength() >= HomePiles.LEAST_ARGUMENT_BYTES) {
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
