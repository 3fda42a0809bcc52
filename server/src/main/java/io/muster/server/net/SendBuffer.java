package io.muster.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;

/** Bytes on their way to one socket, gathered so that a turn costs one write. Owned by the socket's thread. */
public final class SendBuffer {
    /** For clients. Otherwise the kernel takes megabytes for each connection, where they can be neither counted nor paced. */
    public static final long UNSENT_IN_KERNEL_BYTES = 256 << 10;

    /** Large sends are cut up, so that their memory comes from the pool and goes back as the socket drains. */
    private static final int MAX_CHUNK_BYTES = 256 << 10;

    private static final int MIN_CHUNK_BYTES = 256;

    private final ArrayDeque<ByteBuf> chunks = new ArrayDeque<>(2);
    private long bytes;

    public long bytes() {
        return bytes;
    }

    /** Adds the bytes behind their 32-bit length. */
    public void addFrame(byte[] source, int length) {
        ByteBuf last = chunks.peekLast();
        if (last == null || last.writableBytes() < Integer.BYTES) {
            last = addChunk(Integer.BYTES + length + bytes);
        }
        last.writeIntLE(length);
        bytes += Integer.BYTES;
        add(source, 0, length);
    }

    public void add(byte[] source, int offset, int length) {
        for (int at = 0; at < length; ) {
            ByteBuf last = chunks.peekLast();
            if (last == null || !last.isWritable()) {
                last = addChunk(Math.max(length - at, bytes + at));
            }
            int count = Math.min(length - at, last.writableBytes());
            last.writeBytes(source, offset + at, count);
            at += count;
        }
        bytes += length;
    }

    public void flushTo(Channel channel) {
        bytes = 0;
        for (ByteBuf chunk = chunks.poll(); chunk != null; chunk = chunks.poll()) {
            channel.write(chunk, channel.voidPromise());
        }
        channel.flush();
    }

    public void discard() {
        chunks.forEach(ByteBuf::release);
        chunks.clear();
        bytes = 0;
    }

    private ByteBuf addChunk(long wantedBytes) {
        chunks.add(Transport.BUFFERS.directBuffer(Math.clamp(wantedBytes, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES)));
        return chunks.getLast();
    }
}
