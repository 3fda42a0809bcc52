package io.muster.server.peer;

import io.muster.protocol.Limits;
import io.muster.server.net.FrameReader;
import io.netty.channel.Channel;

/** A greeted connection to a peer, which hands its packets to its link. Owned by the node thread. */
final class LinkSocket extends FrameReader {
    private static final int MAX_PACKET_BYTES = 2 * Limits.MAX_FRAME_BYTES;

    private final PeerLink link;

    LinkSocket(Channel channel, PeerLink link) {
        super(channel, MAX_PACKET_BYTES);
        this.link = link;
    }

    @Override
    protected void onFrame(byte[] packet, int length) {
        if (length == 0) {
            link.retired(this);
        } else {
            link.received(this, packet);
        }
    }

    @Override
    protected void onOversizeFrame(long length) {
        end();
        link.closed(this);
    }

    @Override
    protected void onClosed() {
        link.closed(this);
    }
}
