package io.muster.server.client;

import io.muster.node.bulk.BulkLimits;
import io.muster.node.bulk.Inlet;
import io.muster.node.env.Inflow;
import io.muster.node.flow.Credits.Fill;
import io.muster.node.relay.Connection;
import io.muster.node.relay.Session;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Limits;
import io.muster.protocol.Status;
import io.muster.server.net.DirectMemory;
import io.muster.server.net.DirectMemory.Use;
import io.muster.server.net.DirectReads;
import io.muster.server.net.FrameCredit;
import io.muster.server.net.FrameReader;
import io.muster.server.net.HeapMemory;
import io.muster.server.net.SendBuffer;
import io.muster.server.net.SharedReadBuffer;
import io.muster.server.net.SocketWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.unix.Socket;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Joins a client's socket to its session in the relay. A client that does not read its replies is not read from, and
 * one that holds memory without making progress is closed; it loses nothing, as it can send its calls again. Owned by
 * the relay's thread.
 */
final class ClientConnection extends FrameReader implements Connection, DirectReads.Reader {
    /** A half-received frame up to this size is not worth counting. */
    private static final int SMALL_FRAME_BYTES = 16 << 10;

    /** Replies up to this size, such as histograms, do not wait behind larger ones. */
    private static final int ORDINARY_FRAME_BYTES = 1 << 20;

    /** So much of a bulk frame is read before its length is known, and is copied. */
    private static final int BULK_HEAD_BYTES = 1 << 10;

    private static final int MOST_BULK_AT_ONCE = 4 << 20;
    private static final int MOST_BYTES_BEHIND = 4 << 20;

    /**
     * After a reply that took longer, as at a barrier, Linux stops expecting replies and acknowledges the next call with a
     * packet of its own, unless it is told not to.
     */
    private static final long DELAYED_ACK_NANOS = 40_000_000;

    // Linux's numbers. The channel's own option would wait for several objects that have left the cache.
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_QUICKACK = 12;

    private static final ByteReader NO_RESULT = new ByteReader(new byte[0]);
    private static final long WATCH_MILLIS = 1000;
    private static final int PROGRESS_BYTES = 16 << 10;
    private static final int PATIENCE_WATCHES = 15;
    private static final int PATIENCE_WATCHES_WHEN_SCARCE = 2;

    /** A frozen worker may yet find its replies in its socket, so it is waited for this many times longer. */
    private static final int PATIENCE_WITH_CALLS = 6;

    private final RelayHost host;
    private final ClientMemory memory;
    private final @Nullable Socket bareSocket;
    private final Session session;
    private final boolean affordable;
    private final @Nullable SocketAddress localAddress;
    private final @Nullable SocketAddress remoteAddress;
    private final FrameCredit arriving;
    private @Nullable ChannelHandlerContext context;
    private boolean channelHasQueue;
    private boolean paused;
    private boolean isDropped;
    private boolean readsBulk;
    private boolean hasInvitedBulk;
    private @Nullable Future<?> reassurance;
    private long backlogBytes;
    private long transferredBytes;
    private long heardAt;
    private boolean watched;
    private Future<?> silenceCheck;

