package io.muster.node.relay;

import io.muster.node.combine.OpenCall;
import io.muster.protocol.ByteWriter;

/** A combined call's envelope. It has no client, and its group answers its members one by one. */
final class Total extends PendingCall {
    private final OpenCall combined;

    long sentAtNanos;

    /** Whether it has spoiled a sum, and so must not be added to others again. */
    boolean goesApart;

    Total(OpenCall combined) {
        this.combined = combined;
        slot = combined.slot();
    }

    void hold(ByteWriter envelope) {
        bytes = envelope.array();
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
    }
}
