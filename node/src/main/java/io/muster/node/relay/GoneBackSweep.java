package io.muster.node.relay;

import io.muster.node.tasks.BatcherPort;
import io.muster.node.wire.SystemCall;
import io.muster.placement.directory.SystemTypes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.apply.GoneBackMethods;
import io.muster.state.core.Slots;
import io.muster.state.namespace.GroupNamespaces;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Marks a namespace as gone back in every group, so that workers which never saw what was lost stop too. */
final class GoneBackSweep {
    static final byte[] MAY_HAVE_RUN = Status.DROPPED.result(GroupNamespaces.GONE_BACK);

    private static final Logger LOG = LoggerFactory.getLogger(GoneBackSweep.class);
    private static final byte[] REFUSAL = Status.NO_NAMESPACE.result(GroupNamespaces.GONE_BACK);

    private final BatcherPort port;
    private final Set<Long> underWay = new HashSet<>();

    private record Mark(long namespace, long seenAt) {}

    GoneBackSweep(BatcherPort port) {
        this.port = port;
    }

    static boolean isRefusal(byte[] bytes, int offset, int length) {
        return Arrays.equals(bytes, offset, offset + length, REFUSAL, 0, REFUSAL.length);
    }

    /**
     * The witness is told only once the group that went back has the mark. If this node dies sooner, it then asks another.
     * The directory is never marked, so that namespaces can still be dropped and created.
     */
    void begin(long namespace, int slot, EraJudge.Asker witness) {
        Mark mark = new Mark(namespace, witness.seenAt());
        mark(mark, slot % Slots.COUNT, witness::onStuck, answer -> {
            if (answer.containsKey(GoneBackMethods.ACCEPTED)) {
                witness.onAcceptedLoss();
                return;
            }
            witness.onLoss();
            if (underWay.add(namespace)) {
                LOG.error(
                        "A client has seen later calls than the group of slot {} holds. Namespace {} is closed",
                        slot,
                        namespace);
                goOn(mark, 0);
                if (namespace != CallHeader.DEFAULT_NAMESPACE) {
                    tellDirectory(namespace);
                }
            }
        });
    }

    /** It may have lost the namespace too. */
    private void tellDirectory(long namespace) {
        call(
                new SystemCall(
                        SystemTypes.NAMESPACES,
                        SystemTypes.NAMESPACES_OBJECT,
                        SystemTypes.ADOPT,
                        List.of(namespace),
                        true),
                () -> {},
                _ -> {});
    }

    private void goOn(Mark mark, long slot) {
        if (slot < Slots.COUNT) {
            mark(mark, slot, () -> {}, answer -> goOn(mark, answer.get("end") instanceof Long end ? end : Slots.COUNT));
        } else {
            underWay.remove(mark.namespace);
        }
    }

    private void mark(Mark mark, long slot, Runnable stuck, Consumer<Map<?, ?>> then) {
        List<Long> arguments = List.of(mark.namespace, mark.seenAt);
        call(
                new SystemCall(Operation.RANGE_TYPE, Long.toString(slot), GoneBackMethods.MARK, arguments, true),
                stuck,
                then);
    }

    /** Passes on the answer, which is empty if this node is stopping. */
    private void call(SystemCall call, Runnable stuck, Consumer<Map<?, ?>> then) {
        port.call(call.write(new ByteWriter()), stuck, result -> {
            ByteReader in = new ByteReader(result);
            Status status = Status.of(in.u8());
            if (status == Status.OK && Values.read(in) instanceof Map<?, ?> answer) {
                then.accept(answer);
            } else if (status == Status.LATER) {
                call(call, stuck, then);
            } else {
                then.accept(Map.of());
            }
        });
    }
}
