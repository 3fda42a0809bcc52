package io.muster.server.redis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;

/**
 * Closes a connection without losing what was written to it. Input that meets a closed socket makes the kernel reset the
 * connection and drop what it has yet to send. So input is read and discarded until the client's host has all the output.
 */
final class LingeringClose extends SimpleChannelInboundHandler<Object> {
    /** Linux's number for the state in which the peer has acknowledged the end of the output. */
    private static final int FIN_WAIT2 = 5;

    private static final long CHECK_MILLIS = 50;

    private LingeringClose() {}

    /** It sets no deadline. */
    static void begin(SocketChannel channel) {
        channel.pipeline().addFirst(new LingeringClose());
        channel.config().setAutoRead(true);
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER)
                .addListener(_ -> channel.shutdownOutput().addListener(_ -> closeOnceDelivered(channel)));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object discarded) {}

    private static void closeOnceDelivered(SocketChannel channel) {
        if (channel.isInputShutdown()
                || (channel instanceof EpollSocketChannel epoll
                        && epoll.tcpInfo().state() == FIN_WAIT2)) {
            channel.close();
        } else {
            var _ = channel.eventLoop().schedule(() -> closeOnceDelivered(channel), CHECK_MILLIS, MILLISECONDS);
        }
    }
}
