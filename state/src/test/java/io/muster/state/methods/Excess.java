package io.muster.state.methods;

import java.util.Comparator;

/** The heap that each call of a series has kept and not paid for. */
record Excess(Series series, long bytes) {
    static final Comparator<Excess> BY_BYTES = Comparator.comparingLong(Excess::bytes);
}
