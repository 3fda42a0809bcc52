package io.muster.client.engine;

/** What a call asks the cluster to do, and how far that has got. Equal payloads ask for the same. */
interface Payload {
    /** How many operations it has. */
    int length();

    long bytes();

    EncodedOperation operation(int index);

    String describe();

    /** The operation that is under way, or has failed. */
    default EncodedOperation current() {
        return operation(0);
    }

    /** Whether the program asked for that operation to run beside the next. */
    default boolean isBesideNext(int index) {
        return false;
    }

    default boolean isInFirstStage(int index) {
        return true;
    }

    /** How many of its operations have succeeded, if it is a chain. */
    default int doneCount() {
        return 0;
    }

    /** How many of its operations have shown a record, if it is a chain. */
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

    /** Ends the loans of its arrays, for a payload that outlives its request. */
    default void giveBack() {
        for (int i = 0; i < length(); i++) {
            operation(i).giveBack();
        }
    }

    default boolean isSpoiled() {
        for (int i = 0; i < length(); i++) {
            if (operation(i).isSpoiled()) {
                return true;
            }
        }
        return false;
    }
}
