package io.muster.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.Frames;
import io.muster.protocol.MalformedException;
import io.muster.server.net.Address;
import io.muster.server.net.FrameReader;
import io.muster.server.net.SharedReadBuffer;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One attempt to open a link: look up, connect, greet, and wait for the answer. Owned by the node thread. */
final class Dial {
    /** Short, since the kernel's own retries of a lost first packet back off to many seconds. */
    private static final long TIMEOUT_MILLIS = 2500;

    private static final Duration LOOKUP_PATIENCE = Duration.ofMillis(200);
    private static final long STAGGER_MILLIS = 100;
    private static final String NOT_A_NODE = "something other than a Muster node answered";

    private final PeerNetwork network;
    private final Peer peer;
    private final PeerLink link;
    private final PeerHello hello;
    private final Future<?> deadline;
    private final Queue<InetSocketAddress> untried = new ArrayDeque<>();
    private final List<ChannelFuture> racing = new ArrayList<>();
    private @Nullable Channel channel;
    private boolean over;

    Dial(PeerNetwork network, Peer peer, PeerLink link, PeerHello hello, long delayMillis) {
        this.network = network;
        this.peer = peer;
        this.link = link;
        this.hello = hello;
        deadline = network.thread().after(delayMillis + TIMEOUT_MILLIS, () -> fail("no answer"));
        network.thread().after(delayMillis, this::lookUp);
    }

    void cancel() {
        over = true;
        deadline.cancel(false);
        endRace();
        if (channel != null) {
            channel.close();
        }
    }

    private void lookUp() {
        String address = peer.address();
        if (address == null) {
            fail("its address is not known");
            return;
        }
        try {
            var _ = Address.parse(address).lookUp(LOOKUP_PATIENCE).thenAcceptAsync(this::connect, network.thread());
        } catch (IllegalArgumentException e) {
            fail(String.valueOf(e.getMessage()));
        }
    }

    private void connect(List<InetSocketAddress> places) {
        if (places.isEmpty()) {
            fail("its host is unknown");
        } else {
            untried.addAll(places);
            connectToNext();
        }
    }

    /** A name's addresses race, a little apart. Only the first to connect is greeted, as a peer keeps one link. */
    private void connectToNext() {
        if (over || untried.isEmpty()) {
            return;
        }
        ChannelFuture connecting = network.dialer().connect(untried.remove());
        racing.add(connecting);
        connecting.addListener(_ -> network.thread().execute(() -> greet(connecting)));
        if (!untried.isEmpty()) {
            network.thread().after(STAGGER_MILLIS, this::connectToNext);
        }
    }

    private void endRace() {
        untried.clear();
        // Without a free descriptor there is no registered channel to close.
        racing.stream()
                .map(ChannelFuture::channel)
                .filter(Channel::isRegistered)
                .forEach(Channel::close);
        racing.clear();
    }

    private void greet(ChannelFuture connecting) {
        if (!racing.remove(connecting)) {
            return;
        }
        Channel connected = connecting.channel();
        if (!connected.isActive()) {
            connectToNext();
            if (racing.isEmpty()) {
                fail(
                        connecting.isSuccess()
                                ? "the connection closed"
                                : String.valueOf(connecting.cause().getMessage()));
            }
        } else {
            endRace();
            channel = connected;
            connected.pipeline().addLast(new AnswerReader(connected));
            network.self().security().dial(connected, peer::refusedUs);
            SharedReadBuffer.installIfPlain(connected, SharedReadBuffer.BYTES);
            connected.writeAndFlush(Unpooled.wrappedBuffer(hello.encode()));
        }
    }

    private void fail(String cause) {
        if (!over) {
            cancel();
            link.dialFailed(cause);
        }
    }

    private final class AnswerReader extends FrameReader {
        AnswerReader(Channel channel) {
            super(channel, Frames.MAX_HELLO_BYTES);
        }

        @Override
        protected void onFrame(byte[] frame, int length) {
            String refusal = refusalIn(frame, length);
            if (refusal != null) {
                refused(refusal);
            } else if (!over) {
                over = true;
                deadline.cancel(false);
                LinkSocket socket = new LinkSocket(channel(), link);
                channel().pipeline().replace(this, null, socket);
                link.dialAnswered(socket);
            }
        }

        private @Nullable String refusalIn(byte[] frame, int length) {
            if (length >= 2 && frame[0] == Frames.GOODBYE) {
                return new String(frame, 2, length - 2, UTF_8);
            }
            try {
                PeerHello answer = PeerHello.decode(frame, length);
                return answer.from() == hello.to() ? network.objectionTo(answer) : "another node answered";
            } catch (MalformedException e) {
                return NOT_A_NODE;
            }
        }

        private void refused(String reason) {
            end();
            peer.refusedUs(reason);
            fail("refused");
        }

        @Override
        protected void onOversizeFrame(long length) {
            refused(NOT_A_NODE);
        }

        @Override
        protected void onClosed() {
            fail("the connection closed");
        }
    }
}
