package io.muster.server;

import io.muster.protocol.Frames;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.server.client.RelayHost;
import io.muster.server.net.EventThread;
import io.muster.server.net.FrameReader;
import io.muster.server.peer.PeerHello;
import io.muster.server.peer.PeerNetwork;
import io.netty.channel.Channel;
import java.util.concurrent.Future;

/** Reads a new connection's first frame, and gives the connection to a relay or to the node thread. */
final class FirstFrameHandler extends FrameReader {
    static final long TIMEOUT_MILLIS = 10_000;

    private static final String NOT_OURS = "this port speaks Muster's protocol, and these bytes do not";

    private final RelayHost relay;
    private final PeerNetwork peers;
    private final Descriptors descriptors;
    private final FounderResponder founders;
    private final Future<?> deadline;

    FirstFrameHandler(
            Channel channel,
            EventThread greeter,
            RelayHost relay,
            PeerNetwork peers,
            Descriptors descriptors,
            FounderResponder founders) {
        super(channel, Frames.MAX_HELLO_BYTES);
        this.relay = relay;
        this.peers = peers;
        this.descriptors = descriptors;
        this.founders = founders;
        deadline = greeter.after(TIMEOUT_MILLIS, channel::close);
    }

    @Override
    protected int readAheadBytes() {
        return Frames.MAX_HELLO_BYTES;
    }

    @Override
    protected void onFrame(byte[] frame, int length) {
        deadline.cancel(false);
        switch (length == 0 ? 0 : frame[0]) {
            case Frames.HELLO -> greetClient(frame);
            case Frames.PEER_HELLO -> greetPeer(frame, length);
            case Frames.FOUNDING -> founders.answer(this);
            default -> refuse(Status.MALFORMED, NOT_OURS);
        }
    }

    private void greetClient(byte[] hello) {
        if (descriptors.clients().tryAcquire()) {
            channel().closeFuture().addListener(_ -> descriptors.clients().release());
            channel().pipeline().replace(this, null, new ClientHandover(relay, hello, descriptors.areHalfFree()));
        } else {
            refuse(Status.NOT_SENT, "this node is at its limit of " + descriptors.maxClients() + " connections");
        }
    }

    private void greetPeer(byte[] frame, int length) {
        if (!peers.admits(channel())) {
            refuse(Status.DENIED, "only a holder of the nodes' certificate may greet as a node");
            return;
        }
        PeerHello hello;
        try {
            hello = PeerHello.decode(frame, length);
        } catch (MalformedException e) {
            refuse(Status.MALFORMED, String.valueOf(e.getMessage()));
            return;
        }
        String objection = peers.objectionTo(hello);
        if (objection == null) {
            channel().pipeline().remove(this);
            peers.adopt(channel(), hello);
        } else {
            peers.noticeRefused(hello);
            refuse(Status.DENIED, objection);
        }
    }

    @Override
    protected void onOversizeFrame(long length) {
        refuse(Status.MALFORMED, NOT_OURS);
    }

    @Override
    protected void onClosed() {
        deadline.cancel(false);
    }
}
