package io.muster.node.relay;

import io.muster.node.tasks.BatcherPort;
import io.muster.node.tasks.WorkerCalls;
import io.muster.node.wire.EraTable;
import io.muster.objects.rendezvous.RefusedParty;
import io.muster.placement.directory.SystemTypes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Limits;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import io.muster.protocol.Versions;
import io.muster.state.apply.CheckedKeys;
import io.muster.state.apply.GoneBackMethods;
import io.muster.state.apply.OperatorMethods;
import io.muster.state.apply.Staging;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides whether a relay passes a call on. What it lets through can be parsed by every replica. */
final class Admission {
    private static final byte[] NODE_TYPE = Operation.NODE_TYPE.getBytes(StandardCharsets.UTF_8);
    private static final byte[] RANGE_TYPE = Operation.RANGE_TYPE.getBytes(StandardCharsets.UTF_8);

    private static final List<String> OPERATORS_RANGE_METHODS = List.of(
            "deploy",
            "pause",
            "resume",
            "restore-begin",
            OperatorMethods.BEGIN_NAMESPACE,
            "restore-load",
            "restore-finish",
            "restore-cancel",
            GoneBackMethods.REOPEN);
    /** The totals that namespaces are listed with, and the places where somebody waits. */
    private static final List<String> WORKERS_RANGE_METHODS = List.of("usage", "waiting");

    static final byte[] BUSY = Status.NOT_SENT.result("the node has too many calls under way");

    private static final byte[] NOT_SERVING = Status.NOT_SENT.result("the node is starting or stopping");
    static final byte[] STALE = Status.NOT_SENT.result("the call's stamp is not the cluster's time");

    static final byte[] OUTDATED_COMMAND = Status.MALFORMED.result("the cluster is at version " + Versions.CURRENT
            + ", so its nodes and the `muster` command must be of release " + Versions.releaseOf(Versions.CURRENT));

    private final RelayNode home;
    private final BatcherPort ownCalls;
    private final long staleStampMillis;
    final TenantDesk tenants;
    final LookDesk looks;
    final NamespaceAudit audit;

    Admission(RelayNode home, BatcherPort ownCalls, long staleStampMillis) {
        this.ownCalls = ownCalls;
        this.home = home;
        tenants = new TenantDesk(ownCalls);
        looks = new LookDesk(ownCalls, home, tenants);
        audit = new NamespaceAudit(ownCalls, home);
        this.staleStampMillis = staleStampMillis;
    }

    static boolean isForNode(CallView call) {
        return call.isSystem() && call.type().is(NODE_TYPE);
    }

    /** Turns back a chain that is too long or badly cut, before any of its calls has run. */
    static byte @Nullable [] chainRefusal(ByteReader calls) {
        try {
            for (int count = 1; count <= Limits.MAX_CHAIN_CALLS; count++) {
                int length = calls.i32();
                calls.skip(length & ~Frames.BESIDE_NEXT);
                if (!calls.hasMore()) {
                    return length >= 0 ? null : Status.MALFORMED.result("a chain's last call has none to run beside");
                }
            }
            return Status.TOO_LARGE.result("a chain has at most " + Limits.MAX_CHAIN_CALLS + " calls");
        } catch (MalformedException e) {
            return Status.MALFORMED.result("a chain's lengths do not fit its frame: " + e.getMessage());
        }
    }

    /** A node that joins, and every command that looks at the cluster, begin with the map, which an earlier release could not read. */
    boolean isOutdatedCommand(CallView call, int highestOfClient) {
        return isForNode(call)
                && highestOfClient < home.clusterVersion()
                && call.method().toString().equals("map");
    }

