package io.muster.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.state.api.GroupState;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;

/** Reads states directly, with no node's help. */
public final class StateReads {
    private StateReads() {}

    /** The states are by their first slots. The result is empty if the read was put off. */
    public static Optional<ModelResult> read(NavigableMap<Integer, GroupState> states, ModelRequest look) {
        CallView call = callOf(CallHeader.DEFAULT_NAMESPACE, look);
        return read(requireNonNull(states.floorEntry(Slots.of(call))).getValue(), call);
    }

    static Optional<ModelResult> readIfHeld(GroupState state, long namespace, ModelRequest look) {
        int slot = Slots.ofName(look.name());
        return slot >= state.start() && slot < state.end() ? read(state, callOf(namespace, look)) : Optional.empty();
    }

    private static CallView callOf(long namespace, ModelRequest look) {
        ByteWriter out = new ByteWriter();
        CallHeader.unrecorded(out, 0, namespace);
        Operation.begin(out, look.type(), look.name(), look.method());
        return new CallView().wrap(out.array(), 0, out.size());
    }

    private static Optional<ModelResult> read(GroupState state, CallView call) {
        List<ModelResult> results = new ArrayList<>();
        state.read(new Envelope(call, 0, 0), new Replies() {
            @Override
            public void send(int origin, long tag, byte[] result) {
                results.add(ModelResult.decode(result));
            }

            @Override
            public void send(int origin, long tag, long value) {
                results.add(ModelResult.ok(value));
            }
        });
        return results.stream().findFirst();
    }
}
