package io.muster.state.apply;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.state.core.Replies;
import io.muster.state.core.Room;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.records.Envelope;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An {@link Extension}'s part in one group. The {@link Dispatcher} gives it the calls that it claims. */
public interface CallHook {
    default boolean claims(CallView call) {
        return false;
    }

    /** Whether the call may run in a slot that an {@code Intent} has locked. */
    default boolean passesLocks(CallView call) {
        return false;
    }

    /** Answers a claimed call that has skipped the log, now or later. */
    default void read(@Nullable NamespaceState space, Envelope call, Replies replies) {}

    /** As {@link Dispatcher#applyMethod}, for a claimed call. */
    default boolean apply(NamespaceState space, CallView call, long key, boolean full, Replies replies) {
        return false;
    }

    /** Runs a method of {@code $range} and adds to its result, or returns false if the method is not its own. */
    default boolean operate(CallView call, ByteReader arguments, Map<String, Object> result) {
        return false;
    }

    /** See {@code GroupState.proposeOutcomes}. */
    default byte @Nullable [] proposeOutcomes(long term, Room room, Runnable whenReady) {
        return null;
    }

    default void applyOutcomes(ByteReader outcomes, boolean mayChange, Replies replies) {}

    /** The group has given objects away, so which are due an outcome must be found again. */
    default void forgetWhatIsDue() {}
}
