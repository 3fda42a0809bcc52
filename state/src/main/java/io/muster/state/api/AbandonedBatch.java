package io.muster.state.api;

/** Work on a batch of tasks that its own node seems to have left, and that a group's primary takes up. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface AbandonedBatch {
    long namespace();

    /** The name of the batch's set. */
    byte[] set();

    long batch();

    /** The set has committed the batch, and has not heard that it has been applied. */
    record Unapplied(long namespace, byte[] set, long batch, long[] receipts) implements AbandonedBatch {}

    /** Nobody has applied or discarded one of the batch's pieces. */
    record Unsettled(long namespace, byte[] set, long batch, long worker, int slot, long turn)
            implements AbandonedBatch {}
}
