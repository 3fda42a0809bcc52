package io.muster.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.muster.protocol.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DirectReadsTest {
    private final Transport transport = Transport.best();
    private final EventThread thread = new EventThread("reader", transport);
    private final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    private final AtomicLong uncopiedBytes = new AtomicLong();
    private final CountDownLatch closed = new CountDownLatch(1);
    private final List<Socket> senders = new ArrayList<>();

    private final class Reader extends FrameReader implements DirectReads.Reader {
        private final boolean isBulk;

        Reader(Channel channel, boolean isBulk) {
            super(channel, Integer.MAX_VALUE);
            this.isBulk = isBulk;
        }

        @Override
        public long touch(int depth) {
            return 0;
        }

        @Override
        public boolean readSocket() {
            return false;
        }

        @Override
        public boolean expectsBulk() {
            return isBulk;
        }

        /** It always claims enough to end the batch. */
        @Override
        public int readBulk() {
            var socket = Objects.requireNonNull(SocketWriter.bareSocket(channel()));
            int count = readIntoFrame(socket);
            uncopiedBytes.addAndGet(count);
            if (count == 0) {
                try {
                    ByteBuf in = SharedReadBuffer.read(socket, this);
                    if (in == null) {
                        return -1;
                    }
                    channelRead(channel().pipeline().context(this), in);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
            return Integer.MAX_VALUE;
        }

        @Override
        protected void onFrame(byte[] bytes, int length) {
            frames.add(bytes);
        }

        @Override
        protected void onOversizeFrame(long length) {}

        @Override
        protected void onClosed() {
            closed.countDown();
        }
    }

    @BeforeEach
    void start() {
        thread.start();
        assumeTrue(Epoll.isAvailable());
    }

    @AfterEach
    void stop() throws IOException {
        thread.stop();
        for (Socket sender : senders) {
            sender.close();
        }
    }

    @Test
    void framesThatAreReadIntoTheirArraysArriveWholeAndAHalfOneNever() throws Exception {
        Socket sender = connect(true);
        List<byte[]> sent = List.of(new byte[3_000_001], new byte[7], new byte[600_000]);
        for (byte[] frame : sent) {
            new SplittableRandom(frame.length).nextBytes(frame);
            send(sender, frame.length, frame);
        }
        send(sender, 1_000_000, new byte[500_000]);
        sender.close();
        closed.await();

        assertThat(frames).containsExactlyElementsOf(sent);
        assertThat(uncopiedBytes).hasPositiveValue();
    }

    @Test
    void aSmallFramePassesTheLineAndAllInLineAreServed() throws Exception {
        List<Socket> bulk = List.of(connect(true), connect(true), connect(true));
        Socket small = connect(false);
        thread.loop()
                .submit(() -> {
                    for (Socket sender : bulk) {
                        send(sender, 2, new byte[2]);
                    }
                    send(small, 1, new byte[1]);
                    return null;
                })
                .get();

        assertThat(frames.take()).hasSize(1);
        for (int i = 0; i < bulk.size(); i++) {
            assertThat(frames.take()).hasSize(2);
        }
    }

    private Socket connect(boolean isBulk) throws Exception {
        Channel channel = transport.sockets().newChannel();
        Reader reader = new Reader(channel, isBulk);
        channel.pipeline().addLast(reader);
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            thread.loop().register(channel).sync();
            channel.connect(listener.getLocalSocketAddress()).sync();
            thread.loop().submit(() -> DirectReads.enable(channel, reader)).sync();
            senders.add(listener.accept());
        }
        senders.getLast().setSendBufferSize(64 << 10);
        return senders.getLast();
    }

    private static void send(Socket sender, int length, byte[] body) throws IOException {
        sender.getOutputStream().write(new ByteWriter().i32(length).raw(body).toArray());
    }
}
