package io.muster.node.salvage;

import io.muster.node.wire.SystemCall;
import io.muster.objects.compat.LogRules;
import io.muster.placement.directory.SystemTypes;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.api.GroupState;
import io.muster.state.core.Replies;
import io.muster.state.records.Envelope;
import io.muster.state.snapshot.Reconciliation;
import java.util.List;

/** Brings the directory's namespaces into line with the other groups', which may be from earlier or later. */
final class NamespaceRegistry implements Replies {
    /** Longer than a backup's pause, in which the nodes may have stopped. */
    private static final long PAUSE_MILLIS = 10_000;

    private byte[] result = Status.LATER.result("");

    private NamespaceRegistry() {}

    /** Returns the names given to namespaces that the directory had never heard of. */
    static List<String> reconcile(GroupState directory, Reconciliation found, LogRules rules) {
        List<long[]> generations = List.of(found.usedGenerations(), found.retiredGenerations());
        byte[] bytes = new SystemCall(
                        SystemTypes.NAMESPACES, SystemTypes.NAMESPACES_OBJECT, SystemTypes.RECONCILE, generations, true)
                .write(new ByteWriter())
                .toArray();
        NamespaceRegistry reply = new NamespaceRegistry();
        for (long elapsedMillis : new long[] {0, PAUSE_MILLIS}) {
            directory.follow(rules);
            directory.advance(elapsedMillis, directory.clusterTime(), Replies.NONE);
            directory.apply(new Envelope(new CallView().wrap(bytes, 0, bytes.length), 0, 0), false, reply);
            if (Values.in(reply.result) instanceof List<?> names) {
                return names.stream().map(String::valueOf).toList();
            }
        }
        throw new SalvageFailure("the cluster was being restored when it stopped: restore that backup again instead");
    }

    @Override
    public void send(int origin, long tag, byte[] answer) {
        result = answer;
    }

    @Override
    public void send(int origin, long tag, long value) {
        result = Values.result(value);
    }
}
