package io.muster.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.muster.node.env.SegmentCounts;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TcpLossesTest {
    /** A socket drops the packets whose time to live is less. */
    private static final IntegerUnixChannelOption MIN_TTL = new IntegerUnixChannelOption("IP_MINTTL", 0, 21);

    private static final IntegerUnixChannelOption LEAST_TIMEOUT = new IntegerUnixChannelOption("RTO_MIN", 6, 45);

    private final Transport transport = Transport.best();
    private final EventThread thread = new EventThread("sockets", transport);
    private Channel sender;
    private Channel receiver;

    @BeforeEach
    void connect() {
        assumeTrue(Epoll.isAvailable(), "these are Linux's options");
        thread.start();
        var accepted = new CompletableFuture<Channel>();
        Channel listener = transport.listeners().newChannel();
        listener.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object channel) {
                accepted.complete((Channel) channel);
            }
        });
        TcpLosses.resendSooner(listener);
        thread.loop().register(listener).syncUninterruptibly();
        listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .syncUninterruptibly();
        sender = transport.sockets().newChannel();
        thread.loop().register(sender).syncUninterruptibly();
        sender.connect(listener.localAddress()).syncUninterruptibly();
        receiver = accepted.join();
        thread.loop().register(receiver).syncUninterruptibly();
    }

    @AfterEach
    void close() {
        thread.stop();
    }

    @Test
    void lostSegmentsAreCountedOnce() throws InterruptedException {
        TcpLosses losses = new TcpLosses();
        assertThat(losses.take(sender)).isEqualTo(SegmentCounts.NONE);

        receiver.config().setOption(MIN_TTL, 255);
        sender.writeAndFlush(Unpooled.wrappedBuffer(new byte[1])).syncUninterruptibly();
        SegmentCounts all = SegmentCounts.NONE;
        while (all.lost() < 2) {
            Thread.sleep(10);
            all = all.plus(losses.take(sender));
        }
        assertThat(all.sent()).isEqualTo(all.lost() + 1);
    }

    @Test
    void aListenerPassesItsShorterTimerOn() {
        assumeTrue(hasTimerOption(sender), "it needs Linux 6.15");
        assertThat(receiver.config().getOption(LEAST_TIMEOUT)).isBetween(50_000, 60_000); // It counts in whole ticks.
    }

    private static boolean hasTimerOption(Channel channel) {
        try {
            return channel.config().getOption(LEAST_TIMEOUT) != null;
        } catch (ChannelException _) {
            return false;
        }
    }
}
