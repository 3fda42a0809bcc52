package io.muster.node.route;

import io.muster.node.env.NodeClock;
import io.muster.node.relay.Connection;
import io.muster.node.relay.Relay;
import io.muster.node.relay.Role;
import io.muster.node.relay.Session;
import io.muster.node.wire.SystemCall;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The node's own calls to the directory and to groups, made through a relay like any client's. */
public final class SystemCalls {
    private static final long DEADLINE_MILLIS = 3000;

    private final Relay relay;
    private final NodeClock clock;
    private final Executor nodeThread;
    private final Set<Call> underWay = new LinkedHashSet<>();

    public SystemCalls(Relay relay, NodeClock clock, Executor nodeThread) {
        this.relay = relay;
        this.clock = clock;
        this.nodeThread = nodeThread;
    }

    public void call(
            String type, String name, String method, List<?> arguments, boolean logged, Consumer<byte[]> result) {
        ByteWriter frame = new ByteWriter().u8(Frames.CALL).varint(0);
        new SystemCall(type, name, method, arguments, logged).write(frame);
        Call call = new Call(result);
        underWay.add(call);
        call.session.receive(frame.array(), 0, frame.size());
    }

    public void turn() {
        relay.turn();
        while (!underWay.isEmpty() && clock.now() >= underWay.iterator().next().deadline) {
            underWay.iterator().next().finish(Status.NOT_SENT.result("no answer in time"));
        }
    }

    private final class Call implements Connection {
        final long deadline = clock.now() + DEADLINE_MILLIS;
        final Session session = relay.openTrusted(this, Role.NODE);
        final Consumer<byte[]> result;

        Call(Consumer<byte[]> result) {
            this.result = result;
        }

        @Override
        public void send(byte[] frames, int length) {
            ByteReader reply = new ByteReader(frames, 0, length);
            reply.skip(Integer.BYTES + 1);
            reply.varint(); // The request id.
            reply.varint(); // The cluster time.
            finish(reply.raw(reply.remaining()));
        }

        @Override
        public void close() {}

        /** In a task of its own, so that the caller is never re-entered. */
        void finish(byte[] outcome) {
            underWay.remove(this);
            session.closed();
            nodeThread.execute(() -> result.accept(outcome));
        }
    }
}
