package io.muster.objects.core;

import io.muster.objects.values.Refusal;
import io.muster.protocol.Status;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A type given by its name, its constructor and a table of its methods.
 *
 */
public record DeclaredType(
        String name,
        Supplier<LiveObject> constructor,
        Map<String, Effect> methods,
        @Nullable Combiner combiner,
        Map<String, Integer> versions)
        implements ObjectType {
    public DeclaredType(
            String name, Supplier<LiveObject> constructor, Map<String, Effect> methods, @Nullable Combiner combiner) {
        this(name, constructor, methods, combiner, Map.of());
    }

    public DeclaredType(String name, Supplier<LiveObject> constructor, Map<String, Effect> methods) {
        this(name, constructor, methods, null);
    }

    @Override
    public @Nullable Effect effectOf(String method) {
        return methods.get(method);
    }

    /** The same type with more methods, which are refused until the cluster is at this version. */
    public DeclaredType withMethodsSince(int version, Map<String, Effect> added) {
        Map<String, Effect> allMethods = new HashMap<>(methods);
        Map<String, Integer> allVersions = new HashMap<>(versions);
        allMethods.putAll(added);
        added.keySet().forEach(method -> allVersions.put(method, version));
        return new DeclaredType(name, constructor, Map.copyOf(allMethods), combiner, Map.copyOf(allVersions));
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
