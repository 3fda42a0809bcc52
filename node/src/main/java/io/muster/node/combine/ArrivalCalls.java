package io.muster.node.combine;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.state.core.Arrivals;
import java.util.concurrent.TimeUnit;

/** Recognizes the calls that wait for all of a fleet's workers. */
public final class ArrivalCalls {

    /** Holding a call puts off its limit, which must not be by much. */
    private static final long LEAST_LIMIT_MILLIS = 10 * TimeUnit.NANOSECONDS.toMillis(Cohort.MOST_HELD_NANOS);

    private ArrivalCalls() {}

    public static boolean isArrival(CallView call) {
        return Arrivals.include(call) && !call.isWithdrawal();
    }

    /** Whether the arrival's caller has said that it will wait long. */
    public static boolean isPatient(CallView arrival) {
        return arrival.waitLimitMillis() == CallHeader.NO_WAIT_LIMIT || arrival.waitLimitMillis() >= LEAST_LIMIT_MILLIS;
    }
}
