package io.muster.placement;

import io.muster.objects.ObjectType;
import java.util.List;

/**
 * The directory's object types. Each has one object, called {@link #NAME}, which must never be deleted.
 *
 * <p>For operators, {@code $cluster} has {@code map} (the newest {@link ClusterMap}, as bytes; null in the first moments
 * of a cluster), {@code drain NODE} and {@code cancel-drain NODE} (by id or address; whether anything changed), and the
 * call of {@link Joining}. Methods that start with {@code $} are for nodes alone.
 */
public final class SystemTypes {
    public static final String CLUSTER = "$cluster";
    public static final String NAMESPACES = "$namespaces";
    public static final String NAME = "all";

    private SystemTypes() {}

    public static List<ObjectType> all() {
        return List.of(Directory.TYPE, Namespaces.TYPE);
    }

    /**
     * Whether a caller from outside may make this call on one of these types. A second registry of namespaces, or a
     * deleted one, would hand out generations again, and a node's method could skip a step of a drop.
     */
    public static boolean isPublic(String name, String method) {
        return name.equals(NAME) && !method.startsWith("$") && !method.equals("delete");
    }
}
