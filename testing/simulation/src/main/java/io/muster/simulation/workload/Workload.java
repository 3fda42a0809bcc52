package io.muster.simulation.workload;

/** Clients that keep a cluster busy from when they are made. */
public interface Workload {
    /** The faults are over: finish the work and look at what it left. */
    void finish();

    boolean isFinished();

    /** For work of a fixed size that can outlast any limit: when it last got further. */
    default long advancedAt() {
        return 0;
    }
}
