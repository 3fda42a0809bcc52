package io.muster.server;

import io.muster.protocol.Status;
import io.muster.server.client.RelayHost;
import io.muster.server.net.Address;
import io.muster.server.net.EventThread;
import io.muster.server.net.FrameReader;
import io.muster.server.net.Transport;
import io.muster.server.peer.PeerNetwork;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.socket.ServerSocketChannel;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's one port for clients and peers. It deals new connections out to the relays in turn. */
final class Listener extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Listener.class);

    /** Room for a whole fleet that connects at once. The kernel lowers it to net.core.somaxconn. */
    private static final int BACKLOG = 65_535;

    private static final int ACCEPTS_PER_TURN = 256;
    private static final long PAUSE_AFTER_FAILURE_MILLIS = 100;

    private final RecvByteBufAllocator reads =
            new FixedRecvByteBufAllocator(RelayHost.READ_BYTES).maxMessagesPerRead(16);
    private final Address address;
    private final Transport transport;
    private final Descriptors descriptors;
    private final EventThread thread;
    private volatile @Nullable Destinations destinations;
    private boolean bound;
    private int next;

    private record Destinations(List<RelayHost> relays, PeerNetwork peers) {}

    /** Fails if the address is taken, so that this is known before the node joins a cluster or replays its log. */
    Listener(Address address, Transport transport, Descriptors descriptors) {
        this.address = address;
        this.transport = transport;
        this.descriptors = descriptors;
        try {
            address.checkFree();
        } catch (IOException e) {
            throw cannotListen(e);
        }
        thread = new EventThread("listener", transport);
        thread.start();
    }

    /** Opens the port. Until {@link #serve}, whoever connects is told to come back later. */
    void bind() {
        if (bound) {
            return;
        }
        ServerSocketChannel channel = transport.listeners().newChannel();
        channel.config()
                .setBacklog(BACKLOG)
                .setReuseAddress(true)
                .setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ACCEPTS_PER_TURN));
        channel.pipeline().addLast(this);
        thread.loop().register(channel).syncUninterruptibly();
        ChannelFuture binding = channel.bind(address.resolve()).awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw cannotListen(binding.cause());
        }
        bound = true;
    }

    void serve(List<RelayHost> relays, PeerNetwork peers) {
        destinations = new Destinations(relays, peers);
        bind();
    }

    void close() {
        thread.stop();
    }

    private StartFailure cannotListen(Throwable cause) {
        return new StartFailure("cannot listen on " + address + ": " + cause.getMessage());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel channel = (Channel) accepted;
        Destinations ready = destinations;
        if (!descriptors.accepted().tryAcquire()) {
            channel.unsafe().closeForcibly();
        } else if (ready == null) {
            FrameReader deaf = new Deaf(channel);
            register(channel, thread, deaf);
            deaf.refuse(Status.NOT_SENT, address + " is waiting to join its cluster");
        } else {
            RelayHost relay = ready.relays().get(next);
            next = (next + 1) % ready.relays().size();
            relay.thread()
                    .execute(() ->
                            register(channel, relay.thread(), new Greeter(channel, relay, ready.peers(), descriptors)));
        }
    }

    private void register(Channel channel, EventThread owner, FrameReader reader) {
        channel.config().setAllocator(Transport.BUFFERS).setRecvByteBufAllocator(reads);
        channel.pipeline().addLast(reader);
        owner.loop().register(channel);
        channel.closeFuture().addListener(_ -> descriptors.accepted().release());
    }

    /** Accepting again at once would spin while descriptors are short. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.warn("Cannot accept a connection: {}", cause.toString());
        ChannelConfig config = context.channel().config();
        config.setAutoRead(false);
        thread.after(PAUSE_AFTER_FAILURE_MILLIS, () -> config.setAutoRead(true));
    }

    /** For a connection that is refused whatever it says. */
    private static final class Deaf extends FrameReader {
        Deaf(Channel channel) {
            super(channel, 0);
        }

        @Override
        protected void onFrame(byte[] frame, int length) {}

        @Override
        protected void onOversizeFrame(long length) {}

        @Override
        protected void onClosed() {}
    }
}
