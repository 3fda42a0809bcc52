package io.muster.server.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.ChannelFactory;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.uring.IoUringBufferRingConfig;
import io.netty.channel.uring.IoUringFixedBufferRingAllocator;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringIoHandlerConfig;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;

/** The one place that knows which of Netty's transports is in use. */
public record Transport(
        String name,
        IoHandlerFactory handlers,
        ChannelFactory<ServerSocketChannel> listeners,
        ChannelFactory<SocketChannel> sockets) {
    /** Its per-thread caches serve the small buffers of the call path without a lock. */
    public static final ByteBufAllocator BUFFERS = PooledByteBufAllocator.DEFAULT;

    public static Transport best() {
        if (Boolean.getBoolean("muster.ioUring")) {
            return ioUring();
        }
        return forLinks();
    }

    public static Transport forLinks() {
        return Epoll.isAvailable() ? epoll() : nio();
    }

    /** On trial: multishot receives into a ring of buffers, and one system call for a turn's sends. */
    private static Transport ioUring() {
        IoUringBufferRingConfig buffers = IoUringBufferRingConfig.builder()
                .bufferGroupId((short) 0)
                .bufferRingSize((short) 4096)
                .batchSize(2048)
                .allocator(new IoUringFixedBufferRingAllocator(BUFFERS, 4096))
                .build();
        IoUringIoHandlerConfig config =
                new IoUringIoHandlerConfig().setRingSize(4096).setCqSize(16384).setBufferRingConfig(buffers);
        return new Transport(
                "io_uring",
                IoUringIoHandler.newFactory(config),
                IoUringServerSocketChannel::new,
                IoUringSocketChannel::new);
    }

    private static Transport epoll() {
        return new Transport(
                "epoll", EpollIoHandler.newFactory(), EpollServerSocketChannel::new, EpollSocketChannel::new);
    }

    public static Transport nio() {
        return new Transport("nio", NioIoHandler.newFactory(), NioServerSocketChannel::new, NioSocketChannel::new);
    }
}
