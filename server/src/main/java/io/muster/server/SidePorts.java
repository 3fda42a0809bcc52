package io.muster.server;

import io.muster.server.client.RelayHost;
import io.muster.server.monitor.HttpPort;
import io.muster.server.net.Address;
import io.muster.server.net.EventThread;
import io.muster.server.net.Transport;
import io.muster.server.redis.RedisConnection;
import io.muster.server.redis.RedisPort;
import io.muster.server.security.Port;
import io.muster.server.security.Security;
import io.netty.channel.Channel;
import io.netty.channel.FixedRecvByteBufAllocator;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Redis port and the HTTP port, which listen on the same host as the main one. */
final class SidePorts {
    private static final Logger LOG = LoggerFactory.getLogger(SidePorts.class);

    private final Address main;
    private final Transport transport;
    final Descriptors descriptors;
    private final Security security;
    private final int respPort;
    private final int httpPort;
    private final EventThread thread;
    private int nextRelay;

    SidePorts(ServerSettings settings, Transport transport, Descriptors descriptors) {
        this.transport = transport;
        this.descriptors = descriptors;
        security = settings.security();
        main = settings.listen();
        NodeLocation wanted = settings.location();
        respPort = choose("Redis", wanted.resp(), wanted.respPort());
        httpPort = choose("HTTP", wanted.http(), wanted.httpPort());
        thread = new EventThread("side-ports", transport);
        thread.start();
    }

    /** It accepts for both ports, and owns the HTTP connections. */
    EventThread thread() {
        return thread;
    }

    /** Leaves out a port that this node could not have. */
    NodeLocation advertise(NodeLocation wanted) {
        return new NodeLocation(wanted.address(), respPort, httpPort, wanted.zone(), wanted.machine());
    }

    void serve(RedisPort redis, List<RelayHost> relays, HttpPort http) {
        listen(respPort, new Acceptor(thread, channel -> {
            RelayHost relay = relays.get(nextRelay);
            nextRelay = (nextRelay + 1) % relays.size();
            Runnable addHandlers = () -> RedisConnection.adopt(redis, channel, relay);
            admit(channel, Port.REDIS, relay.thread(), addHandlers, descriptors.clients());
        }));
        listen(
                httpPort,
                new Acceptor(thread, channel -> admit(channel, Port.HTTP, thread, () -> http.adopt(channel), null)));
    }

    /** Every connection to either port passes through here, and gets its handlers on the thread that will own it. */
    private void admit(Channel channel, Port port, EventThread owner, Runnable addHandlers, @Nullable Semaphore share) {
        if (!hold(descriptors.accepted(), channel) || (share != null && !hold(share, channel))) {
            owner.loop().register(channel).addListener(_ -> channel.close());
            return;
        }
        owner.execute(() -> {
            channel.config()
                    .setAllocator(Transport.BUFFERS)
                    .setRecvByteBufAllocator(new FixedRecvByteBufAllocator(RelayHost.READ_BYTES));
            addHandlers.run();
            security.guard(channel, port);
            owner.loop().register(channel);
        });
    }

    private static boolean hold(Semaphore permits, Channel channel) {
        boolean held = permits.tryAcquire();
        if (held) {
            channel.closeFuture().addListener(_ -> permits.release());
        }
        return held;
    }

    private void listen(int port, Acceptor acceptor) {
        if (port != NodeLocation.NO_PORT) {
            acceptor.bind(main.withPort(port), transport);
        }
    }

    /** A port that nobody asked for is no reason to keep a node from starting. */
    private int choose(String what, @Nullable Integer given, int port) {
        try {
            if (port != NodeLocation.NO_PORT) {
                main.withPort(port).checkFree();
            }
            return port;
        } catch (IOException e) {
            if (given != null) {
                throw Acceptor.cannotListen(main.withPort(port), e);
            }
            LOG.warn("There is no {} port, as {} cannot be had: {}", what, main.withPort(port), e.getMessage());
            return NodeLocation.NO_PORT;
        }
    }
}
