package io.muster.node;

import io.muster.node.relay.Role;
import io.muster.node.replica.Exports;
import io.muster.node.replica.Replicas;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The methods of the type that a node answers by itself, even while no group can serve. */
final class NodeMethods {
    private final Node node;
    private final Replicas groups;

    NodeMethods(Node node, Replicas groups) {
        this.node = node;
        this.groups = groups;
    }

    byte[] answer(byte[] bytes, Role role) {
        CallView call = new CallView().wrap(bytes, 0, bytes.length);
        try {
            return switch (call.method().toString()) {
                case "status" -> Values.result(node.status().encode());
                case "map" -> Values.result(node.mapAsFound().encode());
                case "activity" ->
                    role.isOperator()
                            ? Values.result(node.activity())
                            : Status.DENIED.result("only an operator may see a node's activity");
                case "backup-open", "backup-fetch" ->
                    role.isOperator() ? export(call) : Status.DENIED.result("only an operator may take a backup");
                case "trust-disk" ->
                    role.isOperator() ? trustDisk(call) : Status.DENIED.result("only an operator may vouch for a disk");
                case "may-join" ->
                    groups.folder.staysAlone()
                            ? Status.FAILED.result(
                                    "its node runs with --stays-alone. To grow, start that node without the"
                                            + " flag, and delete all snapshots of its disk")
                            : Values.result(null);
                case "let-join" ->
                    role.isOperator() ? letJoin() : Status.DENIED.result("only an operator may let nodes join");
                default -> Status.NO_SUCH_METHOD.result("a node has no method " + call.method());
            };
        } catch (MalformedException e) {
            return Status.BAD_ARGUMENT.result(String.valueOf(e.getMessage()));
        }
    }

    private byte[] letJoin() {
        groups.folder.stayAlone(false);
        return Values.result(null);
    }

    private byte[] trustDisk(CallView call) {
        ByteReader arguments = new ByteReader(call.bytes(), call.argumentsOffset(), call.argumentsLength());
        if (!arguments.hasMore() || !(Values.readFlat(arguments) instanceof long[] absent)) {
            throw new MalformedException("trust-disk takes a vector of the nodes that are not to be waited for");
        }
        node.trustDisk(LongStream.of(absent).mapToObj(id -> (int) id).collect(Collectors.toSet()));
        return Values.result(null);
    }

    private byte[] export(CallView call) {
        ByteReader arguments = new ByteReader(call.bytes(), call.argumentsOffset(), call.argumentsLength());
        Exports exports = new Exports(groups);
        return call.method().toString().equals("backup-open") ? exports.open(arguments) : exports.fetch(arguments);
    }
}
