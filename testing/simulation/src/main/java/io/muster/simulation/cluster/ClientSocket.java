package io.muster.simulation.cluster;

import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.client.engine.Link;
import io.muster.node.relay.Connection;
import io.muster.node.relay.Session;
import io.muster.simulation.kernel.SimulatedProcess;
import io.muster.simulation.kernel.World;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection to a node. Like TCP it never loses or reorders bytes in the middle of a stream: it stalls, or
 * it breaks. What a client wrote before it gave up on a stalled connection may still arrive, much later.
 */
public final class ClientSocket implements Link {
    private static final int PACKET_BYTES = 1000;

    private final Cluster cluster;
    private final World world;
    private final SimulatedProcess client;
    private final Machine machine;
    private final Listener listener;
    private final Runnable afterSending;
    private final Stream toNode = new Stream();
    private final Stream toClient = new Stream();
    private @Nullable NodeEnd nodeEnd;
    private boolean closedAtClient;
    private long nanosPerCallByte;

    ClientSocket(Cluster cluster, SimulatedProcess client, Machine machine, Listener listener, Runnable afterSending) {
        this.afterSending = afterSending;
        this.cluster = cluster;
        this.world = cluster.world();
        this.client = client;
        this.machine = machine;
        this.listener = listener;
        toNode.send(this::accept);
    }

    public Machine machine() {
        return machine;
    }

    boolean isClosed() {
        return closedAtClient;
    }

    /** Holds up what the client sends. */
    public void stallCalls(long duration) {
        toNode.stall(duration);
    }

    /** Slows down what the client sends from now on. */
    public void limitCalls(long bytesPerSecond) {
        nanosPerCallByte = SECOND / bytesPerSecond;
    }

    /** Holds up what the node sends. */
    public void stallReplies(long duration) {
        toClient.stall(duration);
    }

    /** Resets the connection. What was on its way is lost. */
    public void sever() {
        toNode.inFlight.clear();
        toClient.inFlight.clear();
        toNode.send(this::closeAtNode);
        closeFromNode();
    }

    @Override
    public boolean send(byte[] frame, boolean alone) {
        if (!closedAtClient) {
            world.witness(frame);
            cluster.network().noteClientFrame(frame.length);
            cluster.history().sentFrame(client.toString(), frame);
            for (int sent = PACKET_BYTES; nanosPerCallByte > 0 && sent < frame.length; sent += PACKET_BYTES) {
                toNode.send(this::receivePacket);
            }
            toNode.send(() -> {
                if (nodeEnd != null) {
                    nodeEnd.unfinishedFrameBytes = 0;
                    nodeEnd.receive(frame);
                }
            });
            afterSending.run();
        }
        return true;
    }

    @Override
    public void close() {
        closedAtClient = true;
        toNode.send(this::closeAtNode);
    }

    void closeFromNode() {
        nodeEnd = null;
        tellClient(() -> {
            closedAtClient = true;
            listener.closed("connection closed by " + machine.address());
        });
    }

    private void accept() {
        RunningNode node = machine.running();
        if (node != null) {
            nodeEnd = new NodeEnd(node);
        } else if (machine.hasPower()) {
            closeFromNode();
        } else {
            world.after(5 * SECOND, this::closeFromNode);
        }
    }

    private void receivePacket() {
        toNode.stall(PACKET_BYTES * nanosPerCallByte);
        if (nodeEnd != null) {
            nodeEnd.unfinishedFrameBytes += PACKET_BYTES;
        }
    }

    private void closeAtNode() {
        if (nodeEnd != null) {
            nodeEnd.closed();
        }
    }

    private void tellClient(Runnable news) {
        toClient.send(() -> client.run(() -> {
            if (!closedAtClient) {
                news.run();
            }
        }));
    }

    private final class NodeEnd implements Connection {
        private final RunningNode node;
        private final RunningNode.RelayThread relay;
        private @Nullable Session session;
        private int unfinishedFrameBytes;

        NodeEnd(RunningNode node) {
            this.node = node;
            this.relay = node.accept(ClientSocket.this);
            relay.execute(() -> session = relay.open(this));
        }

        void receive(byte[] frame) {
            relay.execute(() -> {
                if (session != null) {
                    byte[] readBuffer = frame.clone();
                    session.receive(readBuffer, Integer.BYTES, frame.length - Integer.BYTES);
                    Arrays.fill(readBuffer, (byte) 0x55); // A real relay reads the next frames into it.
                }
            });
        }

        void closed() {
            nodeEnd = null;
            node.forget(ClientSocket.this);
            relay.execute(() -> {
                if (session != null) {
                    session.closed();
                    session = null;
                }
            });
        }

        @Override
        public void send(byte[] frames, int length) {
            if (nodeEnd != null) {
                byte[] bytes = Arrays.copyOf(frames, length);
                world.witness(bytes);
                int cut = cluster.dice().nextInt(4 * length + 1);
                tellClient(() -> listener.received(bytes, 0, Math.min(cut + 1, length)));
                if (cut + 1 < length) {
                    tellClient(() -> listener.received(bytes, cut + 1, length - cut - 1));
                }
            }
        }

        @Override
        public int unfinishedFrameBytes() {
            return unfinishedFrameBytes;
        }

        @Override
        public void close() {
            closed();
            closeFromNode();
        }
    }

    /** One direction of the connection. */
    private final class Stream {
        private final Queue<Runnable> inFlight = new ArrayDeque<>();
        private long stalledUntil;

        void send(Runnable delivery) {
            inFlight.add(delivery);
            world.after(cluster.network().delay(), this::deliverNext);
        }

        void stall(long duration) {
            stalledUntil = Math.max(stalledUntil, world.now() + duration);
        }

        private void deliverNext() {
            long open = Math.max(stalledUntil, machine.hiddenFromClientsUntil());
            if (open > world.now()) {
                world.at(open, this::deliverNext);
            } else if (!inFlight.isEmpty()) {
                inFlight.remove().run();
            }
        }
    }
}
