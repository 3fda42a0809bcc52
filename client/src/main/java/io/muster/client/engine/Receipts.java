package io.muster.client.engine;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells groups that an unnamed client has its results. A group frees a result when a later call brings it a higher floor,
 * and a worker may never make one. A receipt is such a call, withdrawn from the start so that it does nothing else.
 */
final class Receipts {
    /** A smaller result takes little more than the floor that must stay. */
    private static final int LEAST_BYTES = 256;

    /** From this size, a receipt is sent at once, since the worker may vanish. Others wait until the client closes. */
    private static final int URGENT_BYTES = 16 << 10;

    private static final int MOST_KEPT = 16;

    private final Calls calls;
    private final Environment environment;

    /** Oldest first. */
    private final List<Receipt> owed = new ArrayList<>(0);

    private static final class Receipt {
        final EncodedOperation operation;
        final GeneratedId id;
        final long sequence;
        boolean urgent;

        @Nullable
        Call call;

        Receipt(EncodedOperation operation, GeneratedId id, long sequence) {
            this.operation = operation;
            this.id = id;
            this.sequence = sequence;
        }
    }

    Receipts(Calls calls, Environment environment) {
        this.calls = calls;
        this.environment = environment;
    }

    /** Takes note of a call's result. Returns whether the call was a receipt, and so has been dealt with. */
    boolean answered(Call call, int resultBytes) {
        if (call.withdrawing && call.request == null && owed.removeIf(receipt -> receipt.call == call)) {
            calls.remove(call);
            return true;
        }
        if (resultBytes >= LEAST_BYTES && call.id != null && !call.system) {
            Receipt receipt = new Receipt(operationFor(call.payload.current()), call.id, call.sequence);
            // All who waited share one copy of these, which is not worth a call from each in every round.
            MethodEffect effect = call.effect();
            receipt.urgent =
                    resultBytes >= URGENT_BYTES && effect != MethodEffect.WATCH && effect != MethodEffect.NAMED_ARRIVAL;
            add(receipt);
        }
        return false;
    }

    /** Sends those that are due, once the floor has passed their results. */
    void send(long clusterTime, boolean closing) {
        for (int i = 0; i < owed.size(); i++) {
            Receipt receipt = owed.get(i);
            boolean underWay = receipt.call != null && receipt.call.stage != Call.Stage.OVER;
            if ((receipt.urgent || closing) && !underWay && receipt.id.floor() > receipt.sequence) {
                Call call = Call.ofClient(Call.Identity.GENERATED, Request.Kind.CHANGE, receipt.operation);
                call.stamp(receipt.id, clusterTime, environment);
                call.retry = call.withdrawing = true;
                receipt.call = call;
                calls.add(call);
            }
        }
    }

    /** One receipt serves for an object's earlier results too. */
    private void add(Receipt added) {
        for (int i = owed.size() - 1; i >= 0; i--) {
            Receipt older = owed.get(i);
            if (older.call == null
                    && older.id == added.id
                    && older.sequence < added.sequence
                    && older.operation.equals(added.operation)) {
                added.urgent |= owed.remove(i).urgent;
            }
        }
        owed.add(added);
        if (owed.size() > MOST_KEPT) {
            owed.stream().filter(receipt -> receipt.call == null).findFirst().ifPresent(owed::remove);
        }
    }

    private static EncodedOperation operationFor(EncodedOperation operation) {
        return Operations.of(operation.type, operation.object, "receipt");
    }
}
