package io.muster.protocol;

/** The sizes past which input is refused. */
public final class Limits {
    /** A call's encoded arguments, or a result: 64 MiB of data and room for its keys and tags. */
    public static final int MAX_PAYLOAD_BYTES = (64 << 20) + (64 << 10);

    /**
     * The same for what is made of many small things, and so takes longer for its bytes: a whole map that is read, a
     * Redis command or reply, and a call of a deployed type. Every node takes a call of this size, whatever its heap.
     */
    public static final int MODEST_PAYLOAD_BYTES = (16 << 20) + (64 << 10);

    /** A whole frame, which adds the call's names and identity. */
    public static final int MAX_FRAME_BYTES = MAX_PAYLOAD_BYTES + (8 << 10);

    /** The name of an object, type, method, client or step, in UTF-8. */
    public static final int MAX_NAME_BYTES = 1024;

    /** Elements of a 64-bit array or a sparse vector: as many as fit in a result. */
    public static final int MAX_VECTOR_LENGTH = 8 << 20;

    /** Elements of an array of a narrower type. */
    public static final int MAX_NARROW_ARRAY_LENGTH = 16 << 20;

    /** Dimensions of an array, as in NumPy 1. */
    public static final int MAX_DIMENSIONS = 32;

    /** Lists and maps inside one another. */
    public static final int MAX_NESTING = 32;

    /** Calls in one chain. */
    public static final int MAX_CHAIN_CALLS = 1024;

    private Limits() {}
}
