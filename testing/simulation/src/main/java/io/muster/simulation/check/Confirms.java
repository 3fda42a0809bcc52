package io.muster.simulation.check;

import static java.util.Objects.requireNonNull;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.ModelResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads from unnamed clients' frames which item a take was confirming when it was given up, since its error does not say.
 * The client then owes that item to its queue or its closer. An item that an error does carry is its caller's alone.
 */
public final class Confirms {
    private final LongSupplier nextInstant;
    /** For each caller and queue, by the leases' numbers. */
    private final Map<List<String>, SequencedMap<Object, Grant>> grants = new HashMap<>();

    private final List<Grant> owed = new ArrayList<>();
    private final Set<Owned> inErrors = new HashSet<>();
    private final Set<Owned> putBack = new HashSet<>();
    private final List<String> breaches = new ArrayList<>();

    private record Owned(
            String caller, String queue, @Nullable Object item) {}

    private record GivenUp(Exchange take, long instant, Consumer<ModelResult> recorder) {}

    private static final class Grant {
        final Owned owned;
        final Object number;
        final Object item;
        /** When its confirm was first sent, or 0. */
        long confirmedAt;
        /** Whether a node has said that its confirm had no effect, or that its namespace is gone. */
        boolean isVoid;
        /** Whether its item went back before it was known to be owed. */
        boolean isPaid;

        @Nullable
        GivenUp taker;

        Grant(String caller, String queue, Object number, Object item) {
            this.owned = new Owned(caller, queue, item);
            this.number = number;
            this.item = item;
        }
    }

    Confirms(LongSupplier nextInstant) {
        this.nextInstant = nextInstant;
    }

    /** Records the take's result, with the item that its client may yet put back. It may later be corrected. */
    void answered(Exchange take, ModelResult result, Consumer<ModelResult> recorder) {
        if (result.equals(ModelResult.NO_ANSWER)) {
            findGrant(new GivenUp(take, nextInstant.getAsLong(), recorder));
            return;
        }

        recorder.accept(result);
        Owned given = new Owned(take.caller(), take.request().name(), result.item());
        boolean hadGrant = grantsOf(given.caller, given.queue).values().removeIf(grant -> grant.owned.equals(given));
        if (result.isOk()) {
            List<Grant> mistaken = owed.stream()
                    .filter(grant -> !hadGrant && grant.owned.equals(given))
                    .toList();
            pay(given);
            mistaken.forEach(grant -> findGrant(requireNonNull(grant.taker)));
        } else if (result.item() != null) {
            inErrors.add(given);
        }
    }

    /** The frames do not say which of a caller's takes a grant is for, so this may pick that of a take beside it. */
    private void findGrant(GivenUp taker) {
        var own = grantsOf(taker.take.caller(), taker.take.request().name()).sequencedValues();
        for (Grant grant : own.reversed()) {
            if (taker.take.sent() < grant.confirmedAt && grant.confirmedAt < taker.instant) {
                own.remove(grant);
                grant.taker = taker;
                if (!grant.isPaid) {
                    owed.add(grant);
                }
                taker.recorder.accept(new ModelResult(Status.NO_ANSWER, grant.item));
                return;
            }
        }
        taker.recorder.accept(ModelResult.NO_ANSWER);
    }

    boolean hasPutBack(Exchange take) {
        return putBack.contains(
                new Owned(take.caller(), take.request().name(), take.result().item()));
    }

    /** The caller may do as it likes with an error's item. */
    void putByCaller(Exchange put) {
        inErrors.remove(new Owned(
                put.caller(), put.request().name(), put.request().arguments().getFirst()));
    }

    public void gaveCloser(String caller, List<?> items) {
        for (Object value : items) {
            Object item = ModelResult.ok(value).item();
            owed.stream()
                    .filter(grant -> grant.owned.caller.equals(caller) && grant.item.equals(item) && !grant.isVoid)
                    .findFirst()
                    .ifPresentOrElse(
                            owed::remove,
                            () -> inErrors.stream()
                                    .filter(given -> given.equals(new Owned(caller, given.queue, item)))
                                    .forEach(
                                            given -> breaches.add("an error's item went to the closer too: " + given)));
        }
    }

    public List<Object> owedBy(String caller) {
        return owed.stream()
                .filter(grant -> grant.owned.caller.equals(caller) && !grant.isVoid)
                .map(grant -> grant.item)
                .toList();
    }

    void check() {
        if (!breaches.isEmpty()) {
            throw new Violation(breaches.getFirst());
        }
    }

    private void pay(Owned item) {
        owed.removeIf(grant -> grant.owned.equals(item));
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
                    awaitGrant(requestId, call.name().toString());
                case "confirm" -> noteConfirm(requestId, call.name().toString(), Values.read(call.arguments()));
                case "put" -> notePut(requestId, call);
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

        private void awaitGrant(long requestId, String queue) {
            byRequestId.put(requestId, result -> {
                if (result.value() instanceof List<?> grant) {
                    grantsOf(caller, queue)
                            .putIfAbsent(grant.getFirst(), new Grant(caller, queue, grant.getFirst(), grant.getLast()));
                } else if (result.status() == Status.PARKED) {
                    awaitGrant(requestId, queue);
                }
            });
        }

        private void notePut(long requestId, CallView call) {
            String queue = call.name().toString();
            if (!grants.containsKey(List.of(caller, queue))) {
                return;
            }
            Owned item = new Owned(
                    caller, queue, ModelResult.ok(Values.read(call.arguments())).item());
            if (inErrors.contains(item)) {
                breaches.add("an error's item was put back too: " + item);
            }
            // The put may leave before the take's end has reached the history.
            List<Grant> confirmed = Stream.concat(owed.stream(), grantsOf(caller, queue).values().stream())
                    .filter(grant -> grant.confirmedAt > 0 && grant.owned.equals(item))
                    .toList();
            if (!confirmed.isEmpty()) {
                putBack.add(item);
            }
            byRequestId.put(requestId, result -> {
                if (result.isOk() || result.saysNamespaceIsGone()) {
                    pay(item);
                    confirmed.forEach(grant -> grant.isPaid = true);
                }
            });
        }

        private void noteConfirm(long requestId, String queue, @Nullable Object number) {
            Map<Object, Grant> own = grantsOf(caller, queue);
            Grant grant = owed.stream()
                    .filter(each -> each.owned.equals(new Owned(caller, queue, each.item))
                            && each.number.equals(number)
                            && !each.isVoid)
                    .findFirst()
                    .orElse(own.get(number));
            if (grant != null && grant.confirmedAt == 0) {
                grant.confirmedAt = nextInstant.getAsLong();
            }
            byRequestId.put(requestId, result -> {
                if (grant != null) {
                    grant.isVoid |= result.status() == Status.LEASE_LOST || result.saysNamespaceIsGone();
                }
                if (result.status() == Status.LEASE_LOST) {
                    own.remove(number);
                }
            });
        }
    }
}
