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
import java.util.Objects;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Tells which step of a program a chained call is, from the frame in which its client first sent the whole chain. */
public final class ChainedCalls {
    private final Map<String, List<String>> latestByCaller = new HashMap<>();
    private final Map<Object, String> identities = new HashMap<>();

    /** By namespace, since callers in two of them can have one name. */
    private final Map<Long, Map<String, Integer>> programOrders = new HashMap<>();

    /** A caller makes one chain at a time. */
    public void made(String caller, long namespace, List<String> chain) {
        latestByCaller.put(caller, chain);
        Map<String, Integer> order = programOrders.computeIfAbsent(namespace, _ -> new HashMap<>());
        chain.forEach(identity -> order.putIfAbsent(identity, order.size()));
    }

    public void sent(String caller, byte[] frame) {
        List<String> chain = latestByCaller.get(caller);
        if (chain == null || frame[Integer.BYTES] != Frames.CHAIN) {
            return;
        }
        ByteReader in = new ByteReader(frame);
        in.skip(Integer.BYTES + 1);
        in.varint(); // The request id.
        List<CallView> calls = new ArrayList<>();
        while (in.hasMore()) {
            int length = in.i32() & ~Frames.BESIDE_NEXT;
            calls.add(new CallView().wrap(frame, in.skip(length), length));
        }
        if (calls.size() == chain.size()) {
            for (int i = 0; i < calls.size(); i++) {
                assign(calls.get(i), chain.get(i));
            }
        }
    }

    /**
     * A broken chain gives numbers back, so a later call can equal one that never began. No replica could tell them apart,
     * and the later one has been sent, so the key stays with that when a rerun sends the broken chain again.
     */
    private void assign(CallView call, String identity) {
        Map<String, Integer> order = Objects.requireNonNull(programOrders.get(call.namespace()));
        for (Object key : List.of(keyOf(call), keyWithoutArguments(call))) {
            identities.merge(key, identity, BinaryOperator.maxBy(Comparator.comparing(order::get)));
        }
    }

    /** Null for a call of no chain. */
    public @Nullable String identityOf(CallView call) {
        String identity = identities.get(keyOf(call));
        return identity != null ? identity : identities.get(keyWithoutArguments(call));
    }

    private static Object keyOf(CallView call) {
        ByteBuffer operation =
                ByteBuffer.wrap(call.bytes(), call.operationOffset(), call.end() - call.operationOffset());
        return List.of(keyWithoutArguments(call), call.isBesideNext(), operation);
    }

    /** A combined call's members come without theirs. */
    private static Object keyWithoutArguments(CallView call) {
        return List.of(
                call.namespace(),
                call.client().toString(),
                call.name().toString(),
                call.sequence(),
                call.method().toString());
    }
}
