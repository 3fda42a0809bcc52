package io.muster.node;

import io.muster.node.group.Exports;
import io.muster.node.group.Group;
import io.muster.node.group.Groups;
import io.muster.node.relay.Role;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.replication.Force;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The methods of the type that a node answers by itself, even while no group can serve. */
final class NodeMethods {
    private static final String FORCE_USAGE =
            "force-recovery takes a group's number, a list of the running nodes that hold it, and the Unix time in seconds";

    private final Node node;
    private final Groups groups;

    NodeMethods(Node node, Groups groups) {
        this.node = node;
        this.groups = groups;
    }

    byte[] answer(byte[] bytes, Role role) {
        CallView call = new CallView().wrap(bytes, 0, bytes.length);
        try {
            return switch (call.method().toString()) {
                case "status" -> Values.result(node.status().encode());
                case "map" -> Values.result(node.map().encode());
                case "activity" ->
                    role == Role.OPERATOR
                            ? Values.result(node.activity())
                            : Status.DENIED.result("only an operator may see a node's activity");
                case "backup-open", "backup-fetch" ->
                    role == Role.OPERATOR ? export(call) : Status.DENIED.result("only an operator may take a backup");
                case "force-recovery" ->
                    role == Role.OPERATOR
                            ? forceRecovery(new ByteReader(bytes, call.argumentsOffset(), call.argumentsLength()))
                            : Status.DENIED.result("only an operator may force a recovery");
                default -> Status.NO_SUCH_METHOD.result("a node has no method " + call.method());
            };
        } catch (MalformedException e) {
            return Status.BAD_ARGUMENT.result(String.valueOf(e.getMessage()));
        }
    }

    private byte[] export(CallView call) {
        ByteReader arguments = new ByteReader(call.bytes(), call.argumentsOffset(), call.argumentsLength());
        Exports exports = new Exports(groups);
        return call.method().toString().equals("backup-open") ? exports.open(arguments) : exports.fetch(arguments);
    }

    private byte[] forceRecovery(ByteReader arguments) {
        int id = numberIn(Values.read(arguments));
        if (!arguments.hasMore()
                || !(Values.read(arguments) instanceof List<?> nodes)
                || !arguments.hasMore()
                || !(Values.read(arguments) instanceof Long epochSecond)) {
            throw new MalformedException(FORCE_USAGE);
        }
        Set<Integer> running = nodes.stream().map(NodeMethods::numberIn).collect(Collectors.toSet());
        Group group = groups.find(id);
        return Values.result(group != null && group.forceRecovery(new Force(running, epochSecond)));
    }

    private static int numberIn(@Nullable Object value) {
        if (!(value instanceof Long number) || number < 0 || number > Integer.MAX_VALUE) {
            throw new MalformedException(FORCE_USAGE);
        }
        return number.intValue();
    }
}
