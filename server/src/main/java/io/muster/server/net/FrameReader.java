package io.muster.server.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a socket's bytes into frames, each preceded by its 32-bit length. Every byte is copied once, into an array that
 * the subclass chooses. If the subclass replaces itself in the pipeline, its successor gets the rest of the bytes.
 */
public abstract class FrameReader extends ChannelInboundHandlerAdapter {
    /** Closing with unread input resets the connection, and the other side may then never see our last words. */
    private static final int LINGER_SECONDS = 2;

    /** Once the other side has hung up, Netty reads all that the socket holds, even from a channel that is paused. */
    private static final int MOST_BYTES_HELD_BACK = 256 << 10;

    private final Channel channel;
    private final int maxFrameBytes;
    private final ArrayDeque<ByteBuf> heldBack = new ArrayDeque<>(0);
    private int length;
    private int lengthBytesRead;
    private byte @Nullable [] frame;
    private int filled;
    private boolean ending;

    protected FrameReader(Channel channel, int maxFrameBytes) {
        this.channel = channel;
        this.maxFrameBytes = maxFrameBytes;
    }

    @Override
    public final void handlerAdded(ChannelHandlerContext context) {
        if (channel.config().getRecvByteBufAllocator() instanceof SharedReadBuffer shared) {
            shared.readFor(this);
        }
    }

    /** How far it may read past the frame that it has an array for. What it then cannot take is held on the heap. */
    protected int readAheadBytes() {
        return SharedReadBuffer.BYTES;
    }

    /** Whether it gets the rest of a frame by {@link #readIntoFrame}. */
    protected boolean readsRestItself() {
        return false;
    }

    final int mostToRead() {
        return readAheadBytes() + (frame == null || readsRestItself() ? 0 : length - filled);
    }

    /**
     * An array of at least this length for the next frame, or null to hold the input back until {@link #readHeldBack}.
     * A shorter one gets the frame's start, and the rest is dropped.
     *
     * @param arrived whether all its bytes are here, so that {@link #onFrame} follows at once
     */
    protected byte @Nullable [] arrayFor(int frameLength, boolean arrived) {
        return new byte[frameLength];
    }

    protected abstract void onFrame(byte[] bytes, int frameLength);

    protected abstract void onOversizeFrame(long frameLength);

    protected abstract void onClosed();

    public final Channel channel() {
        return channel;
    }

    /** How much of the current frame has come. */
    protected final int filled() {
        return filled;
    }

    /** Lets go of the current frame's array. {@link #arrayFor} is asked again, and must give one with the same start. */
    protected final void dropArray() {
        frame = null;
    }

    protected final boolean isEnding() {
        return ending;
    }

    /** Tells the other side why, and closes. */
    public final void refuse(Status status, String reason) {
        channel.write(Unpooled.wrappedBuffer(goodbye(status, reason)));
        end();
    }

    public static byte[] goodbye(Status status, String reason) {
        ByteWriter goodbye = new ByteWriter();
        int begun = Frames.begin(goodbye, Frames.GOODBYE);
        goodbye.raw(status.result(reason)).endSection(begun);
        return goodbye.toArray();
    }

    /** Ignores all further input, and closes once what was written has gone out. */
    public final void end() {
        if (ending) {
            return;
        }
        ending = true;
        frame = null;
        channel.config().setAutoRead(true);
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> ((SocketChannel) channel).shutdownOutput());
        Future<?> deadline = channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, SECONDS);
        channel.closeFuture().addListener(_ -> deadline.cancel(false));
    }

    /**
     * Reads more of the current frame, past the channel and with no copy, and returns how much that was. It
     * does nothing unless the frame has an array that is long enough.
     */
    protected final int readIntoFrame(Socket socket) {
        byte[] target = frame;
        if (target == null || target.length < length || !heldBack.isEmpty()) {
            return 0;
        }
        int count = HeapTransfers.read(socket, target, filled, length - filled);
        filled += count;
        if (filled == length) {
            deliver(target);
        }
        return count;
    }

    /** Goes on with the input that was held back. */
    protected final void readHeldBack() {
        ChannelHandlerContext context = channel.pipeline().context(this);
        while (!heldBack.isEmpty() && consume(context, heldBack.peek())) {
            heldBack.remove();
        }
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf in = (ByteBuf) message;
        if (!heldBack.isEmpty() || !consume(context, in)) {
            if (heldBack.stream().mapToInt(ByteBuf::readableBytes).sum() < MOST_BYTES_HELD_BACK) {
                // A copy, since the buffer that was read into is large however little it holds.
                heldBack.add(Unpooled.copiedBuffer(in));
            } else {
                ending = true;
                channel.close();
            }
            in.release();
        }
    }

    /** Returns false, and keeps the buffer, if some of it has to wait. */
    private boolean consume(ChannelHandlerContext context, ByteBuf in) {
        while (!ending && readLength(in)) {
            if (length < 0 || length > maxFrameBytes) {
                onOversizeFrame(Integer.toUnsignedLong(length));
                break;
            }
            byte[] target = frame != null ? frame : arrayFor(length, in.readableBytes() >= length);
            if (target == null) {
                return false;
            }
            int count = Math.min(length - filled, in.readableBytes());
            int kept = Math.clamp(target.length - filled, 0, count);
            in.readBytes(target, Math.min(filled, target.length), kept).skipBytes(count - kept);
            filled += count;
            if (filled < length) {
                frame = target;
                break;
            }
            deliver(target);
            if (context.isRemoved()) {
                context.fireChannelRead(in);
                return true;
            }
        }
        in.release();
        return true;
    }

    private boolean readLength(ByteBuf in) {
        if (lengthBytesRead == 0 && in.readableBytes() >= Integer.BYTES) {
            length = in.readIntLE();
            lengthBytesRead = Integer.BYTES;
        }
        while (lengthBytesRead < Integer.BYTES && in.isReadable()) {
            length |= in.readUnsignedByte() << (Byte.SIZE * lengthBytesRead++);
        }
        return lengthBytesRead == Integer.BYTES;
    }

    private void deliver(byte[] whole) {
        int wholeLength = length;
        frame = null;
        length = 0;
        lengthBytesRead = 0;
        filled = 0;
        onFrame(whole, wholeLength);
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        ending = true;
        frame = null;
        heldBack.forEach(ByteBuf::release);
        heldBack.clear();
        onClosed();
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException) {
            context.close();
        } else {
            Fatal.halt(cause);
        }
    }
}
