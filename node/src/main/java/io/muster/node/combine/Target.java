package io.muster.node.combine;

import io.muster.objects.core.Partial;
import io.muster.protocol.CallView;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** What calls must have in common to be combined. */
final class Target {
    private final long namespace;
    private final int identityKind;

    /** The type's name and the object's, as they are encoded. */
    private final byte[] object;

    private final Object withinObject;
    private final int objectHash;

    Target(CallView call, Partial partial) {
        namespace = call.namespace();
        identityKind = call.kind();
        int end = call.name().offset() + call.name().length();
        object = Arrays.copyOfRange(call.bytes(), call.operationOffset(), end);
        withinObject = partial.target();
        objectHash = 31 * (31 * Arrays.hashCode(object) + Long.hashCode(namespace)) + identityKind;
    }

    /** A hash that is not negative, and is the same on every node, as an enum's is not. */
    int portableHash() {
        return (HashCommon.murmurHash3(objectHash) + withinObject.toString().hashCode()) & Integer.MAX_VALUE;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Target target
                && namespace == target.namespace
                && identityKind == target.identityKind
                && Arrays.equals(object, target.object)
                && withinObject.equals(target.withinObject);
    }

    @Override
    public int hashCode() {
        return HashCommon.murmurHash3(objectHash) + withinObject.hashCode();
    }
}
