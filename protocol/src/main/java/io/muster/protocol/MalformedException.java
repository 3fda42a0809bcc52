package io.muster.protocol;

/** Bytes from a socket or a disk do not follow their format. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public MalformedException(String message) {
        super(message);
    }
}
