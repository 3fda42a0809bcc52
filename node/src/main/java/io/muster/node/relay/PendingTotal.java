package io.muster.node.relay;

import io.muster.node.combine.OpenCall;
import io.muster.node.flow.Loans.Loan;
import io.muster.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A combined call's envelope. It has no client, and its group answers its members one by one. */
final class PendingTotal extends PendingCall {
    private final OpenCall combined;

    long sentAtNanos;

    @Nullable
    Loan loan;

    /** Whether it has spoiled a sum, and so must not be added to others again. */
    boolean goesApart;

    PendingTotal(OpenCall combined) {
        this.combined = combined;
        slot = combined.slot();
    }

    void hold(ByteWriter envelope) {
        // The writer was sized by the total's heap, of which a sparse total's encoding is a small part.
        bytes = envelope.size() < envelope.array().length / 2 ? envelope.toArray() : envelope.array();
        length = envelope.size();
    }

    boolean wasResent() {
        return combined.wasResent();
    }

    @Override
    void noteResent() {
        combined.noteResent();
    }

    @Override
    void release() {
        combined.settle();
        if (loan != null) {
            loan.repay();
        }
    }
}
