package io.muster.server.redis;

import io.muster.ext.redis.RedisError;
import io.muster.node.env.Inflow;
import io.muster.node.flow.Credits.Fill;
import io.muster.node.relay.Relay;
import io.muster.protocol.ByteWriter;
import io.muster.server.client.RelayHost;
import io.muster.server.net.DirectMemory;
import io.muster.server.net.DirectMemory.Use;
import io.muster.server.net.Fatal;
import io.muster.server.net.HeapMemory;
import io.muster.server.net.SendBuffer;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import java.io.IOException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a socket to its {@link RedisSession}, and bounds the memory between them. Owned by a relay's thread. */
public final class RedisConnection extends ChannelInboundHandlerAdapter
        implements RedisCaller.Owner, Departure.OpenConnection {
    static final int UNCOUNTED_BYTES = 16 << 10;
    static final String NO_MEMORY = "OOM this node's Redis connections hold too much; the outcome is unknown";

    private static final Logger LOG = LoggerFactory.getLogger(RedisConnection.class);
    private static final int READ_AHEAD_BYTES = 256 << 10;

    /** Generous, because clients such as redis-py write a whole pipeline before they read any of its replies. */
    private static final int MAX_UNSENT_BYTES = 32 << 20;

    /** Replies wait for the rest of a pipeline, to share a write, but only so many and so long. */
    private static final int FLUSH_BYTES = 16 << 10;

    private static final long FLUSH_MILLIS = 5;
    /** Words up to this size do not wait behind larger ones. */
    private static final int ORDINARY_WORD_BYTES = 1 << 20;

    private static final int READ_BYTES = 16 << 10;
    private static final int FIRST_READS_BYTES = 2 * READ_BYTES;
    private static final int MOST_READS_AT_ONCE = 32;
    private static final long CHECK_MILLIS = 500;
    private static final long SHRINK_AFTER_MILLIS = 1000;
    private static final int PATIENCE_CHECKS = 60;
    private static final int PATIENCE_CHECKS_WHILE_OTHERS_WAIT = 4;
    private static final int PATIENCE_CHECKS_WITH_READER = 8;

    private final RedisPort port;
    private final Channel channel;
    private final CommandDecoder decoder;
    private final ConnectionThread thread;
    private final ByteWriter replies = new ByteWriter();
    private final SendBuffer outbox = new SendBuffer();
    private final RedisSession conversation;
    private final FixedRecvByteBufAllocator reads = new FixedRecvByteBufAllocator(READ_BYTES);
    private final StallDetector silence = new StallDetector(1, PATIENCE_CHECKS);
    private final StallDetector slowInput = new StallDetector(READ_BYTES, PATIENCE_CHECKS_WHILE_OTHERS_WAIT);
    private final StallDetector slowOutput = new StallDetector(1, PATIENCE_CHECKS_WITH_READER);
    private final WaitWatch waitWatch;
    private final InputCredit input;
    private long repliesPutOffBefore;
    private boolean waitCheckDue;
    private boolean shrinkDue;
    private @Nullable RedisError lastWords;
    private boolean inputEnded;
    private boolean ending;
    private boolean flushDue;
    private boolean awaitsMemory;
    private @Nullable Future<?> nextCheck;
    private long reservedBytes;
    private long reservedReplyBytes;
    private long transferredBytes;

    /** Call it on the relay's thread. */
    public static void adopt(RedisPort port, Channel channel, RelayHost relay) {
        CommandDecoder decoder = new CommandDecoder();
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.pipeline().addLast(decoder, new RedisConnection(port, channel, decoder, relay));
    }

    private RedisConnection(RedisPort port, Channel channel, CommandDecoder decoder, RelayHost relay) {
        this.port = port;
        this.channel = channel;
        this.decoder = decoder;
        thread = new ConnectionThread(relay.thread(), this::fail);
        input = new InputCredit(port.input(), thread, this::advance);
        channel.config().setRecvByteBufAllocator(reads.maxMessagesPerRead(1));
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, SendBuffer.UNSENT_IN_KERNEL_BYTES);
        conversation = new RedisSession(
                port, new RedisCaller(relay.relay(), thread, port, this), replies, decoder::trust, this);
        waitWatch = new WaitWatch(channel, conversation);
    }

    @Override
    public void afterAnswer() {
        advance();
    }

    /** The latest reply carries a lease, which is given back unless it is written. */
    void flushOrElse(Runnable giveBack) {
        Departure.UnsentLease lease = channel::close;
        port.departure().onGranted(lease);
        flush();
        // This fails only if the reply's last byte never reached the socket, so the client cannot have had it.
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(written -> {
            if (written.isSuccess()) {
                port.departure().onSettled(lease);
            } else {
                thread.execute(giveBack);
                thread.execute(() -> port.departure().onSettled(lease));
            }
        });
    }

    @Override
    public void advanceSoon() {
        thread.execute(this::advance);
    }

    @Override
    public void endSoon() {
        thread.execute(this::end);
    }

    /** Commands that have overrun their share may be waiting for these very replies, which then go one at a time. */
    @Override
    public boolean hasRoomForReply(int bytes) {
        boolean fits = port.memory().hasRoomFor(bytes, unsentBytes() == 0 ? Fill.NEARLY_ALL : Fill.HALF)
                || (port.commands().isAbove(Fill.ALL) && !port.memory().isAbove(Fill.ALL));
        boolean room = fits && DirectMemory.OF_NODE.hasRoomFor(bytes, Use.PUT_OFF);
        if (!room && unsentBytes() == 0) {
            port.repliesPutOff().incrementAndGet();
        }
        return room && hasRoomForReplies();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        port.departure().onOpened(this);
        if (port.departure().isStopping()) {
            end();
        }
        watch();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof RedisRequest request) {
            transferredBytes += request.weight;
            conversation.add(request);
            if (!conversation.isAuthenticated()) {
                advance(); // So that a long command right behind AUTH is not taken for a stranger's.
            }
        } else {
            lastWords = (RedisError) message;
            inputEnded = true;
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (decoder.heldBytes() > 0 && channel instanceof EpollSocketChannel && channel.isActive()) {
            // Some clients send the rest of a command only once this part is acknowledged, which Linux puts off for 40
            // ms.
            channel.config().setOption(EpollChannelOption.TCP_QUICKACK, true);
        }
        advance();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent || event instanceof SslCloseCompletionEvent) {
            inputEnded = true;
            advance();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            thread.execute(this::advance);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        ending = true;
        conversation.close();
        port.departure().onClosed(this);
        port.memory().giveBack(reservedBytes + reservedReplyBytes);
        port.commands().giveBack(reservedBytes);
        input.holdOpen(0);
        input.hold(0, 0);
        reservedBytes = reservedReplyBytes = 0;
        if (nextCheck != null) {
            nextCheck.cancel(false);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error) {
            Fatal.halt(cause);
        } else if (cause instanceof IOException) {
            channel.close();
        } else {
            fail(cause);
        }
    }

    /** It sends no error, which could pass for the rest of a reply that was cut short. */
    private void fail(Throwable cause) {
        LOG.error("Closing a Redis connection, whose command failed unexpectedly", cause);
        lastWords = null;
        end();
    }

    private void advance() {
        if (ending) {
            return;
        }
        if (inputEnded) {
            conversation.takeNoMore("the client has closed its side of the connection");
        }
        if (port.departure().isStopping()) {
            conversation.beginNoMore(Departure.LEAVING);
        }
        if (input.transactionWaitsInVain() && !conversation.isAtLongExec()) {
            conversation.refuseTransaction();
        }
        boolean execWaits;
        do {
            if (replies.size() >= FLUSH_BYTES) {
                flush();
            }
            execWaits = conversation.isAtLongExec() && !input.tryCopy(countedBytes(0));
        } while (!ending && !execWaits && hasRoomForReplies() && conversation.step());
        if (ending) {
            return;
        }
        if (conversation.hasQuit() || (inputEnded && conversation.isIdle())) {
            end();
        } else if (!reserve()) {
            lastWords = new RedisError(NO_MEMORY);
            end();
        } else {
            flushSoon();
            channel.config().setAutoRead(!ending && wantsInput() && hasHeapToReadOn() && reserveAwaitedWord());
            if (execWaits && !ending && hasRoomForReplies()) {
                input.askForTurn();
                awaitMemory(false);
            }
        }
        if (port.departure().isStopping() && conversation.mayBeWaiting() && !waitWatch.looksForEndOfInput()) {
            port.departure().onCallsEnded(this); // A wait may never end, and needs no further call.
        }
        watch();
        watchWait();
        shrinkLater();
    }

    /** While memory is scarce, a client must read its replies before it gets more. */
    private boolean hasRoomForReplies() {
        long unsent = unsentBytes();
        return unsent == 0 || (unsent < MAX_UNSENT_BYTES && !port.memory().isAbove(Fill.HALF));
    }

    /**
     * Commands behind a wait stay in the socket, or they could fill the memory that the other parties need. Those behind a
     * take are read while memory is plentiful, since the end of the client's input would come behind them.
     */
    private boolean wantsInput() {
        if (!conversation.hasWaitAhead()) {
            return conversation.queuedBytes() < READ_AHEAD_BYTES;
        }
        return conversation.queuedBytes() + decoder.heldBytes() + decoder.awaitedBytes() < UNCOUNTED_BYTES
                || (waitWatch.looksForEndOfInput()
                        && port.commands().hasRoomFor(countedBytes(decoder.awaitedBytes()) - reservedBytes, Fill.HALF));
    }

    /** A connection with commands under way looks again as they are answered. Those behind a wait have their own bound. */
    private boolean hasHeapToReadOn() {
        boolean room = conversation.mayBeWaiting()
                || input.tryGrowTo(commandBytes(decoder.awaitedBytes()), conversation.isInTransaction());
        if (!room && conversation.isIdle()) {
            // What is left of its last command's reservation could keep the turn from ever coming.
            long unused = reservedBytes - countedBytes(0);
            port.memory().giveBack(unused);
            port.commands().giveBack(unused);
            reservedBytes -= unused;
            input.askForTurn();
            awaitMemory(false);
        }
        return room;
    }

    /**
     * A long word is read only once there is room for all of it, so that many at once slow down rather than fail. A
     * connection that holds much already reads on regardless, or several could wait for each other's memory.
     */
    private boolean reserveAwaitedWord() {
        long more = reservedBytes > FIRST_READS_BYTES ? 0 : countedBytes(decoder.awaitedBytes()) - reservedBytes;
        if (more > 0 && !tryAdmit(more)) {
            if (conversation.isIdle() && !input.hasTurn()) {
                input.askForTurn();
            }
            awaitMemory(true);
            return false;
        }
        reservedBytes += Math.max(0, more);
        reads.maxMessagesPerRead(Math.clamp(decoder.awaitedBytes() / READ_BYTES, 1, MOST_READS_AT_ONCE));
        return true;
    }

    private boolean tryAdmit(long bytes) {
        if (!DirectMemory.OF_NODE.hasRoomFor(bytes, Use.CLIENT)) {
            return false;
        }
        if (input.hasTurn()) {
            port.commands().take(bytes); // The other commands may be waiting for this one.
        } else if (!port.commands().tryTake(bytes, bytes <= ORDINARY_WORD_BYTES ? Fill.MOST : Fill.HALF)) {
            return false;
        }
        boolean admitted = HeapMemory.OF_NODE.tryAdmit(Inflow.REDIS_COMMAND, bytes)
                && port.memory().tryTake(bytes, Fill.ALL);
        if (!admitted) {
            port.commands().giveBack(bytes);
        }
        return admitted;
    }

    /** The turn comes by itself, so only a connection that lacks more than that makes others give way. */
    private void awaitMemory(boolean othersMustGiveWay) {
        if (!awaitsMemory) {
            awaitsMemory = true;
            int counted = othersMustGiveWay ? 1 : 0;
            port.waiting().addAndGet(counted);
            thread.after(Relay.TICK_MILLIS, () -> {
                awaitsMemory = false;
                advance();
                port.waiting().addAndGet(-counted);
            });
        }
    }

    private void flushSoon() {
        if (conversation.isIdle() || conversation.mayBeWaiting()) {
            flush();
        } else if (!flushDue && !replies.isEmpty()) {
            flushDue = true;
            thread.after(FLUSH_MILLIS, () -> {
                flushDue = false;
                flush();
            });
        }
    }

    /** Replies that find no room are dropped with their connection. Long results were fetched only once they had some. */
    private void flush() {
        int bytes = replies.size();
        if (bytes == 0) {
            return;
        }
        if (channel.isActive() && (bytes < FLUSH_BYTES || tryReserveReplies(bytes))) {
            transferredBytes += bytes;
            outbox.add(replies.array(), 0, bytes);
            replies.release();
            outbox.flushTo(channel);
        } else {
            replies.release();
            ending = true;
            channel.close();
        }
    }

    private boolean tryReserveReplies(int bytes) {
        long gone = Math.max(0, reservedReplyBytes - unsentBytes());
        boolean room = DirectMemory.OF_NODE.hasRoomFor(bytes, Use.CLIENT)
                && port.memory().tryTake(bytes - gone, Fill.ALL);
        reservedReplyBytes += room ? bytes - gone : 0;
        return room;
    }

    private void end() {
        if (ending) {
            return;
        }
        ending = true;
        conversation.close();
        port.departure().onCallsEnded(this);
        if (lastWords != null) {
            conversation.reply().error(lastWords.reply());
        }
        flush();
        LingeringClose.begin((SocketChannel) channel);
        watch();
    }

    private void watchWait() {
        if (!waitCheckDue && conversation.callUnderWay() != null) {
            waitCheckDue = true;
            thread.after(CHECK_MILLIS, this::checkWait);
        }
    }

    private void checkWait() {
        waitCheckDue = false;
        if (ending) {
            return;
        }
        boolean inOthersWay = reservedBytes > 0 && areOthersWaiting();
        String reason = waitWatch.check(
                channel.config().isAutoRead() && !inOthersWay, inOthersWay && reservedBytes > READ_AHEAD_BYTES);
        if (reason != null) {
            lastWords = new RedisError(reason);
            end();
        }
        advance();
    }

    private boolean areOthersWaiting() {
        return port.waiting().get() > 0 || input.keepsOthersFromTurn();
    }

    /** An idle connection is not counted, so it must hold next to nothing. */
    private void shrinkLater() {
        if (!shrinkDue && conversation.isIdle()) {
            shrinkDue = true;
            long before = transferredBytes;
            thread.after(SHRINK_AFTER_MILLIS, () -> {
                shrinkDue = false;
                if (transferredBytes != before) {
                    shrinkLater();
                } else if (!ending && conversation.isIdle()) {
                    conversation.shrink();
                }
            });
        }
    }

    private long unsentBytes() {
        return channel.isActive() ? channel.bytesBeforeWritable() : 0;
    }

    /** Covers what is held now, and keeps what has been reserved for the rest of a word. */
    private boolean reserve() {
        input.holdOpen(Math.max(0, conversation.transactionBytes() - UNCOUNTED_BYTES));
        input.hold(commandBytes(0), commandBytes(decoder.awaitedBytes()));
        long wanted = Math.clamp(reservedBytes, countedBytes(0), countedBytes(decoder.awaitedBytes()));
        long unsent = unsentBytes();
        long more = wanted - reservedBytes + unsent - reservedReplyBytes;
        // Slow readers cannot take the last of the memory from clients that keep up.
        if (more <= 0) {
            port.memory().giveBack(-more);
        } else if (!port.memory().tryTake(more, unsent > 0 ? Fill.NEARLY_ALL : Fill.ALL)) {
            return false;
        }
        port.commands().take(wanted - reservedBytes);
        reservedBytes = wanted;
        reservedReplyBytes = unsent;
        return true;
    }

    private long countedBytes(int awaitedBytes) {
        long held = decoder.heldBytes() + conversation.heldBytes();
        return Math.max(0, held + awaitedBytes - UNCOUNTED_BYTES);
    }

    /** The same without an open transaction that is within their total. */
    private long commandBytes(int awaitedBytes) {
        long open = input.lacksRoomToStayOpen() ? 0 : conversation.transactionBytes();
        return Math.max(0, countedBytes(awaitedBytes) - open);
    }

    /** Whether only the client can move things on, or it has gone or never said who it is. */
    private boolean needsProgress() {
        return inputEnded || ending || !conversation.isAuthenticated() || unsentBytes() > 0 || holdsUnfinishedInput();
    }

    /** Part of a command or of a transaction, whose rest is up to the client. */
    private boolean holdsUnfinishedInput() {
        return reservedBytes > 0 && !awaitsMemory && conversation.isIdle() && unsentBytes() == 0;
    }

    /** A trickle of input must not keep unread replies in memory for ever. */
    private long progress() {
        long unsent = unsentBytes();
        long unfinished = decoder.heldBytes();
        return transferredBytes + (unsent > READ_AHEAD_BYTES ? unfinished / READ_BYTES : unfinished) - unsent;
    }

    private void watch() {
        if (nextCheck != null || !channel.isActive() || !needsProgress()) {
            return;
        }
        silence.restart(progress());
        slowInput.restart(progress());
        slowOutput.restart(progress());
        nextCheck = thread.after(CHECK_MILLIS, this::checkProgress);
    }

    /** Long commands and replies are admitted a few at a time, so one that stalls must soon make way for those that wait. */
    private void checkProgress() {
        if (reservedReplyBytes > 0 || (input.hasTurn() && conversation.transactionBytes() > 0)) {
            advance(); // Replies may have been read or transactions ended, here or on other connections.
        }
        nextCheck = null;
        if (!channel.isActive() || !needsProgress()) {
            return;
        }
        boolean stalledInput = slowInput.hasStalled(progress(), holdsUnfinishedInput());
        long putOff = port.repliesPutOff().get();
        boolean holdsUpReplies =
                slowOutput.hasStalled(progress(), unsentBytes() > READ_AHEAD_BYTES) && putOff != repliesPutOffBefore;
        repliesPutOffBefore = putOff;
        if (silence.hasStalled(progress(), true) || holdsUpReplies) {
            channel.close();
        } else if (stalledInput && areOthersWaiting() && (input.hasTurn() || !isPausedInTransaction())) {
            giveWay();
        } else {
            nextCheck = thread.after(CHECK_MILLIS, this::checkProgress);
        }
    }

    private boolean isPausedInTransaction() {
        return conversation.transactionBytes() > 0 && decoder.heldBytes() + decoder.awaitedBytes() <= UNCOUNTED_BYTES;
    }

    private void giveWay() {
        input.onStall();
        if (!ending && isPausedInTransaction()) {
            conversation.refuseTransaction();
            advance();
        } else {
            channel.close();
        }
    }
}
