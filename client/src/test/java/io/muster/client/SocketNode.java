package io.muster.client;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Frames;
import io.muster.protocol.Values;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ServerSocketFactory;

/** A node on a real socket. It answers a call with its last argument, and holds those to objects named "held". */
public final class SocketNode implements AutoCloseable {
    /** Each sends a held call's answer. */
    final BlockingQueue<Step> held = new LinkedBlockingQueue<>();

    private final ServerSocket server;
    private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<Boolean> stoppedAccepting = new CompletableFuture<>();
    private final AtomicLong ids = new AtomicLong();

    interface Step {
        void run() throws IOException;
    }

    public SocketNode() throws IOException {
        this(ServerSocketFactory.getDefault());
    }

    SocketNode(ServerSocketFactory factory) throws IOException {
        server = factory.createServerSocket(0, 1024, InetAddress.getLoopbackAddress());
        inBackground(() -> {
            try {
                while (true) {
                    Socket socket = server.accept();
                    sockets.add(socket);
                    inBackground(() -> serve(socket));
                }
            } finally {
                stoppedAccepting.complete(true);
            }
        });
    }

    public int port() {
        return server.getLocalPort();
    }

    public String address() {
        return "127.0.0.1:" + port();
    }

    public void dropConnections() throws IOException {
        for (Socket socket : List.copyOf(sockets)) {
            socket.close();
        }
    }

    @Override
    public void close() throws IOException {
        server.close();
        stoppedAccepting.join(); // The port stays open for as long as a thread is in accept().
        dropConnections();
    }

    private void serve(Socket socket) throws IOException {
        socket.setTcpNoDelay(true);
        DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        while (true) {
            byte[] bytes = new byte[Integer.reverseBytes(in.readInt())];
            in.readFully(bytes);
            ByteReader frame = new ByteReader(bytes);
            switch (frame.u8()) {
                case Frames.HELLO -> write(socket, NodeFrames.welcome("home", ids.incrementAndGet(), 0, List.of()));
                case Frames.ERAS_WANTED -> {}
                case Frames.ADDRESSES -> write(socket, NodeFrames.strangers(frame, Set.of()));
                case Frames.PING -> write(socket, NodeFrames.pong(0, false));
                case Frames.ROOM_WANTED -> write(socket, NodeFrames.room());
                default -> answer(socket, SeenCall.read(frame));
            }
        }
    }

    private void answer(Socket socket, SeenCall call) throws IOException {
        List<Object> arguments = call.arguments();
        byte[] reply = NodeFrames.reply(
                call, 0, Values.result(arguments.isEmpty() ? null : arguments.get(arguments.size() - 1)));
        if (call.view().name().toString().equals("held")) {
            held.add(() -> write(socket, reply));
        } else {
            write(socket, reply);
        }
    }

    private static void write(Socket socket, byte[] frame) throws IOException {
        socket.getOutputStream().write(frame);
    }

    private static void inBackground(Step work) {
        Thread thread = new Thread(() -> {
            try {
                work.run();
            } catch (IOException ignored) {
                // The test or the client closed the socket.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }
}
