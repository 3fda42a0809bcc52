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

    // Workers who are back, and the cohort that has yet to hear of them.
    private int untold;
    private @Nullable Cohort untoldCohort;

    CohortTracker(Cohorts cohorts) {
        this.cohorts = cohorts;
    }

    /** The cohort to hold the totals of the chain's next step for, if it is the last step with totals before an arrival. */
    @Nullable
    Cohort cohortAhead(ClientRequest request) {
        if (!request.isChain || request.countedBack) {
            return null;
        }
        int seat = request.session.seat;
        return away[seat] > 0 && leadsToArrival(request.rest()) ? lastCohorts[seat] : null;
    }

    /** The same for a call that is itself an arrival. */
    @Nullable
    Cohort cohortOf(ClientRequest request, CallView arrival) {
        int seat = request.countedBack ? 0 : request.session.seat;
        return away[seat] > 0 && ArrivalCalls.isPatient(arrival) ? lastCohorts[seat] : null;
    }

    /** The worker has added all that it will before it waits. */
    void countBack(ClientRequest request) {
        if (!request.countedBack) {
            countBack(request.session.seat, 1);
        }
        request.countedBack = true;
    }

    /** Tells the cohort of those who are back. All relays share its count, so they do that once for a batch. */
    void flush() {
        if (untoldCohort != null) {
            cohorts.countBack(untoldCohort, untold);
            untoldCohort = null;
            untold = 0;
        }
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

    void join(PendingCall arrival) {
        ClientRequest request = arrival.request;
        if (request.waitsWith == null && !request.hasEnded) {
            request.waitsWith = cohorts.join(request.namespace, arrival.slot, lastCohorts[request.session.seat]);
        }
    }

    void onReleased(ClientRequest request, Cohort cohort) {
        Session session = request.session;
        request.waitsWith = null;
        request.countedBack = false;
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

    /** The request has ended, perhaps in a wait that released nobody. */
    void onEnded(ClientRequest request) {
        if (request.waitsWith != null) {
            cohorts.countBack(request.waitsWith, 1);
            request.waitsWith = null;
        }
    }

    void vacate(Session session) {
        if (session.seat != 0) {
            countBack(session.seat, away[session.seat]);
            lastCohorts[session.seat] = null;
            freeSeats.add(session.seat);
            session.seat = 0;
            flush();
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
            if (cohort != untoldCohort) {
                flush();
                untoldCohort = cohort;
            }
            untold += workers;
        }
    }

    private int addSeat() {
        if (++highestSeat == away.length) {
            away = Arrays.copyOf(away, 2 * highestSeat);
            lastCohorts = Arrays.copyOf(lastCohorts, 2 * highestSeat);
        }
        return highestSeat;
    }

    private boolean leadsToArrival(ByteReader rest) {
        try {
            for (boolean beside = true; beside; ) {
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
            ahead.release();
        }
    }
}
