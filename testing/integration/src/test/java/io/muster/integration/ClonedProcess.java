package io.muster.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.muster.client.engine.calls.Environment;
import io.muster.client.engine.calls.Link;
import io.muster.client.net.SocketEnvironment;
import io.muster.protocol.TurnCalls;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;

/** Real sockets for a client that shares a first run's turn, as a clone does, because its {@code begin} is for another name. */
final class ClonedProcess implements Environment {
    private final Environment real = new SocketEnvironment(List.of(), null);
    private final List<Link.Listener> connections = new CopyOnWriteArrayList<>();
    private final String clientName;

    ClonedProcess(String clientName) {
        this.clientName = clientName;
    }

    /** The connections in its snapshot are the original's. */
    void wake() {
        connections.forEach(connection -> connection.closed("Connection reset"));
    }

    @Override
    public Link open(String address, Link.Listener listener) {
        connections.add(listener);
        Link socket = real.open(address, listener);
        return new Link() {
            @Override
            public boolean send(byte[] frame, boolean alone) {
                String text = new String(frame, ISO_8859_1);
                if (text.contains(TurnCalls.BEGIN)) {
                    frame[text.indexOf(clientName)]++;
                }
                return socket.send(frame, alone);
            }

            @Override
            public void close() {
                socket.close();
            }
        };
    }

    @Override
    public long nanoTime() {
        return real.nanoTime();
    }

    @Override
    public int nonce() {
        return real.nonce();
    }

    @Override
    public RandomGenerator random() {
        return real.random();
    }

    @Override
    public void wakeAt(long nanos, Runnable tick) {
        real.wakeAt(nanos, tick);
    }

    @Override
    public boolean mayBlock() {
        return real.mayBlock();
    }
}
