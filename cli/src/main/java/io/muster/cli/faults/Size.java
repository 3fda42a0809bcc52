package io.muster.cli.faults;

/**
 * How hard scenarios push.
 *
 * @param workers parties at the big barrier, and callers of the hot counter
 * @param hotRate their calls a second
 * @param mixedRate calls a second on tallies, in the load that runs beside most faults
 * @param repeats how often a fault is done
 */
record Size(int workers, int hotRate, int mixedRate, int repeats) {
    static final Size FULL = new Size(6000, 40_000, 4000, 3);
    static final Size SHORT = new Size(300, 2000, 500, 1);
}
