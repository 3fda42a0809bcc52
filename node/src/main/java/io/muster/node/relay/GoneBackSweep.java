package io.muster.node.relay;

import io.muster.node.tasks.BatcherPort;
import io.muster.node.wire.SystemCall;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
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
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Marks a namespace as gone back in every group, so that workers which never saw what was lost stop too. */
final class GoneBackSweep {
    static final byte[] MAY_HAVE_RUN = Status.DROPPED.result(GroupNamespaces.GONE_BACK);

    private static final Logger LOG = LoggerFactory.getLogger(GoneBackSweep.class);
    private static final byte[] REFUSAL = Status.NO_NAMESPACE.result(GroupNamespaces.GONE_BACK);

    private final BatcherPort port;
    private final Set<Long> underWay = new HashSet<>();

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
        mark(namespace, slot % Slots.COUNT, witness::onStuck, _ -> {
            witness.onLoss();
            if (underWay.add(namespace)) {
                LOG.error(
                        "A client has seen later calls than the group of slot {} holds. Namespace {} is closed",
                        slot,
                        namespace);
                goOn(namespace, 0);
            }
        });
    }

    private void goOn(long namespace, int slot) {
        if (slot < Slots.COUNT) {
            mark(namespace, slot, () -> {}, end -> goOn(namespace, end));
        } else {
            underWay.remove(namespace);
        }
    }

    /** Passes on the group's end, or the last group's if this node is stopping. */
    private void mark(long namespace, int slot, Runnable stuck, IntConsumer then) {
        var call = new SystemCall(
                Operation.RANGE_TYPE, Integer.toString(slot), GoneBackMethods.MARK, List.of(namespace), true);
        port.call(call.write(new ByteWriter()), stuck, result -> {
            ByteReader in = new ByteReader(result);
            Status status = Status.of(in.u8());
            if (status == Status.OK && Values.read(in) instanceof Map<?, ?> answer) {
                then.accept(Math.toIntExact((Long) Objects.requireNonNull(answer.get("end"))));
            } else if (status == Status.LATER) {
                mark(namespace, slot, stuck, then);
            } else {
                then.accept(Slots.COUNT);
            }
        });
    }
}
