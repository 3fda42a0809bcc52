package io.muster.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.muster.server.net.Address;
import io.muster.server.net.EventThread;
import io.muster.server.net.FrameReader;
import io.muster.server.net.Transport;
import io.muster.server.security.Security;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends one frame, as a node, to every machine that an address stands for. Any thread may use it. */
public final class Prober {
    private static final long TIMEOUT_MILLIS = 2500;
    private static final Duration LOOKUP_PATIENCE = Duration.ofSeconds(2);
    private static final int MAX_ANSWER_BYTES = 1 << 20;

    private final EventThread thread;
    private final Security security;
    private final Bootstrap dialer;

    public Prober(EventThread thread, Transport transport, Security security) {
        this.thread = thread;
        this.security = security;
        dialer = PeerNetwork.dialerOn(thread, transport);
    }

    /** Gives the first frame of each machine that answered in time, from its type on. It never fails. */
    public CompletableFuture<List<byte[]>> probe(Address address, byte[] frame) {
        return CompletableFuture.supplyAsync(() -> probeAndWait(address, frame), Thread::startVirtualThread)
                .completeOnTimeout(List.of(), 2 * TIMEOUT_MILLIS, MILLISECONDS);
    }

    private List<byte[]> probeAndWait(Address address, byte[] frame) {
        var answers = address.lookUp(LOOKUP_PATIENCE).join().stream()
                .map(place -> exchange(place, frame))
                .toList();
        return answers.stream()
                .map(CompletableFuture::join)
                .filter(answer -> answer.length > 0)
                .toList();
    }

    /** No bytes stand for no answer. */
    private CompletableFuture<byte[]> exchange(InetSocketAddress address, byte[] frame) {
        var answer = new CompletableFuture<byte[]>().completeOnTimeout(new byte[0], TIMEOUT_MILLIS, MILLISECONDS);
        ChannelFuture connecting = dialer.connect(address);
        Channel channel = connecting.channel();
        connecting.addListener(_ -> thread.execute(() -> {
            if (channel.isActive()) {
                channel.pipeline().addLast(new AnswerReader(channel, answer));
                security.dial(channel, _ -> {});
                channel.writeAndFlush(Unpooled.wrappedBuffer(frame));
            } else {
                answer.complete(new byte[0]);
            }
        }));
        return answer.whenComplete((_, _) -> {
            if (channel.isRegistered()) { // Without a free descriptor there is no registered channel to close.
                channel.close();
            }
        });
    }

    private static final class AnswerReader extends FrameReader {
        private final CompletableFuture<byte[]> answer;

        AnswerReader(Channel channel, CompletableFuture<byte[]> answer) {
            super(channel, MAX_ANSWER_BYTES);
            this.answer = answer;
        }

        @Override
        protected void onFrame(byte[] frame, int length) {
            answer.complete(Arrays.copyOf(frame, length));
        }

        @Override
        protected void onOversizeFrame(long length) {
            end();
        }

        @Override
        protected void onClosed() {
            answer.complete(new byte[0]);
        }
    }
}