    ClientConnection(
            Channel channel,
            RelayHost host,
            ClientMemory memory,
            boolean affordable,
            Function<Connection, Session> open) {
        super(channel, Limits.MAX_FRAME_BYTES);
        this.host = host;
        this.memory = memory;
        this.affordable = affordable;
        arriving = new FrameCredit(host.thread());
        localAddress = channel.localAddress();
        remoteAddress = channel.remoteAddress();
        bareSocket = SocketWriter.bareSocket(channel);
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, SendBuffer.UNSENT_IN_KERNEL_BYTES);
        session = open.apply(this);
        silenceCheck = checkSilenceLater();
    }

    @Override
    protected byte @Nullable [] arrayFor(int length, boolean arrived) {
        if (paused || arriving.isInLine()) {
            return null;
        }
        if (length > memory.limits.frameBytes()) {
            return new byte[SMALL_FRAME_BYTES];
        }
        if (session.isBulk(length)) {
            readsBulk = true;
            return session.arrayForBulk(length);
        }
        if (arrived) {
            return host.scratch();
        }
        return length <= SMALL_FRAME_BYTES || arriving.isHeld() || reserve(length) ? new byte[length] : null;
    }

    /** Call it once the connection is in its pipeline. */
    void readDirectly() {
        context = channel().pipeline().context(this);
        if (bareSocket != null) {
            DirectReads.enable(channel(), this);
        }
    }

    @Override
    public long touch(int depth) {
        return switch (depth) {
            case 0 -> heardAt + (bareSocket == null ? 0 : 1);
            case 1 ->
                session.touch(0)
                        + (bareSocket == null ? 0 : bareSocket.intValue())
                        + (arriving.isInLine() ? 1 : 0)
                        + (context == null || context.isRemoved() ? 1 : 0);
            default -> session.touch(1);
        };
    }

    @Override
    public boolean readSocket() {
        Socket socket = Objects.requireNonNull(bareSocket);
        ChannelHandlerContext own = Objects.requireNonNull(context);
        try {
            for (int reads = 0; reads < SharedReadBuffer.READS_AT_ONCE; reads++) {
                // A closed socket's number may be another's by now.
                ByteBuf in = takesInput() && socket.isOpen() ? SharedReadBuffer.read(socket, this) : null;
                if (in == null) {
                    return reads > 0;
                }
                boolean isDrained = in.isWritable();
                channelRead(own, in);
                if (isDrained) {
                    break;
                }
            }
        } catch (IOException | RuntimeException | Error e) {
            exceptionCaught(own, e);
        }
        return true;
    }

    @Override
    public void onBulkInvited() {
        hasInvitedBulk = bareSocket != null;
    }

    @Override
    public boolean expectsBulk() {
        return (hasInvitedBulk || readsBulk) && !isEnding();
    }

    @Override
    public int readBulk() {
        Socket socket = Objects.requireNonNull(bareSocket);
        ChannelHandlerContext own = Objects.requireNonNull(context);
        int total = 0;
        try {
            while (total < MOST_BULK_AT_ONCE && expectsBulk() && takesInput() && socket.isOpen()) {
                int count = readIntoFrame(socket);
                if (count == 0) {
                    ByteBuf in = SharedReadBuffer.read(socket, this);
                    if (in == null || !in.isReadable()) {
                        return in == null ? -1 : total;
                    }
                    count = in.readableBytes();
                    channelRead(own, in);
                }
                total += count;
            }
        } catch (IOException | RuntimeException | Error e) {
            exceptionCaught(own, e);
        }
        return total;
    }

    @Override
    protected int readAheadBytes() {
        if (hasInvitedBulk) {
            return BULK_HEAD_BYTES;
        }
        return host.isShortOfRoom() ? RelayHost.READ_BYTES : SharedReadBuffer.BYTES;
    }

    @Override
    protected void onFrame(byte[] bytes, int length) {
        transferredBytes += length;
        heardAt = System.nanoTime();
        hasInvitedBulk = false;
        if (readsBulk) {
            readsBulk = false;
            session.onBulkFilled();
        } else if (bytes.length < length) {
            session.refuseForSize(bytes, length);
        } else if (bytes.length == length && bytes != host.scratch()) {
            session.take(bytes);
        } else {
            session.receive(bytes, 0, length);
        }
        if (!paused) {
            arriving.release();
        }
    }

    @Override
    public void pause() {
        paused = true;
        if (readsBulk) {
            dropArray();
        }
        readIfAble();
    }

    @Override
    public void resume() {
        paused = false;
        arriving.release();
        readHeldBack();
        readIfAble();
    }

    @Override
    protected void onOversizeFrame(long length) {
        refuse(Status.TOO_LARGE, "a frame of " + length + " bytes is over the limit of " + Limits.MAX_FRAME_BYTES);
    }

    @Override
    protected void onClosed() {
        silenceCheck.cancel(false);
        arriving.release();
        memory.unsent.giveBack(backlogBytes);
        backlogBytes = 0;
        if (isDropped) {
            session.closed();
        } else {
            session.closedByClient();
        }
    }

    /** The node ends the connection by itself, which says nothing of whether its client lives. */
    private void drop() {
        isDropped = true;
        channel().close();
    }

    @Override
    public void send(byte[] frames, int length) {
        send(frames, length, NO_RESULT);
    }

    @Override
    public void send(ByteWriter head, ByteReader result) {
        send(head.array(), head.size(), result);
    }

    private void send(byte[] head, int headLength, ByteReader result) {
        if (isEnding()) {
            return;
        }
        int length = headLength + result.remaining();
        transferredBytes += length;
        try {
            int written = bareSocket == null || channelHasQueue
                    ? 0
                    : host.writer().writeBare(bareSocket, head, headLength, result);
            if (channelHasQueue && !DirectMemory.OF_NODE.hasRoomFor(length, Use.CLIENT)) {
                drop();
            } else if (written < length && channel().isActive()) {
                channelHasQueue = host.writer().write(channel(), head, headLength, result, written);
                countBacklog();
            }
            if (bareSocket != null && System.nanoTime() - heardAt > DELAYED_ACK_NANOS && bareSocket.isOpen()) {
                bareSocket.setIntOpt(IPPROTO_TCP, TCP_QUICKACK, 0);
            }
        } catch (IOException | ChannelException e) {
            channel().close();
        }
    }

    @Override
    public boolean hasRoomFor(int bytes) {
        // Slow readers cannot take the last of the room from a client that keeps up.
        Fill fill = backlogBytes == 0 && bytes <= ORDINARY_FRAME_BYTES ? Fill.NEARLY_ALL : Fill.MOST;
        boolean isBare = bareSocket != null && !channelHasQueue && bareSocket.isOpen();
        return (isBare || (channel().isActive() && channel().bytesBeforeWritable() <= MOST_BYTES_BEHIND))
                && memory.unsent.hasRoomFor(bytes, fill)
                && DirectMemory.OF_NODE.hasRoomFor(bytes, Use.PUT_OFF);
    }

    @Override
    public BulkLimits limits() {
        return memory.limits;
    }

    @Override
    public boolean tryAdmit(int bytes) {
        return HeapMemory.OF_NODE.tryAdmit(Inflow.CLIENTS_CALL, bytes);
    }

    @Override
    public @Nullable String loopbackAddress() {
        return localAddress instanceof InetSocketAddress local
                        && local.getAddress().isLoopbackAddress()
                ? NetUtil.toSocketAddressString(NetUtil.toAddressString(local.getAddress()), local.getPort())
                : null;
    }

    @Override
    public String source() {
        return remoteAddress instanceof InetSocketAddress remote
                ? NetUtil.toSocketAddressString(remote)
                : "this machine";
    }

    @Override
    public boolean isAffordable() {
        return affordable;
    }

    @Override
    public int unfinishedFrameBytes() {
        return filled();
    }

    @Override
    public boolean isBehind() {
        return backlogBytes > 0;
    }

    @Override
    public void close() {
        end();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel().isWritable()) {
            countBacklog();
        }
    }

    /** A client that has vanished sends nothing more. One that was only idle or frozen connects again. */
    private Future<?> checkSilenceLater() {
        return host.thread().after(host.idleMillis() / 4, () -> {
            long patience = host.idleMillis() * (session.awaitsAnswers() ? PATIENCE_WITH_CALLS : 1);
            boolean inTransfer = paused || readsBulk || arriving.isInLine() || holdsMemory();
            if (!inTransfer && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - heardAt) >= patience) {
                drop();
            } else {
                silenceCheck = checkSilenceLater();
            }
        });
    }

    private void countBacklog() {
        long backlog = channel().isActive() ? channel().bytesBeforeWritable() : 0;
        if (backlog == backlogBytes) {
            return;
        }
        if (backlog < backlogBytes) {
            memory.unsent.giveBack(backlogBytes - backlog);
        } else if (!memory.unsent.tryTake(backlog - backlogBytes, Fill.ALL)) {
            drop();
            return;
        }
        backlogBytes = backlog;
        readIfAble();
        watch();
    }

    /** Returns false if the frame must wait for its turn. */
    private boolean reserve(int length) {
        if (arriving.take(memory.halfReceived, length, Fill.ALL, false, this::onReserved)) {
            watch();
            return true;
        }
        readIfAble();
        reassurance = host.thread().every(Inlet.REASSURE_EVERY_MILLIS, session::reassure);
        return false;
    }

    private void onReserved() {
        Objects.requireNonNull(reassurance).cancel(false);
        if (isEnding()) {
            arriving.release();
        } else {
            watch();
            readHeldBack();
            readIfAble();
        }
    }

    private void readIfAble() {
        channel().config().setAutoRead(takesInput());
    }

    private boolean takesInput() {
        return isEnding() || (!paused && !arriving.isInLine() && backlogBytes == 0);
    }

    /** Whether it is up to the client to move on. */
    private boolean holdsMemory() {
        return (arriving.isHeld() && !paused) || backlogBytes > 0;
    }

    private long progress() {
        return transferredBytes + filled() - backlogBytes;
    }

    private void watch() {
        if (!watched && holdsMemory()) {
            watched = true;
            checkLater(progress(), 1);
        }
    }

    private void checkLater(long progressBefore, int watches) {
        host.thread().after(WATCH_MILLIS, () -> {
            countBacklog();
            boolean scarce = arriving.isHeld()
                    ? memory.halfReceived.isAbove(Fill.HALF)
                    : memory.unsent.isAbove(Fill.HALF) || DirectMemory.OF_NODE.isScarce();
            if (!holdsMemory()) {
                watched = false;
            } else if (progress() - progressBefore >= PROGRESS_BYTES) {
                checkLater(progress(), 1);
            } else if (watches < (scarce ? PATIENCE_WATCHES_WHEN_SCARCE : PATIENCE_WATCHES)) {
                checkLater(progressBefore, watches + 1);
            } else {
                drop();
            }
        });
    }
}
