package io.muster.simulation.workload;

/** Clients that keep a cluster busy from when they are made. */
public interface Workload {
    /** The faults are over: finish the work and look at what it left. */
    void finish();

    boolean isFinished();

    /** What the work's size adds to the time in which it must finish. */
    default long extraTime() {
        return 0;
    }
}
