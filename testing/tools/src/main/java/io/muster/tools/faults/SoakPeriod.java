package io.muster.tools.faults;

/** One row of a {@link Soak}'s table. */
record SoakPeriod(
        int number,
        boolean wiped,
        long refillMillis,
        DiskGauge.Peaks disk,
        long liveMib,
        BenchProcess.Progress progress) {

    private static final String ROW = "%6s %6s %9s %10s %7s %8s %8s %6s %12s %12s %6s";

    static final String HEADING = ROW.formatted(
            "period",
            "fault",
            "refill ms",
            "folder MiB",
            "log MiB",
            "data MiB",
            "live MiB",
            "rounds",
            "round p50 ms",
            "round max ms",
            "failed");

    @Override
    public String toString() {
        return ROW.formatted(
                number,
                wiped ? "wipe" : "kill",
                refillMillis,
                disk.folderMib(),
                disk.logMib(),
                disk.dataMib(),
                liveMib,
                progress.rounds(),
                progress.medianRoundMillis(),
                progress.longestRoundMillis(),
                progress.failed());
    }
}
