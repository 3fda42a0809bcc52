package io.muster.server;

import io.muster.server.net.Address;
import io.muster.server.net.EventThread;
import io.muster.server.net.KeepAlive;
import io.muster.server.net.StartFailure;
import io.muster.server.net.TcpLosses;
import io.muster.server.net.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.socket.ServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One listening socket. It hands on each connection before any thread owns it. */
final class Acceptor extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);

    /** Room for a whole fleet that connects at once. The kernel lowers it to net.core.somaxconn. */
    private static final int BACKLOG = 65_535;

    private static final int ACCEPTS_PER_TURN = 256;
    private static final long PAUSE_AFTER_FAILURE_MILLIS = 100;

    private final EventThread thread;
    private final Consumer<Channel> accepted;

    Acceptor(EventThread thread, Consumer<Channel> accepted) {
        this.thread = thread;
        this.accepted = accepted;
    }

    /** A port may come free and a name server may come back, but an address of another machine is a mistake. */
    static StartFailure cannotListen(Address address, Throwable cause) {
        return new StartFailure(
                "cannot listen on " + address + ": " + cause.getMessage(),
                address.resolve().isUnresolved() || isOwn(address));
    }

    private static boolean isOwn(Address address) {
        try (ServerSocket anyPort = new ServerSocket()) {
            anyPort.bind(new InetSocketAddress(address.host(), 0));
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    void bind(Address address, Transport transport) {
        ServerSocketChannel channel = transport.listeners().newChannel();
        channel.config()
                .setBacklog(BACKLOG)
                .setReuseAddress(true)
                .setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ACCEPTS_PER_TURN));
        TcpLosses.resendSooner(channel);
        channel.pipeline().addLast(this);
        thread.loop().register(channel).syncUninterruptibly();
        ChannelFuture binding = channel.bind(address.resolve()).awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw cannotListen(address, binding.cause());
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object channel) {
        KeepAlive.USUAL.applyTo((Channel) channel);
        accepted.accept((Channel) channel);
    }

    /** Accepting again at once would spin while descriptors are short. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.warn("Cannot accept a connection: {}", cause.toString());
        ChannelConfig config = context.channel().config();
        config.setAutoRead(false);
        thread.after(PAUSE_AFTER_FAILURE_MILLIS, () -> config.setAutoRead(true));
    }
}
