package io.muster.server.peer;

import io.muster.node.env.Lane;
import io.muster.node.env.SegmentCounts;
import io.muster.node.flow.Credits.Fill;
import io.muster.protocol.Limits;
import io.muster.protocol.Payload;
import io.muster.server.net.FrameCredit;
import io.muster.server.net.FrameReader;
import io.muster.server.net.HeapTransfers;
import io.muster.server.net.SocketWriter;
import io.muster.server.net.TcpLosses;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import org.jspecify.annotations.Nullable;

/**
 * A greeted connection to a peer, which hands its packets to its link. A packet that finds no room waits in the socket.
 * Owned by the link's thread.
 */
final class LinkSocket extends FrameReader {
    private static final int MAX_PACKET_BYTES = 2 * Limits.MAX_FRAME_BYTES;
    private static final int UNCOUNTED_BYTES = 32 << 10;

    /** Less is cheaper to copy than to move by a system call of its own. */
    private static final int COPIED_BYTES = 16 << 10;

    /** A peer that stops halfway through a packet makes way for those that wait. A pause of this node costs it one check. */
    private static final int PATIENCE_CHECKS = 4;

    private static final long CHECK_MILLIS = 250;

    private final PeerLink link;
    private final PeerNetwork network;
    private final FrameCredit credit;
    private final ArrivalCount arrivals;
    private final TcpLosses losses = new TcpLosses();

    /** Null unless the socket is for bulk, which may go straight between it and the heap. */
    private final @Nullable Socket bare;

    private boolean paused;
    private long receivedBytes;
    private boolean watched;

    LinkSocket(Channel channel, PeerLink link) {
        super(channel, MAX_PACKET_BYTES);
        this.link = link;
        network = link.network();
        credit = new FrameCredit(network.thread());
        arrivals = link.arrivals();
        bare = link.lane() == Lane.BULK ? SocketWriter.bareSocket(channel) : null;
    }

    /** Writes what the socket takes at once with no copy, and returns the rest. */
    Payload writeBare(Payload bytes) {
        ChannelOutboundBuffer queue = channel().unsafe().outboundBuffer();
        if (bare == null || !bare.isOpen() || queue == null || queue.totalPendingWriteBytes() > 0) {
            return bytes;
        }
        boolean pays = bytes.length() / bytes.chunkCount() >= COPIED_BYTES;
        return pays ? bytes.slice(HeapTransfers.write(bare, bytes), bytes.length()) : bytes;
    }

    SegmentCounts takeSegments() {
        return channel().isActive() ? losses.take(channel()) : SegmentCounts.NONE;
    }

    @Override
    protected int readAheadBytes() {
        return readsRestItself() ? COPIED_BYTES : super.readAheadBytes();
    }

    @Override
    protected boolean readsRestItself() {
        return bare != null;
    }

    /** Unlike the bytes themselves, this comes for a part of a TLS record too. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        arrivals.onRead();
        while (bare != null && bare.isOpen() && readIntoFrame(bare) > 0) {
            arrivals.onRead();
        }
        context.fireChannelReadComplete();
    }

    @Override
    protected byte @Nullable [] arrayFor(int length, boolean arrived) {
        if (credit.isInLine()) {
            return null;
        }
        if (length > UNCOUNTED_BYTES && !arrived && !credit.isHeld()) {
            if (!credit.take(network.memory().creditsFor(length), length, Fill.ALL, false, this::onGranted)) {
                setPaused(true);
                return null;
            }
            watch();
        }
        return new byte[length];
    }

    @Override
    protected void onFrame(byte[] packet, int length) {
        receivedBytes += length;
        if (length == 0) {
            link.retired(this);
        } else {
            link.received(this, packet);
        }
        credit.release();
    }

    @Override
    protected void onOversizeFrame(long length) {
        end();
        link.closed(this);
    }

    @Override
    protected void onClosed() {
        notePause(false);
        credit.release();
        link.closed(this);
    }

    private void onGranted() {
        if (isEnding()) {
            credit.release();
            return;
        }
        watch();
        readHeldBack();
        setPaused(credit.isInLine());
    }

    private void setPaused(boolean value) {
        notePause(value);
        channel().config().setAutoRead(!value);
    }

    private void notePause(boolean value) {
        if (paused != value) {
            paused = value;
            arrivals.onPause(value);
        }
    }

    private void watch() {
        if (!watched) {
            watched = true;
            checkLater(progress(), 0);
        }
    }

    private long progress() {
        return receivedBytes + filled();
    }

    private void checkLater(long progressBefore, int idleChecks) {
        network.thread().after(CHECK_MILLIS, () -> {
            if (!credit.isHeld()) {
                watched = false;
            } else if (progress() != progressBefore) {
                checkLater(progress(), 0);
            } else if (idleChecks + 1 >= PATIENCE_CHECKS && credit.isAwaited()) {
                channel().close();
            } else {
                checkLater(progressBefore, idleChecks + 1);
            }
        });
    }
}
