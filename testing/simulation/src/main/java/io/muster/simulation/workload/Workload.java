package io.muster.simulation.workload;

/** Clients that keep a cluster busy from when they are made. */
public interface Workload {
    /** The faults are over: finish the work and look at what it left. */
    void finish();

    boolean isFinished();

    /** When it must have finished. Large work may put the usual time off while it advances. */
    default long deadline(long usual) {
        return usual;
    }
}
