package io.muster.simulation.cluster;

import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.client.engine.calls.Link;
import io.muster.node.bulk.BulkLimits;
import io.muster.node.relay.Connection;
import io.muster.node.relay.Session;
import io.muster.simulation.check.Confirms;
import io.muster.simulation.kernel.SimulatedProcess;
import io.muster.simulation.kernel.World;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection to a node. Like TCP it never loses or reorders bytes in the middle of a stream: it stalls, or
 * it breaks. What a client wrote before it gave up on a stalled connection may still arrive, much later.
 */
public final class ClientSocket implements Link {
    private static final int PACKET_BYTES = 1000;

    /** A fast link carries packets in bursts, which take far fewer events. */
    private static final int BURST_BYTES = 16 * PACKET_BYTES;

    private final Cluster cluster;
    private final Confirms.Tap confirms;
    private final World world;
    private final SimulatedProcess client;
    private final Machine machine;
    private final Listener listener;
    private final Consumer<byte[]> afterSending;
    private final Consumer<byte[]> onArrival;
    private final Stream toNode = new Stream();
    private final Stream toClient = new Stream();
    private @Nullable NodeEnd nodeEnd;
    private boolean closedAtClient;
    private List<String> addressesWhenClosed = List.of();
    private long nanosPerCallByte;
    private int packetBytes = BURST_BYTES;
    private long sentBytes;

    ClientSocket(
            Cluster cluster,
            SimulatedProcess client,
            Machine machine,
            Listener listener,
            Consumer<byte[]> afterSending,
            Consumer<byte[]> onArrival) {
        this.onArrival = onArrival;
        this.afterSending = afterSending;
        this.cluster = cluster;
        confirms = cluster.history().confirms.newTap(client.toString());
        this.world = cluster.world();
        this.client = client;
        this.machine = machine;
        this.listener = listener;
        nanosPerCallByte = cluster.network().nanosToCarry(1);
        toNode.send(this::accept);
    }

    public Machine machine() {
        return machine;
    }

    public long sentBytes() {
        return sentBytes;
    }

    boolean isClosed() {
        return closedAtClient;
    }

    /** The members' addresses at that time, or none while it is open. */
    List<String> addressesWhenClosed() {
        return addressesWhenClosed;
    }

    private void noteClosedAtClient() {
        if (!closedAtClient) {
            closedAtClient = true;
            addressesWhenClosed = cluster.memberAddresses();
        }
    }

    /** Holds up what the client sends. */
    public void stallCalls(long duration) {
        cluster.disturbances().reach(client, duration);
        toNode.stall(duration);
    }

    /** Slows down what the client sends from now on. */
    public void limitCalls(long bytesPerSecond) {
        nanosPerCallByte = SECOND / bytesPerSecond;
        packetBytes = PACKET_BYTES;
    }

    /** Holds up what the node sends. */
    public void stallReplies(long duration) {
        cluster.disturbances().reach(client, duration);
        toClient.stall(duration);
    }

    /** Resets the connection. What was on its way is lost. */
    public void sever() {
        cluster.disturbances().reach(client, 0);
        cluster.disturbances().noteReset(client);
        toNode.inFlight.clear();
        toClient.inFlight.clear();
        if (nodeEnd != null) {
            toNode.send(nodeEnd::closedByClient);
        }
        closeFromNode();
    }

    @Override
    public boolean send(byte[] frame, boolean alone) {
        if (!closedAtClient) {
            sentBytes += frame.length;
            world.witness(frame);
            cluster.network().noteClientFrame(frame.length);
            cluster.history().sentFrame(client.toString(), frame);
            confirms.fromClient(frame);
            for (int sent = packetBytes; nanosPerCallByte > 0 && sent < frame.length; sent += packetBytes) {
                int arrived = sent;
                toNode.send(() -> receivePacket(frame, arrived));
            }
            toNode.send(() -> {
                if (nodeEnd != null) {
                    nodeEnd.receive(frame, frame.length);
                }
            });
            afterSending.accept(frame);
        }
        return true;
    }

