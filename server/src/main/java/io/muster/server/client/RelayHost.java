package io.muster.server.client;

import io.muster.node.relay.Relay;
import io.muster.node.relay.Role;
import io.muster.server.net.EventThread;
import io.muster.server.net.SharedReadBuffer;
import io.muster.server.net.SocketWriter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs one relay and its clients' connections on a thread. */
public final class RelayHost {
    /** The most that one read takes over TLS, or while room is short. Netty's per-thread caches keep buffers up to this size. */
    public static final int READ_BYTES = 32 << 10;

    /** How long a client may say nothing before its connection is closed. */
    public static final long IDLE_MILLIS = 90_000;

    /** A call can fall due sooner than it was going to, when another relay sends its own. */
    private static final long LONGEST_ALARM_NANOS = 500_000;

    private final Relay relay;
    private final EventThread thread;
    private final ClientMemory memory;
    private final Function<String, @Nullable Role> authenticate;
    private final byte[] scratch = new byte[SharedReadBuffer.BYTES];
    private final SocketWriter writer;
    private final long idleMillis;
    private boolean tickDue;
    private boolean restingTickDue;
    private boolean alarmSet;

    public RelayHost(
            Relay relay,
            EventThread thread,
            ClientMemory memory,
            Function<String, @Nullable Role> authenticate,
            long idleMillis) {
        this.idleMillis = idleMillis;
        this.relay = relay;
        this.thread = thread;
        writer = new SocketWriter(thread);
        this.memory = memory;
        this.authenticate = authenticate;
    }

    public Relay relay() {
        return relay;
    }

    public EventThread thread() {
        return thread;
    }

    /** Puts a client's connection in place of the handler that read its first frame. */
    public void adopt(Channel channel, ChannelHandler greeter, byte[] hello, int length, boolean affordable) {
        ClientConnection connection =
                new ClientConnection(channel, this, memory, affordable, socket -> relay.open(socket, authenticate));
        channel.pipeline().replace(greeter, null, connection);
        connection.readDirectly();
        connection.onFrame(hello, length);
    }

    /** Returns whether the relay has work left. */
    public boolean turn() {
        boolean more = relay.turn();
        if (!tickDue && relay.needsTicks()) {
            tickDue = true;
            thread.after(Relay.TICK_MILLIS, () -> tickDue = false);
        } else if (!tickDue && !restingTickDue && relay.hasPending()) {
            restingTickDue = true;
            thread.after(Relay.RESTING_TICK_MILLIS, () -> restingTickDue = false);
        }
        wakeWithin(relay.nanosUntilDue());
        return more;
    }

    /** An alarm that is early does no harm, so one that is set is kept. */
    private void wakeWithin(long nanos) {
        if (nanos > 0 && nanos != Long.MAX_VALUE && !alarmSet) {
            alarmSet = true;
            thread.afterNanos(Math.min(nanos, LONGEST_ALARM_NANOS), () -> alarmSet = false);
        }
    }

    boolean isShortOfRoom() {
        return memory.halfReceived.hasLine() || relay.isHoldingBack();
    }

    long idleMillis() {
        return idleMillis;
    }

    SocketWriter writer() {
        return writer;
    }

    /** Holds a frame that arrived whole, for as long as the relay takes to copy it. */
    byte[] scratch() {
        return scratch;
    }
}
