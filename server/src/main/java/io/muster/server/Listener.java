package io.muster.server;

import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.server.client.RelayHost;
import io.muster.server.net.Address;
import io.muster.server.net.BlankNodes;
import io.muster.server.net.EventThread;
import io.muster.server.net.FrameReader;
import io.muster.server.net.SharedReadBuffer;
import io.muster.server.net.Transport;
import io.muster.server.peer.PeerNetwork;
import io.muster.server.peer.Prober;
import io.muster.server.security.Port;
import io.muster.server.security.Security;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The node's one port for clients and peers. It deals clients out to the relays in turn. Greetings are read on threads that
 * do nothing else, so that no backlog of calls can keep out the peers that it is waiting for.
 */
final class Listener {
    final FounderResponder founders;

    private final Address address;
    private final Transport transport;
    private final Descriptors descriptors;
    private final Security security;
    private final EventThread thread;

    /** One for each relay, since a fleet's TLS handshakes need every core. */
    private final List<EventThread> greeters = new ArrayList<>();

    private volatile @Nullable Destinations destinations;
    private volatile String waitingFor = "it is waiting to join its cluster";
    private boolean bound;
    private int next;

    private record Destinations(List<RelayHost> relays, PeerNetwork peers) {}

    /** Fails if the address is taken, so that this is known before the node joins a cluster or replays its log. */
    Listener(Address address, Transport transport, Descriptors descriptors, Security security) {
        this.address = address;
        this.security = security;
        founders = new FounderResponder(security);
        this.transport = transport;
        this.descriptors = descriptors;
        try {
            address.checkFree();
        } catch (IOException e) {
            throw Acceptor.cannotListen(address, e);
        }
        thread = new EventThread("listener", transport);
        thread.start();
        greeters.add(thread);
    }

    /** Opens the port. Until {@link #serve}, whoever connects is told to come back later. */
    void bind() {
        if (bound) {
            return;
        }
        new Acceptor(thread, this::accept).bind(address, transport);
        bound = true;
    }

    /** What clients are told until then. */
    void explainWait(String reason) {
        waitingFor = reason;
    }

    Prober prober() {
        return new Prober(thread, transport, security);
    }

    void serve(List<RelayHost> relays, PeerNetwork peers) {
        while (greeters.size() < relays.size()) {
            greeters.add(new EventThread("listener-" + greeters.size(), transport));
            greeters.getLast().start();
        }
        destinations = new Destinations(relays, peers);
        bind();
    }

    void close() {
        greeters.forEach(EventThread::stop);
    }

    private void accept(Channel channel) {
        Destinations ready = destinations;
        if (!descriptors.accepted().tryAcquire()) {
            channel.unsafe().closeForcibly();
        } else if (ready == null) {
            register(channel, thread, new Doorman(channel));
            thread.after(FirstFrameHandler.TIMEOUT_MILLIS, channel::close);
        } else {
            RelayHost relay = ready.relays().get(next);
            EventThread greeter = greeters.get(next);
            next = (next + 1) % ready.relays().size();
            greeter.execute(() -> register(
                    channel,
                    greeter,
                    new FirstFrameHandler(channel, greeter, relay, ready.peers(), descriptors, founders)));
        }
    }

    private void register(Channel channel, EventThread owner, FrameReader reader) {
        channel.config().setAllocator(Transport.BUFFERS);
        security.guard(channel, Port.MAIN);
        channel.pipeline().addLast(reader);
        SharedReadBuffer.installIfPlain(channel, RelayHost.READ_BYTES);
        owner.loop().register(channel);
        channel.closeFuture().addListener(_ -> descriptors.accepted().release());
    }

    /** Until the node has an identity, it answers founders and nobody else. */
    private final class Doorman extends FrameReader {
        Doorman(Channel channel) {
            super(channel, Frames.MAX_HELLO_BYTES);
        }

        @Override
        protected void onFrame(byte[] frame, int length) {
            if (length == 1 && frame[0] == Frames.FOUNDING) {
                founders.answer(this);
            } else {
                if (length > 0 && frame[0] == Frames.PEER_HELLO) {
                    founders.noteCaller(this, frame, length);
                }
                refuse(Status.NOT_SENT, BlankNodes.explain(waitingFor));
            }
        }

        @Override
        protected void onOversizeFrame(long length) {
            refuse(Status.NOT_SENT, waitingFor);
        }

        @Override
        protected void onClosed() {}
    }
}
