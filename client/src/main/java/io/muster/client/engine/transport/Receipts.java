package io.muster.client.engine.transport;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.Calls;
import io.muster.client.engine.calls.EncodedOperation;
import io.muster.client.engine.calls.Environment;
import io.muster.client.engine.calls.GeneratedId;
import io.muster.client.engine.calls.Identity;
import io.muster.client.engine.calls.Operations;
import io.muster.protocol.BuiltInMethods;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Tells groups that an unnamed client has its results. A group frees a result when a later call brings it a higher floor,
 * and a worker may never make one. A receipt is such a call. It also names the results that the floor has yet to pass, since
 * a wait holds that down.
 */
final class Receipts {
    /** A smaller result takes little more than the floor that must stay. */
    private static final int LEAST_BYTES = 256;

    /** From this size, a receipt is sent at once, since the worker may vanish. Others wait until the client closes. */
    private static final int URGENT_BYTES = 16 << 10;

    private static final int MOST_KEPT = 16;

    /** A floor that holds up no more results than this is about to move on. */
    private static final int FEW_HELD_UP = 128;

    private final Calls calls;
    private final Environment environment;

    /** Oldest first. */
    private final List<Receipt> owed = new ArrayList<>(0);

    private static final class Receipt {
        final String type;
        final String object;
        final GeneratedId id;

        /** Of the results that the floor may have yet to pass. */
        final List<Long> numbers = new ArrayList<>(1);

        long highestNumber;
        long heldBytes;
        boolean isUrgent;

        Receipt(EncodedOperation operation, GeneratedId id) {
            type = operation.type;
            object = operation.object;
            this.id = id;
        }
    }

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
        Receipt receipt = removeOrMake(operation, id);
        owed.add(receipt);
        // A shared result is not worth a call from each worker in every round.
        receipt.isUrgent |= resultBytes >= URGENT_BYTES && !operation.effect.sharesResult();
        receipt.numbers.add(own.sequence);
        receipt.highestNumber = Math.max(receipt.highestNumber, own.sequence);
        receipt.heldBytes += resultBytes;
    }

    private Receipt removeOrMake(EncodedOperation operation, GeneratedId id) {
        for (int i = owed.size() - 1; i >= 0; i--) {
            if (owed.get(i).id == id && owed.get(i).object.equals(operation.object)) {
                return owed.remove(i);
            }
        }
        return new Receipt(operation, id);
    }

    /** Sends those that are due. */
    void send(long clusterTime, boolean closing) {
        int surplus = owed.size() - MOST_KEPT;
        for (int i = owed.size() - 1; i >= 0; i--) {
            Receipt receipt = owed.get(i);
            if (receipt.id.floor() > receipt.highestNumber) {
                receipt.numbers.clear();
                receipt.heldBytes = 0;
            }
            boolean isLastChance = i < surplus && receipt.heldBytes > 0 && receipt.id.resultsHeldUp() > FEW_HELD_UP;
            if (receipt.isUrgent || closing || receipt.heldBytes >= URGENT_BYTES || isLastChance) {
                send(owed.remove(i), clusterTime);
            } else if (i < surplus) {
                owed.remove(i);
            }
        }
    }

    private void send(Receipt receipt, long clusterTime) {
        Call call = Call.generated(
                Operations.of(receipt.type, receipt.object, BuiltInMethods.RECEIPT, receipt.numbers.toArray()),
                Call.Listener.NOBODY);
        ((Identity.Generated) call.identity).stamp(receipt.id, clusterTime, environment);
        call.outlastsClose = true;
        calls.add(call);
    }
}
