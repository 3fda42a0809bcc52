package io.muster.client.engine.calls;

import io.muster.protocol.ByteWriter;

/** What a call asks the cluster to do, and how far that has got. Equal bodies ask for the same. */
public interface CallBody {
    /** In bytes. */
    long size();

    /** The operation that is under way, or has failed. */
    EncodedOperation current();

    /** Ends the loans of its arrays, for a body that outlives its request. */
    void giveBack();

    /** Whether its bytes are lost, because a lent array was changed. */
    boolean isSpoiled();

    /** How many operations it has. This and the following are as for a single one, unless it is a chain. */
    default int count() {
        return 1;
    }

    default EncodedOperation operation(int index) {
        return current();
    }

    /** How many times it may take a whole wait limit. */
    default int mostWaits() {
        return 1;
    }

    /** Those of the operations that have yet to succeed. */
    default long remainingBytes() {
        return size();
    }

    /** Those of the calls on maps that lead up to a barrier, unless they are too many. */
    default void writeLabels(ByteWriter out) {}

    /** Whether the program asked for that operation to run beside the next. */
    default boolean isBesideNext(int index) {
        return false;
    }

    default boolean isInFirstStage(int index) {
        return true;
    }

    /** How many of its operations have succeeded. */
    default int doneCount() {
        return 0;
    }

    /** How many of its operations have shown a record. */
    default int recordedCount() {
        return 0;
    }

    /** The first of the operations that run side by side with the current one. */
    default int stageStart() {
        return 0;
    }

    /** The operation after the last of them. */
    default int stageEnd() {
        return 1;
    }
}
