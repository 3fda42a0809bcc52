package io.muster.tools.faults;

import java.util.List;

/**
 * How hard scenarios push.
 *
 * @param workers parties at the big barrier, and callers of the hot counter
 * @param hotRate their calls a second
 * @param mixedRate calls a second on tallies, in the load that runs beside most faults
 * @param repeats how often a fault is done
 * @param jvmFlags for the nodes and the recorder
 */
record Size(int workers, int hotRate, int mixedRate, int repeats, List<String> jvmFlags) {
    static final Size FULL = new Size(6000, 40_000, 4000, 3, List.of());

    /** On two cores, the optimizing compiler would take longer than the scenarios. */
    static final Size SHORT = new Size(300, 2000, 500, 1, List.of("-XX:TieredStopAtLevel=1"));
}
