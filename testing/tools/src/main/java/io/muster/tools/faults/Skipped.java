package io.muster.tools.faults;

/** This machine does not allow a scenario's fault. */
final class Skipped extends RuntimeException {
    private static final long serialVersionUID = 1;

    Skipped(String reason) {
        super(reason);
    }
}