    /** The result that turns the call back, or null if it may go on. */
    byte @Nullable [] refusal(CallView call, Role role, boolean isChained) {
        int addedByHome = role.isNode() && Staging.stages(call) ? CheckedKeys.MOST_BYTES : 0;
        if (call.argumentsLength() - addedByHome > Limits.MAX_PAYLOAD_BYTES) {
            return Status.TOO_LARGE.result("the arguments take " + call.argumentsLength() + " bytes; the limit is "
                    + Limits.MAX_PAYLOAD_BYTES);
        }
        if (call.isOnlyInOldLogs() || call.isWithdrawal()) {
            return Status.MALFORMED.result("the call's header is of an earlier version's kind");
        }
        byte[] outOfReach = Reach.refusal(call, role, home);
        if (outOfReach != null) {
            return outOfReach;
        }
        String objection = LeaseCalls.objectionTo(call, isChained);
        if (objection != null) {
            return Status.BAD_ARGUMENT.result(objection);
        }
        if (isForNode(call)) {
            return null;
        }
        if (call.isSystem() && !role.isNode() && !TurnCalls.include(call)) {
            if (!isPublic(call)) {
                return Status.DENIED.result(
                        "only nodes may call " + call.type() + " " + call.name() + " " + call.method());
            }
            if (!role.isOperator() && !isForWorkers(call)) {
                return Status.DENIED.result("only an operator may "
                        + (call.isRead() ? "look into" : "change")
                        + " the cluster: this needs the operator's credentials");
            }
        }
        if (!home.isServing() && !EraTable.isAskedFor(call)) { // A stopping node's last results may wait for that.
            return NOT_SERVING;
        }
        // A group must refuse it in the previous release's words, but only its record binds other copies and reruns.
        boolean isOnlyCopy = call.isRead() || (call.kind() == CallHeader.GENERATED && !call.isRetry());
        if (isOnlyCopy && home.needsRaise(call)) {
            return Status.NO_SUCH_METHOD.result(
                    Versions.needsRaise("the method '" + call.method() + "' of type '" + call.type() + "'"));
        }
        boolean mayHaveRun = call.kind() == CallHeader.GENERATED && call.isRetry();
        if (call.argumentsLength() > home.largestCallBytes()
                && !call.isSystem()
                && !call.isRead()
                && !mayHaveRun
                && !WorkerCalls.takes(call)
                && !(RefusedParty.isContribution(call) && home.takesContributionOf(call.argumentsLength()))) {
            return refusalForSize(call, call.argumentsLength());
        }
        return call.kind() == CallHeader.GENERATED && needsAnotherStamp(call) ? STALE : null;
    }

    /** A group could refuse an old stamp as expired, and would keep a future one's client until that time. */
    private boolean needsAnotherStamp(CallView call) {
        if (call.isRetry()) {
            return call.stamp() == CallHeader.NO_TIME;
        }
        return !home.knowsClusterTime() || Math.abs(call.stamp() - home.clusterTime()) > staleStampMillis;
    }

    /**
     * For a call or chain of which only the start has been read. This heap could never take it, so even a named party's
     * refusal fails its round.
     */
    void refuseUnread(
            ByteReader start, boolean chained, int bytes, Role role, Runnable stuck, Consumer<byte[]> answer) {
        int length = chained ? start.i32() & ~Frames.BESIDE_NEXT : bytes;
        CallView first = new CallView().wrap(start.array(), start.position(), Math.min(length, start.remaining()));
        byte[] refusal = refusalForSize(first, bytes);
        if (!tellsOthersFirst(first, refusal, role, stuck, answer)) {
            answer.accept(refusal);
        }
    }

    /**
     * If the call is a contribution to an allreduce, fails its round and returns true. The refusal is then answered once
     * that is in the log, since the other parties would wait for ever if this node died in between.
     */
    boolean tellsOthersFirst(CallView call, byte[] refusal, Role role, Runnable stuck, Consumer<byte[]> answer) {
        ByteWriter notice =
                RefusedParty.notice(call, new String(refusal, 1, refusal.length - 1, StandardCharsets.UTF_8));
        if (notice == null || role.isRevoked() || Reach.refusal(call, role, home) != null) {
            return false;
        }
        long namespace = call.namespace();
        Runnable tell = () -> ownCalls.callOnce(
                namespace,
                CallHeader.NO_WAIT_LIMIT,
                notice,
                stuck,
                told -> answer.accept(Status.of(told[0]) == Status.NOT_SENT ? told : refusal));
        String prefix = role.prefix();
        if (prefix == null) {
            tell.run();
        } else {
            tenants.judge(namespace, prefix, stuck, outOfReach -> {
                if (outOfReach == null) {
                    tell.run();
                } else {
                    answer.accept(outOfReach);
                }
            });
        }
        return true;
    }

    /** A retry may have run already, so only its group can tell an unnamed client that it did not. */
    private static byte[] refusalForSize(CallView call, int bytes) {
        Status status = call.kind() != CallHeader.GENERATED || call.isRetry() ? Status.NO_ROOM : Status.FULL;
        return status.result("a node's heap is too short of room for a call of " + bytes + " bytes");
    }

    private static boolean isForWorkers(CallView call) {
        return (Reach.isAboutNamespaces(call) && !call.method().toString().equals(SystemTypes.RENAME))
                || (call.type().is(RANGE_TYPE)
                        && WORKERS_RANGE_METHODS.contains(call.method().toString()));
    }

    private static boolean isPublic(CallView call) {
        if (call.type().is(RANGE_TYPE)) {
            return call.isRead()
                    || OPERATORS_RANGE_METHODS.contains(call.method().toString());
        }
        return call.namespace() == CallHeader.DEFAULT_NAMESPACE
                && SystemTypes.isPublic(call.name().toString(), call.method().toString());
    }
}
