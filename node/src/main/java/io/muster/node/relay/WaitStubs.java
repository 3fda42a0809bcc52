package io.muster.node.relay;

import io.muster.protocol.CallView;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the stub that an earlier copy of a wait has left, so that a wait which keeps coming round has only one. */
final class WaitStubs {
    private final Map<Wait, ClientCall> stubs = new HashMap<>();

    private record Wait(Session session, int leaseHolder, long sequence) {
        static Wait of(ClientCall stub) {
            CallView view = new CallView().wrap(stub.bytes, stub.offset, stub.length);
            return new Wait(stub.session(), stub.leaseHolder, view.sequence());
        }
    }

    /** Returns the stub that it replaces. */
    @Nullable
    ClientCall put(ClientCall stub) {
        return stubs.put(Wait.of(stub), stub);
    }

    void remove(ClientCall stub) {
        stubs.remove(Wait.of(stub), stub);
    }
}
