package io.muster.simulation.check;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Tells which step of a program a chained call is, from the frame in which its client first sent the whole chain. */
public final class ChainedCalls {
    private final Map<String, List<String>> latestByCaller = new HashMap<>();
    private final Map<Object, String> identities = new HashMap<>();

    private final Map<String, Integer> programOrder = new HashMap<>();

    /** A caller makes one chain at a time. */
    public void made(String caller, List<String> chain) {
        latestByCaller.put(caller, chain);
        chain.forEach(identity -> programOrder.putIfAbsent(identity, programOrder.size()));
    }

    public void sent(String caller, byte[] frame) {
        List<String> chain = latestByCaller.get(caller);
        if (chain == null || frame[Integer.BYTES] != Frames.CHAIN) {
            return;
        }
        ByteReader in = new ByteReader(frame);
        in.skip(Integer.BYTES + 1);
        in.varint(); // The request id.
        List<Object> keys = new ArrayList<>();
        while (in.hasMore()) {
            int length = in.i32() & ~Frames.BESIDE_NEXT;
            keys.add(keyOf(new CallView().wrap(frame, in.skip(length), length)));
        }
        if (keys.size() == chain.size()) {
            for (int i = 0; i < keys.size(); i++) {
                // A broken chain gives positions back, and a rerun that sends it again does not take them anew.
                identities.merge(
                        keys.get(i), chain.get(i), BinaryOperator.maxBy(Comparator.comparing(programOrder::get)));
            }
        }
    }

    /** Null for a call of no chain. */
    public @Nullable String identityOf(CallView call) {
        return identities.get(keyOf(call));
    }

    /** A change's operation is left out, since a combined call's members come without theirs. */
    private static Object keyOf(CallView call) {
        int length = call.isChange() ? 0 : call.end() - call.operationOffset();
        ByteBuffer operation = ByteBuffer.wrap(call.bytes(), call.operationOffset(), length);
        return List.of(call.namespace(), call.client().toString(), call.name().toString(), call.position(), operation);
    }
}
