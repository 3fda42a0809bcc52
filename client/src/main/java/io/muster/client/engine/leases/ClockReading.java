package io.muster.client.engine.leases;

import static io.muster.client.engine.calls.Time.MILLIS;

/** A time by both clocks, since only the wall clock may show that the process was frozen or restored from a snapshot. */
record ClockReading(long nanos, long wallClockMillis) {
    long millisUntil(ClockReading later) {
        return Math.max((later.nanos - nanos) / MILLIS, later.wallClockMillis - wallClockMillis);
    }
}
