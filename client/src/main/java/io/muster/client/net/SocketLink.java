package io.muster.client.net;

import io.muster.client.engine.calls.LentArrayChangedException;
import io.muster.client.engine.calls.Link;
import io.muster.client.engine.calls.SplicedBytes;
import io.muster.protocol.net.HostResolver;
import io.muster.protocol.net.Tls;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.security.cert.CertificateException;
import java.util.Arrays;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A TCP connection, with or without TLS. Its loop connects and reads, and any thread may write. The engine calls in
 * while holding its own lock, so the listener is never called while this object's lock is held.
 */
final class SocketLink implements Link {
    /** The JDK copies a heap buffer through a direct one that it then keeps for the thread, so this stays small. */
    private static final int MAX_DIRECT_WRITE_BYTES = 64 << 10;

    /** Finishing one large reply before the next link begins its own keeps few of them in memory at once. */
    private static final int MAX_READS_IN_A_ROW = 16;

    private final Loop loop;
    private final Listener listener;
    private final Inbox inbox = new Inbox();
    private final Outbox frames = new Outbox();

    private @Nullable SocketChannel socket;
    private @Nullable SelectionKey key;
    private @Nullable TlsSession tls;
    private boolean connected;
    private boolean closed;
    private boolean socketFull;

    private SocketLink(Loop loop, Listener listener) {
        this.loop = loop;
        this.listener = listener;
    }

    static Link open(String address, @Nullable Tls trust, HostResolver names, Loop loop, Listener listener) {
        try {
            Endpoint endpoint = Endpoint.parse(address);
            if (endpoint.isNumeric()) {
                return open(endpoint, endpoint.resolve(), trust, loop, listener);
            }
            return RacingLink.open(
                    endpoint,
                    names,
                    (host, contender) ->
                            open(endpoint, new InetSocketAddress(host, endpoint.port()), trust, loop, contender),
                    loop,
                    listener);
        } catch (IllegalArgumentException e) {
            SocketLink link = new SocketLink(loop, listener);
            loop.execute(() -> link.fail(e));
            return link;
        }
    }

    private static Link open(
            Endpoint endpoint, InetSocketAddress resolved, @Nullable Tls trust, Loop loop, Listener listener) {
        SocketLink link = new SocketLink(loop, listener);
        Executor connecting = trust == null ? loop::execute : loop::executeSlow;
        connecting.execute(() -> link.connect(endpoint, resolved, trust));
        return link;
    }

    @Override
    public boolean send(byte[] frame, boolean alone) {
        return send(SplicedBytes.of(frame), alone);
    }

    @Override
    public boolean send(SplicedBytes frame, boolean alone) {
        return (mayWriteDirectly(alone) && writeDirectly(frame)) || queue(frame);
    }

    private static boolean mayWriteDirectly(boolean alone) {
        return alone && !(Thread.currentThread() instanceof Loop);
    }

    private boolean queue(SplicedBytes frame) {
        if (inbox.add(frame)) {
            if (Thread.currentThread() instanceof Loop current) {
                current.flushSoon(this);
            } else {
                loop.execute(this::flush);
            }
        }
        return inbox.hasRoom();
    }

    @Override
    public synchronized void close() {
        closed = true;
        SocketChannel closing = socket;
        socket = null;
        if (closing != null) {
            OpenSockets.COUNT.decrementAndGet();
            loop.execute(() -> closeQuietly(closing)); // A registered socket is only released by its selector.
        }
    }

    /** On any loop's thread. */
    void flush() {
        boolean drained;
        try {
            drained = write((Loop) Thread.currentThread());
        } catch (IOException | LentArrayChangedException e) {
            fail(e); // Only the end of the stream can take back a frame that has been begun.
            return;
        }
        if (drained) {
            listener.drained();
        }
    }

    void serve(SelectionKey ready) {
        try {
            if (ready.isConnectable()) {
                finishConnecting(ready);
            } else if (ready.isWritable()) {
                listener.progressed();
                flush();
            }
            boolean more = ready.isReadable();
            for (int reads = 0; more && reads < MAX_READS_IN_A_ROW; reads++) {
                more = read((SocketChannel) ready.channel());
            }
        } catch (IOException | CancelledKeyException e) {
            fail(e);
        } catch (RuntimeException | Error e) {
            fail(e); // Part of the stream may have been lost, so the connection cannot go on.
            throw e;
        }
    }

