package io.muster.objects.core;

import io.muster.objects.values.Refusal;
import io.muster.protocol.Status;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A type given by its name, its constructor and a table of its methods. */
public record DeclaredType(
        String name,
        Supplier<LiveObject> constructor,
        Map<String, Effect> methods,
        @Nullable Combiner combiner) implements ObjectType {
    public DeclaredType(String name, Supplier<LiveObject> constructor, Map<String, Effect> methods) {
        this(name, constructor, methods, null);
    }

    @Override
    public @Nullable Effect effectOf(String method) {
        return methods.get(method);
    }

    @Override
    public LiveObject create() {
        return constructor.get();
    }

    /** The refusal of a call whose method is not in the table. */
    public Refusal noSuchMethod(Invocation call) {
        return new Refusal(Status.NO_SUCH_METHOD, "a " + name + " has no method '" + call.method() + "'");
    }
}
