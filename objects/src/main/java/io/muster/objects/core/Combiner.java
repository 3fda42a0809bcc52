package io.muster.objects.core;

import io.muster.protocol.CallView;
import org.jspecify.annotations.Nullable;

/**
 * Combines calls of one type before they reach their object. It holds no state, so any thread may use it.
 *
 * <p>A {@link Partial} is applied as a call of {@link #METHOD} whose arguments are what it wrote. If that succeeds, the
 * object is as the members would have left it one by one, in any order, and its result is the result of each. If it is
 * refused, nothing has changed, and the members must run one by one.
 */
public interface Combiner {
    /** No type lists it among its methods, so no client can call it. */
    String METHOD = "$combined";

    /**
     * A partial result with the call as its one member, or null if the call cannot be combined. A call with bad
     * arguments cannot, and gets its error when it runs.
     */
    @Nullable
    Partial of(CallView call);

    /** Reads what {@link Partial#writeTo} wrote, or throws {@link io.muster.protocol.MalformedException}. */
    Partial read(byte[] bytes, int offset, int length);
}
