package io.muster.simulation.check;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.simulation.model.ModelResult;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads from unnamed clients' frames which item a take was confirming when it was given up, since its error does not say. */
public final class Confirms {
    private final LongSupplier nextInstant;
    /** For each caller and queue, by the leases' numbers. */
    private final Map<List<String>, SequencedMap<Object, Grant>> grants = new HashMap<>();

    private static final class Grant {
        final Object item;
        /** When its confirm was first sent, or 0. */
        long confirmedAt;

        Grant(Object item) {
            this.item = item;
        }
    }

    Confirms(LongSupplier nextInstant) {
        this.nextInstant = nextInstant;
    }

    /** The take's result, with the item that its client may yet put back. */
    ModelResult withItem(Exchange take, ModelResult result) {
        var own = grantsOf(take.caller(), take.request().name()).sequencedValues();
        if (!result.equals(ModelResult.NO_ANSWER)) {
            own.removeIf(grant -> grant.item.equals(result.item()));
            return result;
        }

        for (Grant grant : own.reversed()) {
            if (grant.confirmedAt > take.sent()) {
                own.remove(grant);
                return new ModelResult(Status.NO_ANSWER, grant.item);
            }
        }
        return result;
    }

    private SequencedMap<Object, Grant> grantsOf(String caller, String queue) {
        return grants.computeIfAbsent(List.of(caller, queue), _ -> new LinkedHashMap<>());
    }

    public Tap newTap(String caller) {
        return new Tap(caller);
    }

    /** Follows one connection. */
    public final class Tap {
        private final String caller;
        private final Map<Long, Consumer<ModelResult>> byRequestId = new HashMap<>();

        private Tap(String caller) {
            this.caller = caller;
        }

        public void fromClient(byte[] frame) {
            ByteReader in = new ByteReader(frame, Integer.BYTES, frame.length - Integer.BYTES);
            if (in.u8() != Frames.CALL) {
                return;
            }

            long requestId = in.varint();
            CallView call = new CallView().wrap(frame, in.position(), in.remaining());
            switch (call.method().toString()) {
                case "receive", "try-receive" ->
                    awaitGrant(requestId, grantsOf(caller, call.name().toString()));
                case "confirm" ->
                    noteConfirm(requestId, grantsOf(caller, call.name().toString()), Values.read(call.arguments()));
                default -> {}
            }
        }

        public void fromNode(byte[] frames) {
            for (ByteReader all = new ByteReader(frames); !byRequestId.isEmpty() && all.hasMore(); ) {
                ByteReader in = new ByteReader(all.raw(all.i32()));
                Consumer<ModelResult> reader = in.u8() == Frames.REPLY ? byRequestId.remove(in.varint()) : null;
                if (reader != null) {
                    in.varint(); // The cluster's time.
                    reader.accept(ModelResult.decode(in.raw(in.remaining())));
                }
            }
        }

        private void awaitGrant(long requestId, Map<Object, Grant> own) {
            byRequestId.put(requestId, result -> {
                if (result.value() instanceof List<?> grant) {
                    own.putIfAbsent(grant.getFirst(), new Grant(grant.getLast()));
                } else if (result.status() == Status.PARKED) {
                    awaitGrant(requestId, own);
                }
            });
        }

        private void noteConfirm(long requestId, Map<Object, Grant> own, @Nullable Object number) {
            Grant grant = own.get(number);
            if (grant != null && grant.confirmedAt == 0) {
                grant.confirmedAt = nextInstant.getAsLong();
            }
            byRequestId.put(requestId, result -> {
                if (result.status() == Status.LEASE_LOST) {
                    own.remove(number);
                }
            });
        }
    }
}
