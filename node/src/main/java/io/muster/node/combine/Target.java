package io.muster.node.combine;

import io.muster.objects.core.Partial;
import io.muster.protocol.CallView;
import java.util.Arrays;

/** What calls must have in common to be combined. */
final class Target {
    private final long namespace;
    private final int identityKind;
    /** The type's name and the object's, as they are encoded. */
    private final byte[] object;

    private final Object withinObject;
    final Object route;
    private final int hash;

    /** Calls with different routes are kept apart, though they have the same effect. */
    Target(CallView call, Partial partial, Object route) {
        namespace = call.namespace();
        identityKind = call.kind();
        int end = call.name().offset() + call.name().length();
        object = Arrays.copyOfRange(call.bytes(), call.operationOffset(), end);
        withinObject = partial.target();
        this.route = route;
        hash = 31 * (31 * Arrays.hashCode(object) + withinObject.hashCode()) + Long.hashCode(namespace);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Target target
                && namespace == target.namespace
                && identityKind == target.identityKind
                && route.equals(target.route)
                && Arrays.equals(object, target.object)
                && withinObject.equals(target.withinObject);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
