package io.muster.client.engine.named;

import io.muster.client.MusterException;
import io.muster.client.OutcomeUnknownException;
import io.muster.protocol.Status;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The items of a named client's takes that were cancelled in their confirms. No error has reached their callers. */
public final class UntoldItems {
    private final Map<Place, List<Object>> items = new LinkedHashMap<>(0);

    /** The closer gets the items, unless the place has had an outcome by then. */
    void keepForCloser(Place place, List<Object> taken) {
        items.keySet().removeIf(Place::isSettled);
        items.put(place, taken);
    }

    /** What the closer must be told. */
    public @Nullable MusterException failure() {
        items.keySet().removeIf(Place::isSettled);
        return items.isEmpty()
                ? null
                : new OutcomeUnknownException(
                        Status.NO_ANSWER,
                        "the client is closed, but takes that were cancelled and never repeated may have removed items. "
                                + "The error holds those that are known, and a rerun gets them all",
                        items.values().stream().flatMap(List::stream).toList());
    }
}
