package io.muster.client.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Tells groups that an unnamed client has its results. A group frees a result when a later call brings it a higher floor,
 * and a worker may never make one. A receipt is such a call, which does nothing else.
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

    private record Receipt(String type, String object, GeneratedId id, long sequence, boolean isUrgent) {}

    Receipts(Calls calls, Environment environment) {
        this.calls = calls;
        this.environment = environment;
    }

    static boolean isOwedFor(Call call, int resultBytes) {
        return resultBytes >= LEAST_BYTES && call.identity instanceof Identity.Generated && !call.isOutsideNamespace();
    }

    /** One receipt serves for an object's earlier results too. */
    void owe(Call call, int resultBytes) {
        Identity.Generated own = (Identity.Generated) call.identity;
        EncodedOperation operation = call.body.current();
        GeneratedId id = Objects.requireNonNull(own.id);
        // A shared result is not worth a call from each worker in every round.
        boolean isUrgent = resultBytes >= URGENT_BYTES && !operation.effect.sharesResult();
        for (int i = owed.size() - 1; i >= 0; i--) {
            Receipt older = owed.get(i);
            if (older.id == id && older.sequence < own.sequence && older.object.equals(operation.object)) {
                isUrgent |= owed.remove(i).isUrgent;
            }
        }
        owed.add(new Receipt(operation.type, operation.object, id, own.sequence, isUrgent));
        if (owed.size() > MOST_KEPT) {
            owed.remove(0);
        }
    }

    /** Sends those that are due, once the floor has passed their results. */
    void send(long clusterTime, boolean closing) {
        for (int i = owed.size() - 1; i >= 0; i--) {
            Receipt receipt = owed.get(i);
            if ((receipt.isUrgent || closing) && receipt.id.floor() > receipt.sequence) {
                owed.remove(i);
                Call call =
                        Call.generated(Operations.of(receipt.type, receipt.object, "$receipt"), Call.Listener.NOBODY);
                ((Identity.Generated) call.identity).stamp(receipt.id, clusterTime, environment);
                call.outlastsClose = true;
                calls.add(call);
            }
        }
    }
}
