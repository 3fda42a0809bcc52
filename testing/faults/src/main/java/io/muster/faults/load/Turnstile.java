package io.muster.faults.load;

import io.muster.client.types.Blocking;
import io.muster.client.types.ReadOnly;
import io.muster.client.types.SharedType;

/** A type to deploy. Each change returns the next number, so the rules for tallies can judge it. */
@SharedType(Turnstile.TYPE)
public interface Turnstile {
    String TYPE = "turnstile";
    int PERIOD = 4;

    long add();

    /** Adds, once the count is a multiple of {@link #PERIOD}. */
    @Blocking
    long take();

    @ReadOnly
    long get();
}
