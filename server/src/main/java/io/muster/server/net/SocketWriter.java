package io.muster.server.net;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Payload;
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
    private final ResultFiles files;

    public SocketWriter(EventThread thread) {
        files = new ResultFiles(thread);
    }

    /** The channel's socket, if bytes may go to it as they are. */
    public static @Nullable Socket bareSocket(Channel channel) {
        return channel.pipeline().get(SslHandler.class) == null
                        && channel instanceof UnixChannel unix
                        && unix.fd() instanceof Socket socket
                ? socket
                : null;
    }

    /**
     * Returns how much the socket took of the head and then the result, which may be empty and never changes. Its channel
     * must have nothing queued.
     */
    public int writeBare(Socket socket, byte[] head, int headLength, ByteReader result) throws IOException {
        // A closed socket's number may be another's by now.
        if (headLength > buffer.capacity() || !socket.isOpen()) {
            return 0;
        }
        KernelFile file = files.fileOf(result, buffer);
        if (file != null) {
            return file.sendTo(socket, head, headLength);
        }
        int length = headLength + result.remaining();
        if (length > buffer.capacity()) {
            return HeapTransfers.write(socket, Payload.join(Payload.of(head, 0, headLength), Payload.of(result)));
        }
        buffer.put(0, head, 0, headLength).put(headLength, result.array(), result.position(), result.remaining());
        return socket.send(buffer, 0, length);
    }

    /** Writes what is left of the two after so many bytes. Returns whether the channel is left with bytes queued. */
    public boolean write(Channel channel, byte[] head, int headLength, ByteReader result, int written) {
        int ofHead = Math.min(written, headLength);
        outbox.add(head, ofHead, headLength - ofHead);
        outbox.add(result.array(), result.position() + written - ofHead, result.remaining() - (written - ofHead));
        outbox.flushTo(channel);
        ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
        return queue == null || !queue.isEmpty();
    }
}
