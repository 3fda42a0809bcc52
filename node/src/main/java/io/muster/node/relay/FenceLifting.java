package io.muster.node.relay;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.apply.Fences;
import io.muster.state.core.Slots;
import io.muster.state.records.Client;
import java.util.function.Consumer;

/** Lifts a fence that a call has met, as {@link Fences} describes. The call is sent again meanwhile, so a failure costs only time. */
record FenceLifting(TaskPort port, long namespace, String client, long floor, long ballot) {
    /** Passes on the answer of the checkpoint's group if that forbids it, as when the checkpoint has been saved after all. */
    static void begin(TaskPort port, CallView call, long ballot, Consumer<byte[]> refusal) {
        FenceLifting lifting =
                new FenceLifting(port, call.namespace(), call.client().toString(), call.floor(), ballot);
        byte[] checkpoint = Client.checkpointOf(call.client().toArray());
        int slot = Slots.of(call);
        lifting.liftAt(Slots.ofName(checkpoint, 0, checkpoint.length), result -> {
            Status status = Status.of(result[0]);
            if (status == Status.OK) {
                lifting.liftAt(slot, _ -> {});
            } else if (status.outcome() == Status.Outcome.UNKNOWN) {
                refusal.accept(result);
            }
        });
    }

    private void liftAt(int slot, Consumer<byte[]> result) {
        ByteWriter call = new ByteWriter();
        CallHeader.unrecorded(call, CallHeader.LOGGED, namespace);
        Operation.begin(call, Operation.RANGE_TYPE, Integer.toString(slot), Fences.LIFT_METHOD);
        Values.write(call, client);
        Values.write(call, floor);
        Values.write(call, ballot);
        port.call(call, () -> {}, result);
    }
}
