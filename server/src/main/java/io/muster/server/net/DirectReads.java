package io.muster.server.net;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.IdentityHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lets one thread's connections read their sockets past their channels, as a {@link SocketWriter} writes to them. When thousands
 * take turns, a read through a channel waits for a dozen objects that have left the cache, one after another. Here the ready
 * sockets are listed first, so that the few objects that they need can be fetched together. Netty keeps every other event.
 */
public final class DirectReads {
    private static final int TOGETHER = 32;
    private static final int TOUCH_DEPTH = 3;
    private static final EpollIoEvent READABLE = () -> EpollIoOps.EPOLLIN;

    private static final FastThreadLocal<DirectReads> OF_THREAD = new FastThreadLocal<>() {
        @Override
        protected DirectReads initialValue() {
            return new DirectReads();
        }
    };

    private final IdentityHashMap<Object, Watched> byHandle = new IdentityHashMap<>();

    /** New for each batch, since a pointer that is stored in an old array waits for every load before it. */
    private Watched[] ready = {};

    private int readyCount;

    /** A connection that can read by itself. */
    public interface Reader {
        /** Loads what lies so many pointers away, of all that a read will use. The result means nothing. */
        long touch(int depth);

        /** Returns false if the channel must see to it after all. */
        boolean readSocket();
    }

    private final class Watched implements EpollIoHandle {
        private final EpollIoHandle channel;
        private @Nullable IoRegistration registration;
        private @Nullable Reader reader;

        Watched(EpollIoHandle channel) {
            this.channel = channel;
        }

        @Override
        public void handle(IoRegistration own, IoEvent event) {
            if (reader != null && ((EpollIoEvent) event).ops().value() == EpollIoOps.EPOLLIN.value()) {
                onReady(this);
            } else {
                channel.handle(own, event);
            }
        }

        void read() {
            if (!Objects.requireNonNull(reader).readSocket()
                    && Objects.requireNonNull(registration).isValid()) {
                channel.handle(registration, READABLE);
            }
        }

        @Override
        public FileDescriptor fd() {
            return channel.fd();
        }

        @Override
        public void registered() {
            byHandle.put(channel, this);
            channel.registered();
        }

        @Override
        public void unregistered() {
            byHandle.remove(channel, this);
            channel.unregistered();
        }

        @Override
        public void close() throws Exception {
            channel.close();
        }
    }

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    private DirectReads() {}

    static DirectReads ofThread() {
        return OF_THREAD.get();
    }

    /** Call it on the channel's thread. It does nothing where there is no epoll. */
    public static void enable(Channel channel, Reader reader) {
        Watched socket = ofThread().byHandle.get(channel.unsafe());
        if (socket != null) {
            socket.reader = reader;
        }
    }

    IoRegistration register(EpollIoHandle channel, IoHandler epoll) throws Exception {
        Watched socket = new Watched(channel);
        socket.registration = epoll.register(socket);
        return socket.registration;
    }

    private void onReady(Watched socket) {
        if (readyCount == 0) {
            ready = new Watched[TOGETHER];
        }
        ready[readyCount++] = socket;
        if (readyCount == TOGETHER) {
            readAll();
        }
    }

    void readAll() {
        int count = readyCount;
        readyCount = 0;
        long sum = 0;
        for (int depth = 0; depth < TOUCH_DEPTH && count > 1; depth++) {
            for (int i = 0; i < count; i++) {
                sum += Objects.requireNonNull(ready[i].reader).touch(depth);
            }
        }
        sink = sum;
        for (int i = 0; i < count; i++) {
            ready[i].read();
        }
    }
}
