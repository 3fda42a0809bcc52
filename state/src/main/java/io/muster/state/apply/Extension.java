package io.muster.state.apply;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.state.api.Divergence;
import io.muster.state.types.StoredType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node adds to all its groups beside their objects' own methods. Every replica must have the same. */
public interface Extension {
    Extension NONE = _ -> new CallHook() {};

    /** Called once for each group's state. */
    CallHook hookInto(Dispatcher group);

    /** The names of the maps that one of its calls goes through, once for each time. Any thread may ask. */
    default List<byte[]> mapsReadWhole(CallView call) {
        return List.of();
    }

    /** Whether it is one of its calls, and can only take data out or read it. */
    default boolean onlyFrees(CallView call) {
        return false;
    }

    default StoredType readType(ByteReader in) {
        throw new MalformedException("the snapshot holds a deployed type, which this program cannot read");
    }

    /** The stored types that have been found not to be deterministic, since this was last asked. */
    default List<Divergence> takeDivergences() {
        return List.of();
    }

    /** Why this node cannot run stored types' code, or null if it can. */
    default @Nullable String codeOutage() {
        return null;
    }

    /** Finds out, in the background, whether it can again. */
    default void tryCodeAgain() {}
}
