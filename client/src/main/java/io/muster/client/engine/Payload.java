package io.muster.client.engine;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a call asks the cluster to do, and how far that has got. Equal payloads ask for the same. */
sealed interface Payload permits SingleOperation, Chain {
    /** How many operations it has. */
    int length();

    long bytes();

    /** The operation that is under way, or has failed. */
    EncodedOperation current();

    EncodedOperation operation(int index);

    /** The current operation, and those after it. */
    List<EncodedOperation> remaining();

    /** Takes the current operation's result, and says whether more follow. */
    boolean advance(@Nullable Object result);

    /** How many of its operations have succeeded, if it is a chain. */
    int doneCount();

    boolean isDone(int index);

    /** How many of its operations have begun once the current one has. */
    int begunCount();

    String describe();

    /** Asks for the operations that have no result yet, each under a header of the call's. */
    OutgoingFrame frame(Call call, long namespace, ProgramOrder program, long now);

    /** Ends the loans of its arrays, for a call that may outlive its request. */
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
