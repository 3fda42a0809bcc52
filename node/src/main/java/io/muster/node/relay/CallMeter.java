package io.muster.node.relay;

import io.muster.protocol.CallView;
import io.muster.protocol.Status;

/** Watches the calls of one relay, on its thread. */
public interface CallMeter {
    CallMeter NONE = new CallMeter() {
        @Override
        public long began(CallView call) {
            return 0;
        }

        @Override
        public void ended(long note, Status status) {}
    };

    /** Returns a note that the relay keeps with the call. */
    long began(CallView call);

    void ended(long note, Status status);
}
