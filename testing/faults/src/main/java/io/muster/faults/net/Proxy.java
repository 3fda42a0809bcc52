package io.muster.faults.net;

import io.muster.node.env.Lane;
import io.muster.protocol.Frames;
import io.muster.protocol.LittleEndian;
import io.muster.server.net.Address;
import io.muster.server.peer.PeerHello;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Listens at a node's advertised address and passes bytes to and from its real one, unless the switchboard has cut
 * their way. A connection's first frame says which node it is from. Closing the proxy drops the bytes that it holds.
 */
public final class Proxy implements Closeable {
    private static final int BACKLOG = 4096;
    private static final int BUFFER_BYTES = 32 << 10;

    private final String front;
    private final Address node;
    private final Switchboard switchboard;
    private final ServerSocket listener = new ServerSocket();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    public Proxy(Address front, Address node, Switchboard switchboard) throws IOException {
        this.front = front.toString();
        this.node = node;
        this.switchboard = switchboard;
        listener.setReuseAddress(true);
        listener.bind(front.resolve(), BACKLOG);
        threads.submit(() -> {
            while (true) {
                Socket caller = listener.accept();
                threads.submit(() -> serve(caller));
            }
        });
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
        threads.close();
    }

    /** Any failure just ends the connection. Returns true so as to be a task that may throw. */
    private boolean serve(Socket caller) throws IOException, InterruptedException {
        try (caller;
                Socket callee = new Socket()) {
            byte[] greeting = readFrame(caller);
            PeerHello peer = peerOf(Arrays.copyOfRange(greeting, Integer.BYTES, greeting.length));
            String from = peer == null ? Switchboard.CLIENTS : peer.address().toString();
            boolean bulk = peer != null && peer.lane() == Lane.BULK;
            switchboard.awaitOpen(from, front, false);
            callee.connect(node.resolve());
            callee.getOutputStream().write(greeting);
            threads.submit(() -> pass(callee, front, caller, from, bulk));
            return pass(caller, from, callee, front, bulk);
        }
    }

    private boolean pass(Socket source, String from, Socket sink, String to, boolean bulk)
            throws IOException, InterruptedException {
        try (sink) {
            sink.setTcpNoDelay(true);
            byte[] buffer = new byte[BUFFER_BYTES];
            while (true) {
                int length = source.getInputStream().read(buffer);
                switchboard.awaitOpen(from, to, bulk);
                if (length < 0) {
                    return true;
                }
                switchboard.carry(from, to, length);
                sink.getOutputStream().write(buffer, 0, length);
            }
        }
    }

    private static byte[] readFrame(Socket socket) throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        byte[] prefix = new byte[Integer.BYTES];
        in.readFully(prefix);
        int length = Math.clamp(LittleEndian.getInt(prefix, 0), 1, Frames.MAX_HELLO_BYTES);
        byte[] frame = Arrays.copyOf(prefix, Integer.BYTES + length);
        in.readFully(frame, Integer.BYTES, length);
        return frame;
    }

    private static @Nullable PeerHello peerOf(byte[] greeting) {
        return greeting[0] == Frames.PEER_HELLO ? PeerHello.decode(greeting, greeting.length) : null;
    }
}
