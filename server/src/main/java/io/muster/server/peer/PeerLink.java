package io.muster.server.peer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.muster.node.env.Lane;
import io.muster.node.env.SegmentCounts;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import io.muster.server.net.SendBuffer;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import org.jspecify.annotations.Nullable;

/**
 * One lane to one peer, over one connection that both sides use. Owned by the node thread.
 *
 * <p>No packet is sent on a connection before its greeting is answered, so one that loses to another can be closed
 * without loss. If both sides dial at once, the lower id's dial wins: the higher id drops its own, and the lower leaves
 * the other unanswered unless its own fails. A greeting that finds the link open may be a late loser of that race, so it
 * replaces the connection only when a packet comes on it.
 */
final class PeerLink {
    private static final long REDIAL_NANOS = MILLISECONDS.toNanos(50);
    /** This much is worth a packet of its own. */
    private static final int HELD_BYTES = 32 << 10;

    private static final int WRITES_WHEN_BUSY = 256;

    private final PeerNetwork network;
    private final Peer peer;
    private final Lane lane;
    private final SendBuffer outbox = new SendBuffer();
    private @Nullable Dial dial;
    private @Nullable LinkSocket open;
    private @Nullable LinkSocket rival;
    private long nextDialNanos = System.nanoTime();
    private boolean used;
    private long writtenAt = nextDialNanos;
    private boolean held;
    private long writes;
    private boolean hasHighDescriptor;

    PeerLink(PeerNetwork network, Peer peer, Lane lane) {
        this.network = network;
        this.peer = peer;
        this.lane = lane;
    }

    PeerNetwork network() {
        return network;
    }

    Lane lane() {
        return lane;
    }

    ArrivalCount arrivals() {
        return network.memory().arrivals(peer.id(), lane);
    }

    /** A packet has been dropped, so the peer must not get the later ones on the same connection. */
    void overflow() {
        fail("this node's links have too much queued");
    }

    /** The node has already gathered a turn's messages into one packet, so only the pacer may delay it. */
    void send(byte[] packet, int length, boolean mayWait) {
        outbox.addFrame(packet, length);
        sendGathered(mayWait);
    }

    void send(Payload packet) {
        Payload frame =
                Payload.join(new ByteWriter(Integer.BYTES).i32(packet.length()).takePayload(), packet);
        Payload rest = open == null || outbox.bytes() > 0 ? frame : open.writeBare(frame);
        for (int i = 0; i < rest.chunkCount(); i++) {
            ByteReader chunk = rest.chunk(i);
            outbox.add(chunk.array(), chunk.position(), chunk.remaining());
        }
        sendGathered(false);
    }

    private void sendGathered(boolean mayWait) {
        long queued = queuedBytes();
        if (queued > network.bounds().queuedBytes()) {
            fail("it does not keep up: " + (queued >> 20) + " MiB were queued");
            return;
        }
        used = true;
        long now = System.nanoTime();
        if (open != null) {
            boolean waits = mayWait && outbox.bytes() < HELD_BYTES;
            if (waits && (held || network.pacer().holds(this, writtenAt, now))) {
                held = true;
            } else {
                write(open, now);
            }
        } else {
            keepOpen();
        }
    }

    /** Counts as a use of the link, and so opens it. */
    void keepOpen() {
        used = true;
        if (open == null && dial == null) {
            long now = System.nanoTime();
            long delayNanos = Math.max(0, nextDialNanos - now);
            nextDialNanos = now + delayNanos + REDIAL_NANOS;
            dial = new Dial(network, peer, this, hello(), NANOSECONDS.toMillis(delayNanos));
        }
    }

    long queuedBytes() {
        return outbox.bytes() + (open == null ? 0 : open.channel().bytesBeforeWritable());
    }

    SegmentCounts takeSegments() {
        return open == null ? SegmentCounts.NONE : open.takeSegments();
    }

    /** The pacer's gap has passed. */
    void release() {
        held = false;
        if (open != null && outbox.bytes() > 0) {
            write(open, System.nanoTime());
        }
    }

