package io.muster.faults.load;

/** Calls that go on in the background from the moment it is made. */
@FunctionalInterface
public interface Load {
    /** Starts no more calls, and returns once those under way have ended. */
    void finish() throws InterruptedException;
}
