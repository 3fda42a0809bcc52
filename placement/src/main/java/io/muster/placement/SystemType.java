package io.muster.placement;

import io.muster.objects.LiveObject;
import io.muster.objects.ObjectType;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An object type given by a table of its methods. */
record SystemType(String name, Map<String, Effect> effects, Supplier<LiveObject> factory) implements ObjectType {
    @Override
    public @Nullable Effect effectOf(String method) {
        return effects.get(method);
    }

    @Override
    public LiveObject create() {
        return factory.get();
    }
}
