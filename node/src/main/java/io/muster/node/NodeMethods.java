package io.muster.node;

import io.muster.node.relay.Role;
import io.muster.node.replica.Exports;
import io.muster.node.replica.Replicas;
import io.muster.node.status.Pressure;
import io.muster.node.status.UpgradeStep;
import io.muster.placement.map.ClusterMap;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.protocol.Versions;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The methods of the type that a node answers by itself, even while no group can serve. */
record NodeMethods(Node node, Replicas groups) {
    private static final Logger LOG = LoggerFactory.getLogger(NodeMethods.class);

    private static final Map<String, String> ONLY_FOR_OPERATORS = Map.of(
            "activity",
            "see a node's activity",
            "backup-open",
            "take a backup",
            "backup-fetch",
            "take a backup",
            "backup-done",
            "take a backup",
            "trust-disk",
            "vouch for a disk",
            "let-join",
            "let nodes join",
            UpgradeStep.PIN,
            "finish an upgrade",
            UpgradeStep.RAISE,
            "finish an upgrade");

    private static final byte[] OTHER_COMMAND = Status.DENIED.result("this node runs release "
            + Versions.releaseOf(Versions.CURRENT) + ", so use that release's `muster upgrade finish`");

    byte[] answer(byte[] bytes, Role role) {
        try {
            return answer(new CallView().wrap(bytes, 0, bytes.length), role);
        } catch (MalformedException e) {
            return Status.BAD_ARGUMENT.result(String.valueOf(e.getMessage()));
        } catch (RuntimeException e) { // None of these changes a group's state, so the node can go on.
            LOG.error("A call to this node failed unexpectedly", e);
            return Status.NO_ANSWER.result("the node failed to answer: see its log");
        }
    }

    private byte[] answer(CallView call, Role role) {
        String method = call.method().toString();
        if (!role.isOperator() && ONLY_FOR_OPERATORS.containsKey(method)) {
            return Status.DENIED.result("only an operator may " + ONLY_FOR_OPERATORS.get(method));
        }
        return switch (method) {
            case "status" -> Values.result(node.status().encode());
            case "map" -> Values.result(node.mapAsFound().encode());
            case "room" -> Values.result(room(true));
            case "capacity" -> Values.result(room(false));
            case "activity" -> Values.result(node.activity());
            case "backup-open" -> new Exports(groups).open(call.arguments());
            case "backup-fetch" -> new Exports(groups).fetch(call.arguments());
            case "backup-done" -> noteBackup(call.arguments());
            case "trust-disk" -> trustDisk(call.arguments());
            case "may-join" -> mayJoin(call.arguments());
            case UpgradeStep.PIN -> pin(call.arguments());
            case UpgradeStep.RAISE -> raise(call.arguments());
            case "let-join" -> {
                groups.folder.stayAlone(false);
                yield Values.result(null);
            }
            default -> Status.NO_SUCH_METHOD.result("a node has no method " + method);
        };
    }

    /** How many bytes, or how many more, the cluster would hold, if all its nodes were like this one. */
    private long room(boolean besideItsData) {
        Pressure pressure = node.status().pressure();
        long free = Math.max(0, pressure.stateLimitBytes() - (besideItsData ? pressure.stateBytes() : 0));
        ClusterMap map = node.mapAsFound();
        return free * Math.max(map.replicas(), map.members().size()) / map.replicas();
    }

    /** A node gives its highest version. */
    private byte[] mayJoin(ByteReader arguments) {
        if (groups.folder.staysAlone()) {
            return Status.FAILED.result("its node runs with --stays-alone. To grow, start that node without the"
                    + " flag, and delete all snapshots of its disk");
        } else if (versionIn(arguments) < node.version().leastOfPeers()) {
            return Status.FAILED.result(Versions.REFUSAL_OF_PREVIOUS_RELEASE);
        }
        return Values.result(null);
    }

    /** An earlier release's command names no version, and takes nodes of that release for ready. */
    private byte[] pin(ByteReader arguments) {
        if (versionIn(arguments) != Versions.CURRENT) {
            return OTHER_COMMAND;
        }
        node.version().pin();
        return Values.result(null);
    }

    private static long versionIn(ByteReader arguments) {
        return arguments.hasMore() && Values.readFlat(arguments) instanceof Long version ? version : 0;
    }

    private byte[] raise(ByteReader arguments) {
        if (!arguments.hasMore() || !(Values.readFlat(arguments) instanceof Long roster)) {
            throw new MalformedException("raise takes the version of the roster whose members are all pinned");
        } else if (versionIn(arguments) != Versions.CURRENT) {
            return OTHER_COMMAND;
        } else if (!node.version().isPinned()) {
            return Status.FAILED.result("this node is not pinned: use `muster upgrade finish`");
        }
        node.raiseCluster(roster);
        return Values.result(null);
    }

    private byte[] noteBackup(ByteReader arguments) {
        if (!arguments.hasMore() || !(Values.readFlat(arguments) instanceof Long millis)) {
            throw new MalformedException("backup-done takes the backup's instant, in milliseconds of Unix time");
        }
        node.noteBackup(millis);
        return Values.result(null);
    }

    private byte[] trustDisk(ByteReader arguments) {
        if (!arguments.hasMore() || !(Values.readFlat(arguments) instanceof long[] absent)) {
            throw new MalformedException("trust-disk takes a vector of the nodes that are not to be waited for");
        }
        node.trustDisk(LongStream.of(absent).mapToObj(id -> (int) id).collect(Collectors.toSet()));
        return Values.result(null);
    }
}