    private void connect(Endpoint endpoint, InetSocketAddress resolved, @Nullable Tls trust) {
        try {
            if (resolved.isUnresolved()) {
                throw new UnknownHostException("unknown host");
            }
            SelectionKey registered = register(endpoint, trust);
            if (registered != null && ((SocketChannel) registered.channel()).connect(resolved)) {
                finishConnecting(registered);
            }
        } catch (IOException | RuntimeException e) {
            fail(e);
        }
    }

    private synchronized @Nullable SelectionKey register(Endpoint endpoint, @Nullable Tls trust) throws IOException {
        if (closed) {
            return null;
        }
        tls = trust == null ? null : new TlsSession(trust, endpoint);
        socket = SocketChannel.open();
        OpenSockets.COUNT.incrementAndGet();
        socket.configureBlocking(false);
        socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
        key = socket.register(loop.selector, SelectionKey.OP_CONNECT, this);
        return key;
    }

    private void finishConnecting(SelectionKey ready) throws IOException {
        if (((SocketChannel) ready.channel()).finishConnect()) {
            synchronized (this) {
                connected = true;
                ready.interestOps(SelectionKey.OP_READ);
            }
            flush();
        }
    }

    /** Says whether it filled the buffer. */
    private boolean read(SocketChannel from) throws IOException {
        ByteBuffer buffer = tls == null ? loop.readBuffer.clear() : tls.prepare(loop.readBuffer);
        if (from.read(buffer) < 0) {
            throw new EOFException("the node closed the connection");
        }
        boolean filled = !buffer.hasRemaining();
        int count = buffer.flip().remaining();
        if (tls == null) {
            buffer.get(loop.plainBytes, 0, count);
        } else {
            synchronized (this) {
                count = tls.decrypt(buffer, loop);
            }
            loop.flushSoon(this); // The handshake may have an answer, or be over so that frames can go.
        }
        if (count > 0) {
            listener.received(loop.plainBytes, 0, count);
        } else {
            listener.progressed(); // A node that is shaking hands is alive.
        }
        return filled;
    }

    /** Saves waking the loop, and says whether it took the frame. A failure is left for the loop to meet again. */
    private synchronized boolean writeDirectly(SplicedBytes frame) {
        if (socket == null
                || !connected
                || tls != null
                || !inbox.isWritten()
                || frame.length() > MAX_DIRECT_WRITE_BYTES) {
            return false;
        }
        try {
            byte[] bytes = frame.toArray();
            int written = socket.write(ByteBuffer.wrap(bytes));
            if (written < bytes.length) {
                inbox.add(SplicedBytes.of(Arrays.copyOfRange(bytes, written, bytes.length)));
                loop.execute(this::flush);
            }
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Writes until the socket is full, and says whether the listener is now due {@link Listener#drained()}. */
    private synchronized boolean write(Loop current) throws IOException {
        inbox.moveTo(frames);
        if (socket == null || key == null || !connected) {
            return false;
        }
        boolean full = tls == null ? frames.writeTo(socket, current.writeBuffer) : tls.write(frames, socket, current);
        if (full != socketFull) {
            socketFull = full;
            key.interestOps(full ? SelectionKey.OP_READ | SelectionKey.OP_WRITE : SelectionKey.OP_READ);
            loop.selector.wakeup();
        }
        return inbox.leftToWrite(frames.bytes() + (tls == null ? 0 : tls.unsentBytes()));
    }

    private void fail(Throwable cause) {
        close();
        if (cause instanceof TlsSession.NotTlsException || cause.getCause() instanceof CertificateException) {
            listener.rejected(Tls.explain(cause));
        } else {
            listener.closed(cause.getMessage() == null ? cause.toString() : cause.getMessage());
        }
    }

    private static void closeQuietly(SocketChannel socket) {
        try {
            socket.close();
        } catch (IOException ignored) {
            // The descriptor is released all the same, and nothing more was expected of it.
        }
    }
}
