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
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lets one thread's connections read their sockets past their channels, as a {@link SocketWriter} writes to them. When thousands
 * take turns, a read through a channel waits for a dozen objects that have left the cache, one after another. Here the ready
 * sockets are listed first, so that the few objects that they need can be fetched together. Netty keeps every other event.
 *
 * <p>Sockets that bring bulk stand in line, and only a little is read from them in each batch. So small calls pass, and a
 * frame waits in the kernel until the thread can see to it while it is in the cache.
 */
public final class DirectReads {
    /** A batch ends once so much bulk has been read. */
    private static final int BULK_READ_BYTES = 256 << 10;

    /** Or a thread that is busy with small calls would make senders seem slow, which costs them their places. */
    private static final long LONGEST_WAIT_NANOS = 100_000_000;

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
    private final ArrayDeque<Watched> bulkLine = new ArrayDeque<>();

    /** A connection that can read by itself. */
    public interface Reader {
        /** Loads what lies so many pointers away, of all that a read will use. The result means nothing. */
        long touch(int depth);

        /** Returns false if the channel must see to it after all. */
        boolean readSocket();

        /** Whether a bulk frame has begun, or has been invited. */
        boolean expectsBulk();

        /** Reads on towards its end. Returns how much, or -1 if the channel must see to it after all. */
        int readBulk();
    }

    private final class Watched implements EpollIoHandle {
        private final EpollIoHandle channel;
        private @Nullable IoRegistration registration;
        private @Nullable Reader reader;
        private boolean isInLine;
        private long inLineSince;

        Watched(EpollIoHandle channel) {
            this.channel = channel;
        }

        @Override
        public void handle(IoRegistration own, IoEvent event) {
            if (reader != null && ((EpollIoEvent) event).ops().value() == EpollIoOps.EPOLLIN.value()) {
                if (!isInLine) {
                    onReady(this);
                }
            } else {
                channel.handle(own, event);
            }
        }

        void leaveToChannel() {
            if (Objects.requireNonNull(registration).isValid()) {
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
            readReady();
        }
    }

    void endBatch() {
        readReady();
        readSomeBulk();
    }

    private void readReady() {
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
            Watched socket = ready[i];
            Reader reader = Objects.requireNonNull(socket.reader);
            if (reader.expectsBulk()) {
                socket.isInLine = true;
                socket.inLineSince = System.nanoTime();
                bulkLine.add(socket);
            } else if (!reader.readSocket()) {
                socket.leaveToChannel();
            }
        }
    }

    /** Those that are left are still readable, so the thread does not sleep. */
    private void readSomeBulk() {
        for (long bytes = 0; !bulkLine.isEmpty(); ) {
            if (bytes >= BULK_READ_BYTES && System.nanoTime() - bulkLine.element().inLineSince < LONGEST_WAIT_NANOS) {
                return;
            }
            Watched socket = bulkLine.remove();
            socket.isInLine = false;
            int count = Objects.requireNonNull(socket.reader).readBulk();
            bytes += Math.max(0, count);
            if (count < 0) {
                socket.leaveToChannel();
            }
        }
    }
}
