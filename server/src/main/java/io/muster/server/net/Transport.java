package io.muster.server.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.ChannelFactory;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** The one place that knows which of Netty's transports is in use. */
public record Transport(
        String name,
        IoHandlerFactory handlers,
        ChannelFactory<ServerSocketChannel> listeners,
        ChannelFactory<SocketChannel> sockets) {
    /** Its per-thread caches serve the small buffers of the call path without a lock. */
    public static final ByteBufAllocator BUFFERS = PooledByteBufAllocator.DEFAULT;

    public static Transport best() {
        return Epoll.isAvailable() ? epoll() : nio();
    }

    private static Transport epoll() {
        return new Transport("epoll", SteadyEpoll.factory(), EpollServerSocketChannel::new, EpollSocketChannel::new);
    }

    public static Transport nio() {
        return new Transport("nio", NioIoHandler.newFactory(), NioServerSocketChannel::new, NioSocketChannel::new);
    }
}
