package io.muster.placement.directory;

import io.muster.objects.BuiltInTypes;
import io.muster.objects.core.ObjectType;
import java.util.List;
import java.util.stream.Stream;

/**
 * The directory's object types. Each has one object, which {@link #objectOf} names.
 *
 * <p>For operators, {@code $cluster} has {@code map} (the newest {@code ClusterMap}, as bytes; null in the first moments
 * of a cluster), {@code drain}, {@code cordon}, {@code cancel-drain} and {@code cancel-cordon} (given a node's id or address;
 * whether anything changed), {@code replicas} (given 3 or 5; the same), and the call of {@link Joining}. Methods that start with {@code $} are for nodes alone.
 */
public final class SystemTypes {
    /** Of {@code $namespaces}, given some runs' slowest rounds. */
    public static final String NOTE_ROUNDS = "$note-rounds";

    /** Of {@code $namespaces}: a driver's report on its run, the list of runs, and the reading of one report. */
    public static final String NOTE_RUN = "note-run";

    public static final String RUNS = "runs";
    public static final String RUN_REPORT = "run-report";

    /** {@code NAME GENERATION NEW_NAME TTL_MILLIS QUOTA_BYTES}, by which an operator's restore gives a namespace to its users. */
    public static final String RENAME = "rename";

    /** Only a name that begins so can be changed. No tenant's does. */
    public static final String PROVISIONAL_PREFIX = "$restoring-";

    public static final String CLUSTER = "$cluster";
    public static final String CLUSTER_OBJECT = "cluster";
    public static final String NAMESPACES = "$namespaces";
    public static final String NAMESPACES_OBJECT = "all";

    /** {@code USED RETIRED}: makes a salvaged registry agree with the generations that the salvaged groups know of. */
    public static final String RECONCILE = "$reconcile";

    /** {@code GENERATION}: names a namespace that the registry lost by going back in time, so that it can be dropped. */
    public static final String ADOPT = "$adopt";

    /** {@code LINE}: has each of the directory's replicas write that to its node's log. */
    public static final String AUDIT = "$audit";

    /** The namespaces that one tenant may have: a tenth of what a cluster may. */
    public static final int MOST_OF_TENANT = 1000;

    public static final String TOO_MANY_OF_TENANT =
            "a tenant may have " + MOST_OF_TENANT + " namespaces; drop one first";

    private SystemTypes() {}

    public static List<ObjectType> all() {
        return List.of(Directory.TYPE, NamespaceDirectory.TYPE);
    }

    /** Every type that a node has before any is deployed. */
    public static List<ObjectType> withBuiltIn() {
        return Stream.concat(BuiltInTypes.all().stream(), all().stream()).toList();
    }

    public static String objectOf(String type) {
        return type.equals(CLUSTER) ? CLUSTER_OBJECT : NAMESPACES_OBJECT;
    }

    /**
     * Whether a caller from outside may call this method of this object. A second registry of namespaces would hand out
     * generations again, and a node's method could skip a step of a drop. The two types have no method in common, so
     * neither can take the other's name.
     */
    public static boolean isPublic(String name, String method) {
        return !method.startsWith("$")
                && all().stream().anyMatch(type -> objectOf(type.name()).equals(name) && type.effectOf(method) != null);
    }
}