    @Override
    public void close() {
        noteClosedAtClient();
        toNode.send(this::closeAtNode);
    }

    void closeFromNode() {
        nodeEnd = null;
        tellClient(() -> {
            noteClosedAtClient();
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

    private void receivePacket(byte[] frame, int arrived) {
        toNode.stall(packetBytes * nanosPerCallByte);
        if (nodeEnd != null) {
            nodeEnd.receive(frame, arrived);
        }
    }

    private void closeAtNode() {
        if (nodeEnd != null) {
            nodeEnd.closedByClient();
        }
    }

    private void deliver(byte[] frames, int from, int to) {
        if (to == frames.length) {
            onArrival.accept(frames);
        }
        listener.received(frames, from, to - from);
    }

    private void tellClient(Runnable news) {
        toClient.send(() -> client.run(() -> {
            if (!closedAtClient) {
                news.run();
            }
        }));
    }

    /** So much of a frame has reached the node's socket, after its length. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Unread(byte[] frame, int arrived) {}

    private final class NodeEnd implements Connection {
        private final RunningNode node;
        private final RunningNode.RelayThread relay;
        private @Nullable Session session;
        private final Queue<Unread> unread = new ArrayDeque<>();
        private int unfinishedFrameBytes;
        private boolean paused;

        NodeEnd(RunningNode node) {
            this.node = node;
            this.relay = node.accept(ClientSocket.this);
            relay.execute(() -> session = relay.open(this));
        }

        void receive(byte[] frame, int arrived) {
            relay.execute(() -> {
                unread.add(new Unread(frame, arrived - Integer.BYTES));
                readOn();
            });
        }

        private void readOn() {
            while (session != null && !unread.isEmpty() && tryRead(session, unread.element())) {
                unread.remove();
            }
        }

        /** Small frames pass a pause, as those do that a real node has read ahead. */
        private boolean tryRead(Session reader, Unread next) {
            int length = next.frame.length - Integer.BYTES;
            int before = unfinishedFrameBytes;
            if (reader.isBulk(length)) {
                byte[] array = paused ? null : reader.arrayForBulk(length);
                if (array == null) {
                    return false;
                }
                System.arraycopy(next.frame, Integer.BYTES + before, array, before, next.arrived - before);
            }
            unfinishedFrameBytes = next.arrived < length ? next.arrived : 0;
            if (next.arrived == length && reader.isBulk(length)) {
                reader.onBulkFilled();
            } else if (next.arrived == length) {
                byte[] readBuffer = next.frame.clone();
                reader.receive(readBuffer, Integer.BYTES, length);
                Arrays.fill(readBuffer, (byte) 0x55); // A real relay reads the next frames into it.
            }
            return true;
        }

        @Override
        public BulkLimits limits() {
            return BulkLimits.of(cluster.setup().nodeOn(machine));
        }

        @Override
        public void pause() {
            paused = true;
        }

        @Override
        public void resume() {
            paused = false;
            if (!unread.isEmpty()) {
                relay.execute(this::readOn);
            }
        }

        void closedByClient() {
            end(Session::closedByClient);
        }

        private void end(Consumer<Session> notice) {
            nodeEnd = null;
            node.forget(ClientSocket.this);
            relay.execute(() -> {
                if (session != null) {
                    notice.accept(session);
                    session = null;
                }
            });
        }

        @Override
        public void send(byte[] frames, int length) {
            if (nodeEnd != null) {
                byte[] bytes = Arrays.copyOf(frames, length);
                world.witness(bytes);
                confirms.fromNode(bytes);
                int cut = cluster.dice().nextInt(4 * length + 1);
                tellClient(() -> deliver(bytes, 0, Math.min(cut + 1, length)));
                if (cut + 1 < length) {
                    tellClient(() -> deliver(bytes, cut + 1, length));
                }
            }
        }

        @Override
        public int unfinishedFrameBytes() {
            return unfinishedFrameBytes;
        }

        @Override
        public void close() {
            end(Session::closed);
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
