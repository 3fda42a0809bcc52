package io.muster.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Has a plain connection read into its thread's one buffer, which so stays in the cache and can be large. Only for a
 * {@link FrameReader}, which is done with the bytes when it returns. TLS keeps them.
 */
public final class SharedReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
    public static final int BYTES = 256 << 10;

    public static final int READS_AT_ONCE = 4;
    private static final int TLS_READS_AT_ONCE = 16;
    private static final FastThreadLocal<ByteBuf> BUFFER = new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
            return Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(BYTES)));
        }
    };

    private @Nullable FrameReader reader;

    /** Call it once the channel has its handlers and before its first read, which fixes its buffers. */
    public static void installIfPlain(Channel channel, int tlsReadBytes) {
        channel.config()
                .setRecvByteBufAllocator(
                        channel.pipeline().first() instanceof FrameReader
                                ? new SharedReadBuffer()
                                : new FixedRecvByteBufAllocator(tlsReadBytes).maxMessagesPerRead(TLS_READS_AT_ONCE));
    }

    /** Reads as the reader's channel would. The buffer is empty if nothing has come, and null once the other side has hung up. */
    public static @Nullable ByteBuf read(Socket socket, FrameReader reader) throws IOException {
        ByteBuf buffer = BUFFER.get();
        int start = BYTES - Math.min(BYTES, reader.mostToRead());
        int count = socket.recv(buffer.internalNioBuffer(0, BYTES), start, BYTES);
        return count < 0 ? null : buffer.setIndex(start, start + count);
    }

    private SharedReadBuffer() {
        super(READS_AT_ONCE);
    }

    void readFor(FrameReader latest) {
        reader = latest;
    }

    @Override
    @SuppressWarnings("deprecation") // Netty's own signature.
    public Handle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public ByteBuf allocate(ByteBufAllocator pool) {
                int start = BYTES - guess();
                return BUFFER.get().setIndex(start, start);
            }

            @Override
            public int guess() {
                return reader == null ? BYTES : Math.min(BYTES, reader.mostToRead());
            }
        };
    }
}
