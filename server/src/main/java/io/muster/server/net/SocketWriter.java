package io.muster.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes to the channels of one thread, straight to their sockets where it can. When thousands of connections take turns,
 * every object of a channel's pipeline and queue has left the cache, and passing through them costs a sixth of a relay's
 * time.
 */
public final class SocketWriter {
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(64 << 10);
    private final SendBuffer outbox = new SendBuffer();

    /** The channel's socket, if bytes may go to it as they are. */
    public static @Nullable Socket bareSocket(Channel channel) {
        return channel.pipeline().get(SslHandler.class) == null
                        && channel instanceof UnixChannel unix
                        && unix.fd() instanceof Socket socket
                ? socket
                : null;
    }

    /** Returns how many of the bytes the socket took. Its channel must have none queued. */
    public int writeBare(Socket socket, byte[] bytes, int length) throws IOException {
        // A closed socket's number may be another's by now.
        return length <= buffer.capacity() && socket.isOpen()
                ? socket.send(buffer.put(0, bytes, 0, length), 0, length)
                : 0;
    }

    /** Returns whether the channel is left with bytes queued. */
    public boolean write(Channel channel, byte[] bytes, int offset, int length) {
        outbox.add(bytes, offset, length);
        outbox.flushTo(channel);
        ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
        return queue == null || !queue.isEmpty();
    }
}