    /** The peer has dialed us. */
    void offer(Channel channel) {
        LinkSocket offered = new LinkSocket(channel, this);
        channel.pipeline().addLast(offered);
        if (rival != null) {
            rival.channel().close();
        }
        rival = offered;
        if (open != null) {
            answer(offered);
        } else if (dial == null || peer.id() < network.self().node()) {
            answer(offered);
            use(offered);
        }
    }

    void dialAnswered(LinkSocket socket) {
        dial = null;
        if (rival != null) {
            rival.channel().close();
            rival = null;
        }
        use(socket);
    }

    void dialFailed(String cause) {
        dial = null;
        if (rival != null) {
            answer(rival);
            use(rival);
        } else {

            fail(cause);
        }
    }

    void received(LinkSocket socket, byte[] packet) {
        if (socket == rival) {
            // The peer has given up the old connection, and with it whatever was on its way.
            if (open != null) {
                open.channel().close();
            }
            network.receiver().linkClosed(peer.id(), peer.address(), lane);
            use(socket);
        }
        used = true;
        network.receiver().receive(peer.id(), requireNonNull(peer.address()), packet);
    }

    void closed(LinkSocket socket) {
        if (socket == rival) {
            rival = null;
        } else if (socket == open) {
            broke("the connection closed");
        }
    }

    /** The peer found the link idle. It reads on until we close. */
    void retired(LinkSocket socket) {
        if (socket == open) {
            release();
            open = null;
            if (rival != null) {
                use(rival);
            }
        }
        socket.end();
    }

    void retireIfIdle() {
        if (!used && !held && open != null && rival == null && open.channel().isWritable()) {
            Channel idle = open.channel();
            open = null;
            idle.writeAndFlush(Unpooled.wrappedBuffer(new byte[Integer.BYTES]));
            network.thread().after(network.bounds().idleMillis(), idle::close);
        }
        used = false;
    }

    /** A dial that is under way is as fresh as a new one would be, so it goes on. */
    void reset() {
        if (open != null) {
            broke("it was silent");
        }
    }

    /** Like {@link #reset}, but the peer hears of it at once, and the kernel delivers nothing stale later. */
    void abort() {
        if (open != null && open.channel().isActive()) {
            open.channel().config().setOption(ChannelOption.SO_LINGER, 0);
            broke("it had stalled");
        }
    }

    private void write(LinkSocket socket, long now) {
        writtenAt = now;
        if (lane == Lane.DATA && ++writes % WRITES_WHEN_BUSY == 0) {
            network.keepBulkOpen(peer.id(), peer.address());
            closeEarlyOnDeath();
            peer.link(Lane.CONTROL).closeEarlyOnDeath(); // It is this one's end that begins elections.
        }
        network.stalls().onWrite(socket.channel(), now);
        outbox.flushTo(socket.channel());
    }

    private void closeEarlyOnDeath() {
        if (!hasHighDescriptor && open != null && open.channel() instanceof EpollSocketChannel channel) {
            hasHighDescriptor = true;
            HighDescriptors.giveOneTo(channel);
        }
    }

    private void broke(String cause) {
        LinkSocket successor = rival;
        rival = null;
        fail(cause);
        if (successor != null) {
            use(successor);
        }
    }

    private void use(LinkSocket socket) {
        cancelDial();
        open = socket;
        writes = 0;
        hasHighDescriptor = false;
        rival = null;
        used = true;
        peer.linkOpened();
        network.stalls().onWrite(socket.channel(), System.nanoTime());
        outbox.flushTo(socket.channel());
    }

    private void fail(String cause) {
        cancelDial();
        for (LinkSocket socket : new LinkSocket[] {open, rival}) {
            if (socket != null) {
                socket.channel().close();
            }
        }
        open = null;
        rival = null;
        outbox.discard();
        peer.linkBroke(lane, cause);
    }

    private void cancelDial() {
        if (dial != null) {
            dial.cancel();
            dial = null;
        }
    }

    private void answer(LinkSocket socket) {
        socket.channel().writeAndFlush(Unpooled.wrappedBuffer(hello().encode()));
    }

    private PeerHello hello() {
        PeerNetwork.Identity self = network.self();
        return new PeerHello(self.clusterId(), self.node(), peer.id(), lane, self.address());
    }
}
