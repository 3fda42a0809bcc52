package io.muster.server.peer;

import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.muster.server.net.EventThread;
import io.muster.server.net.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.unix.RawUnixChannelOption;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class StallWatchTest {
    private static final int SOL_SOCKET = 1;
    private static final int SO_ATTACH_FILTER = 26;
    private static final short BPF_RETURN = 6;

    private final Transport transport = Transport.best();
    private final EventThread thread = new EventThread("test", transport);
    private final CompletableFuture<Channel> reader = new CompletableFuture<>();
    private Channel writer;

    @BeforeEach
    void connectToAReaderThatNeverReads() throws Exception {
        thread.start();
        assumeTrue(Epoll.isAvailable());
        Channel listener = new ServerBootstrap()
                .group(thread.loop())
                .channelFactory(transport.listeners())
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel accepted) {
                        reader.complete(accepted);
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel();
        writer = PeerNetwork.dialerOn(thread, transport)
                .connect(listener.localAddress())
                .sync()
                .channel();
    }

    @AfterEach
    void stop() {
        thread.stop();
    }

    @Test
    void aConnectionWhoseReaderPausesIsKept() throws Exception {
        write(32 << 20);
        assertThat(writer.closeFuture().await(3, SECONDS)).isFalse();
    }

    /** What Linux reports of every paused reader between its third probe and the answer, which loopback makes too brief to meet. */
    @Test
    void oneIgnoredProbeAndOneOnItsWayAreNoLoss() {
        assertThat(StallWatch.hasLostRetry(0, 2)).isFalse();
    }

    @Test
    void aConnectionThatIsCutWhileItsReaderPausesIsClosed() throws Exception {
        write(32 << 20);
        EpollTcpInfo info = new EpollTcpInfo();
        while (((EpollSocketChannel) writer).tcpInfo(info).backoff() == 0 || info.unacked() > 0) {
            Thread.sleep(10);
        }
        dropAllThatReaches(reader.get());
        write(1);
        assertThat(writer.closeFuture().await(60, SECONDS)).isTrue();
    }

    @Test
    void aConnectionThatLosesEveryPacketIsClosed() throws Exception {
        dropAllThatReaches(reader.get());
        write(1);
        assertThat(writer.closeFuture().await(20, SECONDS)).isTrue();
    }

    private void write(int bytes) {
        thread.execute(() -> {
            new StallWatch(thread).onWrite(writer, System.nanoTime());
            writer.writeAndFlush(Unpooled.wrappedBuffer(new byte[bytes]));
        });
    }

    /** Gives the socket a packet filter of one instruction, which keeps no bytes. */
    private static void dropAllThatReaches(Channel socket) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment instruction = arena.allocate(Long.BYTES, Long.BYTES);
            instruction.set(JAVA_SHORT, 0, BPF_RETURN);
            ByteBuffer program = ByteBuffer.allocate(2 * Long.BYTES)
                    .order(ByteOrder.nativeOrder())
                    .putShort(0, (short) 1)
                    .putLong(Long.BYTES, instruction.address());
            var option = new RawUnixChannelOption("filter", SOL_SOCKET, SO_ATTACH_FILTER, program.capacity());
            assertThat(socket.config().setOption(option, program)).isTrue();
        }
    }
}
