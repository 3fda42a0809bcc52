package io.muster.bench.store;

/** The parts of a fleet could not be brought together. */
public final class FleetException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public FleetException(String message) {
        super(message);
    }
}
