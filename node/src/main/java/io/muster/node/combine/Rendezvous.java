package io.muster.node.combine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Recognizes the calls that wait for all of a fleet's workers. */
public final class Rendezvous {
    private static final List<Method> METHODS =
            List.of(new Method("barrier", "await"), new Method("allreduce", "reduce"));

    /** Holding a call puts off its limit, which must not be by much. */
    private static final long LEAST_LIMIT_MILLIS = 10 * TimeUnit.NANOSECONDS.toMillis(Cohort.MOST_HELD_NANOS);

    @SuppressWarnings("ArrayRecordComponent")
    private record Method(byte[] type, byte[] name) {
        Method(String type, String name) {
            this(type.getBytes(UTF_8), name.getBytes(UTF_8));
        }
    }

    private Rendezvous() {}

    public static boolean isArrival(CallView call) {
        for (int i = 0; i < METHODS.size(); i++) {
            if (call.type().is(METHODS.get(i).type) && call.method().is(METHODS.get(i).name)) {
                return !call.isWithdrawal();
            }
        }
        return false;
    }

    /** Whether the arrival's caller has said that it will wait long. */
    public static boolean isPatient(CallView arrival) {
        return arrival.waitLimitMillis() == CallHeader.NO_WAIT_LIMIT || arrival.waitLimitMillis() >= LEAST_LIMIT_MILLIS;
    }
}
