package io.muster.objects;

import io.muster.protocol.ByteReader;

/** One call of a method. The object ends it by exactly one of complete, park, or throwing {@link Refusal}. */
public interface Invocation extends Context {
    String method();

    /** The encoded arguments. The bytes must be copied if they are kept. */
    ByteReader arguments();

    /** Answers with a result as {@link Values#result} makes it. Calls given the same array share it. */
    void complete(byte[] result);

    /** Answers with a long, without allocating. */
    void complete(long value);

    /** Leaves the call waiting, and returns the number by which to wake it. Numbers rise in arrival order. */
    long park();

    /**
     * Reports memory that the call took by unpacking its arguments, so that many such calls are spread out and a full
     * node can refuse the rest. The amount must be the same on every replica.
     */
    default void grew(long bytes) {}
}
