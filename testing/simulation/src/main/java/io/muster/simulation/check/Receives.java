package io.muster.simulation.check;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The requests for leases that takes and polls make inside their clients: when each was sent and logged, and ran out. */
public final class Receives {
    private static final Set<String> REQUESTS = Set.of("receive", "try-receive");

    /** A backup's, during which leases do not age. */
    static final long LONGEST_PAUSE_MILLIS = 2000;

    private final Map<String, Receive> byKey = new HashMap<>();
    private final LongSupplier nextInstant;

    static final class Receive {
        final String caller;
        final String queue;
        final long sent;

        /** When any replica applied a copy of it. */
        final NavigableSet<Long> applied = new TreeSet<>();

        long expired = Exchange.NEVER;

        /** Its client sent it again, one replica applied it twice, or a primary answered a copy without logging it. */
        boolean isCopied;

        Receive(String caller, String queue, long sent) {
            this.caller = caller;
            this.queue = queue;
            this.sent = sent;
        }
    }

    Receives(LongSupplier nextInstant) {
        this.nextInstant = nextInstant;
    }

    void sent(String caller, CallView call) {
        if (REQUESTS.contains(call.method().toString())) {
            String key = keyOf(call);
            Receive earlier = byKey.get(key);
            if (earlier == null) {
                byKey.put(key, new Receive(caller, call.name().toString(), nextInstant.getAsLong()));
            } else {
                earlier.isCopied = true;
            }
        }
    }

    public void answeredFromRecord(CallView call) {
        Receive receive = REQUESTS.contains(call.method().toString()) ? byKey.get(keyOf(call)) : null;
        if (receive != null) {
            receive.isCopied = true;
        }
    }

    List<Receive> at(String queue) {
        return byKey.values().stream().filter(each -> each.queue.equals(queue)).toList();
    }

    public LogReader newReader() {
        return new LogReader();
    }

    private @Nullable Receive renewedBy(CallView call) {
        String method = call.method().toString();
        return (REQUESTS.contains(method) || method.equals("renew")) ? byKey.get(keyOf(call)) : null;
    }

    /** Its arguments, but for the number of an earlier grant that a request may add. */
    private static String keyOf(CallView call) {
        int end = call.end();
        if (REQUESTS.contains(call.method().toString()) && call.argumentsLength() > 0) {
            ByteReader arguments = call.arguments();
            Values.read(arguments);
            end -= arguments.remaining();
        }
        return HexFormat.of().formatHex(call.bytes(), call.argumentsOffset(), end);
    }

    /** Follows what one replica applies. It works out from the log alone when a lease must have expired. */
    public final class LogReader {
        private final Map<Receive, Long> expiries = new HashMap<>();
        private final Set<Receive> requested = new HashSet<>();
        private final Set<String> pauses = new HashSet<>();
        private long groupMillis;

        public void apply(CallView call) {
            if (!expiries.isEmpty() && isNewPause(call)) {
                expiries.replaceAll((_, expiry) -> expiry + LONGEST_PAUSE_MILLIS);
            }
            Receive receive = byKey.isEmpty() ? null : renewedBy(call);
            if (receive != null) {
                expiries.put(receive, groupMillis + LeaseLedger.TERM_MILLIS);
                receive.expired = Exchange.NEVER;
                if (REQUESTS.contains(call.method().toString())) {
                    receive.applied.add(nextInstant.getAsLong());
                    receive.isCopied |= !requested.add(receive);
                }
            }
        }

        private boolean isNewPause(CallView call) {
            return call.type().toString().equals(Operation.RANGE_TYPE)
                    && call.method().toString().equals("pause")
                    && pauses.add(keyOf(call));
        }

        public void advance(long elapsedMillis) {
            groupMillis += elapsedMillis;
            expiries.entrySet().removeIf(each -> {
                boolean isOver = each.getValue() < groupMillis;
                if (isOver) {
                    each.getKey().expired = nextInstant.getAsLong();
                }
                return isOver;
            });
        }

        /** Their renewals may now go to another log. */
        public void split() {
            expiries.clear();
        }
    }
}
