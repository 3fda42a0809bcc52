package io.muster.simulation.cluster;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Reads off one connection which waits had reached their old limits before their groups heard that they were resumed. */
final class LateResumptions {
    private final Map<Long, String> objectsByRequestId = new HashMap<>();
    private final Consumer<String> onObject;

    LateResumptions(Consumer<String> onObject) {
        this.onObject = onObject;
    }

    void sent(byte[] frame) {
        ByteReader in = new ByteReader(frame, Integer.BYTES, frame.length - Integer.BYTES);
        if (in.u8() == Frames.CALL) {
            long requestId = in.varint();
            CallView call = new CallView().wrap(frame, in.position(), in.remaining());
            if (call.extendsLimit()) {
                objectsByRequestId.put(requestId, call.name().toString());
            }
        }
    }

    void answered(byte[] frames) {
        for (ByteReader all = new ByteReader(frames); all.hasMore() && !objectsByRequestId.isEmpty(); ) {
            ByteReader in = new ByteReader(all.raw(all.i32()));
            long requestId = in.u8() == Frames.REPLY ? in.varint() : -1;
            String object = objectsByRequestId.get(requestId);
            if (object != null) {
                in.varint(); // The cluster time.
                Status status = Status.of(in.u8());
                if (status != Status.PARKED) {
                    objectsByRequestId.remove(requestId);
                }
                if (status == Status.WITHDRAWN) {
                    onObject.accept(object);
                }
            }
        }
    }
}
