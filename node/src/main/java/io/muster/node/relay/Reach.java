package io.muster.node.relay;

import io.muster.placement.directory.SystemTypes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import io.muster.protocol.Values;
import io.muster.protocol.Versions;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the tokens of runs, tenants and monitors do not reach, as far as a call itself shows. Whose namespace a
 * generation is, only {@link TenantDesk} can find out.
 */
final class Reach {
    private static final byte[] NAMESPACES_TYPE = SystemTypes.NAMESPACES.getBytes(StandardCharsets.UTF_8);
    static final Set<String> NAME_LOOKUPS = Set.of("find", "resolve");
    private static final Set<String> READ_BY_MONITORS =
            Set.of("find", "list", "limits", "explain", SystemTypes.RUNS, SystemTypes.RUN_REPORT);
    private static final Set<String> LISTINGS = Set.of("list", "limits", SystemTypes.RUNS);
    private static final Set<String> ON_RUNS_RECORD = Set.of(SystemTypes.NOTE_RUN, SystemTypes.RUN_REPORT);

    private Reach() {}

    /** Null if the call is within the role's reach. */
    static byte @Nullable [] refusal(CallView call, Role role, RelayNode home) {
        Role.Run run = role.run();
        String prefix = role.prefix();
        if (run != null && !run.clusterId().equals(home.clusterId())) {
            return Status.DENIED.result("the run token is for another cluster");
        } else if (run != null && !isWithin(run, call)) {
            return Status.DENIED.result("a run token reaches only the objects of its namespace, " + run.name());
        } else if (role.isMonitor() && !isForMonitors(call)) {
            return Status.DENIED.result("a monitor's token only looks at the cluster, and reaches no object");
        } else if (role.isMonitor() && isAboutNamespaces(call) && call.kind() > CallHeader.GENERATED) {
            return Status.DENIED.result(
                    "a monitor's token stores nothing, so its calls can have no step or chosen number");
        } else if (prefix != null && home.clusterVersion() == Versions.VERSION_6) { // An old node enforces no quota.
            return Status.DENIED.result(Versions.needsRaise("a tenant's token"));
        }
        if (prefix == null || mayBeFor(prefix, call)) {
            return null;
        }
        return isInNamespace(call) || isAboutNamespaces(call)
                ? refusalOfTenant(prefix)
                : Status.DENIED.result(
                        "a tenant's token neither looks into the cluster nor changes it: ask an operator");
    }

    static byte[] refusalOfTenant(String prefix) {
        return Status.DENIED.result("this token reaches only the namespaces whose names begin with " + prefix);
    }

    /** A worker's turns are the only calls of the system that belong to a namespace. */
    static boolean isInNamespace(CallView call) {
        return !call.isSystem() || TurnCalls.include(call);
    }

    static boolean isAboutNamespaces(CallView call) {
        return call.isSystem() && call.type().is(NAMESPACES_TYPE);
    }

    /** Of the directory's methods for clients, all others begin with a namespace's name. */
    static boolean listsNamespaces(CallView call) {
        return isAboutNamespaces(call) && LISTINGS.contains(call.method().toString());
    }

    /** The first argument, or an empty name, which no namespace has. */
    static String nameIn(CallView call) {
        ByteReader arguments = call.arguments();
        return arguments.hasMore() && Values.readFlat(arguments) instanceof String name ? name : "";
    }

    private static boolean isWithin(Role.Run run, CallView call) {
        if (isInNamespace(call)) {
            return call.namespace() == run.generation();
        }
        if (!isAboutNamespaces(call) || !run.name().equals(nameIn(call))) {
            return false;
        }
        String method = call.method().toString();
        return ON_RUNS_RECORD.contains(method)
                ? hasGenerationAfterName(call, run.generation())
                : call.isRead() && NAME_LOOKUPS.contains(method);
    }

    private static boolean hasGenerationAfterName(CallView call, long generation) {
        ByteReader arguments = call.arguments();
        Values.readFlat(arguments);
        return arguments.hasMore() && Values.readFlat(arguments) instanceof Long given && given == generation;
    }

    private static boolean mayBeFor(String prefix, CallView call) {
        if (isInNamespace(call)) {
            return call.namespace() != CallHeader.DEFAULT_NAMESPACE;
        } else if (isAboutNamespaces(call)) {
            return listsNamespaces(call) || nameIn(call).startsWith(prefix);
        }
        return looksAtCluster(call);
    }

    private static boolean isForMonitors(CallView call) {
        return isAboutNamespaces(call) ? READ_BY_MONITORS.contains(call.method().toString()) : looksAtCluster(call);
    }

    /** These name no namespace and no object. A node keeps its other methods for operators by itself. */
    private static boolean looksAtCluster(CallView call) {
        return Admission.isForNode(call) || asksForUsage(call);
    }

    static boolean asksForUsage(CallView call) {
        return call.type().toString().equals(Operation.RANGE_TYPE)
                && call.method().toString().equals("usage");
    }
}
