package io.muster.server.redis;

import io.muster.node.relay.Connection;
import io.muster.node.relay.Role;
import io.muster.node.relay.Session;
import io.muster.server.client.RelayHost;
import java.util.concurrent.Future;

/** Sends a {@link Receipt}, through a session of its own that outlives the connection's. */
final class ReceiptSession implements Connection {
    /** Long enough for any failover. */
    private static final long PATIENCE_MILLIS = 30_000;

    private final RelayHost host;
    private final Session session;
    private final Future<?> deadline;

    private ReceiptSession(RelayHost host, Role role) {
        this.host = host;
        session = host.relay().openTrusted(this, role);
        deadline = host.thread().after(PATIENCE_MILLIS, this::close);
    }

    static void send(RelayHost host, Role role, byte[] frame) {
        new ReceiptSession(host, role).session.take(frame);
    }

    @Override
    public void send(byte[] frames, int length) {
        host.thread().execute(this::close);
    }

    @Override
    public void close() {
        deadline.cancel(false);
        session.closed();
    }
}
