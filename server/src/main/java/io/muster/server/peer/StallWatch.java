package io.muster.server.peer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.muster.server.net.EventThread;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.IdentityHashMap;

/**
 * Closes connections whose packets the network is losing. TCP's retries back off, so a link would otherwise stay stuck
 * for seconds after its network has healed. {@code TCP_USER_TIMEOUT} would also end one whose reader has only paused.
 * Owned by the sockets' thread.
 */
final class StallWatch {
    /** Time for TCP's second retry to be answered. Closing has everything sent again, so mere congestion must not cause it. */
    private static final long STALLED_MILLIS = 800;

    private static final long SHORTEST_LOOK_MILLIS = 100;

    private final EventThread thread;
    private final EpollTcpInfo info = new EpollTcpInfo();
    /** The sockets that may have bytes unacknowledged, and since when. */
    private final IdentityHashMap<EpollSocketChannel, Long> owingSince = new IdentityHashMap<>();

    private long nextLookMillis;

    StallWatch(EventThread thread) {
        this.thread = thread;
    }

    void onWrite(Channel socket, long nowNanos) {
        if (socket instanceof EpollSocketChannel channel && !owingSince.containsKey(channel)) {
            if (owingSince.isEmpty()) {
                thread.after(STALLED_MILLIS, this::look);
            }
            owingSince.put(channel, nowNanos);
        }
    }

    private void look() {
        nextLookMillis = STALLED_MILLIS;
        long now = System.nanoTime();
        owingSince
                .entrySet()
                .removeIf(owing -> !goesOnOwing(owing.getKey(), NANOSECONDS.toMillis(now - owing.getValue())));
        if (!owingSince.isEmpty()) {
            thread.after(Math.max(nextLookMillis, SHORTEST_LOOK_MILLIS), this::look);
        }
    }

    private boolean goesOnOwing(EpollSocketChannel channel, long watchedMillis) {
        if (!channel.isActive()) {
            return false;
        }
        channel.tcpInfo(info);
        long silentMillis = Math.min(info.lastAckRecv(), watchedMillis);
        if (hasLostRetry(info.retransmits(), info.probes()) && silentMillis >= STALLED_MILLIS) {
            channel.config().setSoLinger(0); // Or the kernel would go on trying, and deliver stale packets much later.
            thread.execute(channel::close);
            return false;
        }
        if (info.unacked() > 0) {
            nextLookMillis = Math.min(nextLookMillis, STALLED_MILLIS - silentMillis);
        }
        return info.unacked() > 0 || info.backoff() > 0 || info.probes() > 0;
    }

    /**
     * The latest retry may still be on its way. A reader that has paused closes its window, and is sent probes instead.
     * Its kernel answers only one of those in half a second ({@code tcp_invalid_ratelimit}), so it may have ignored another.
     */
    static boolean hasLostRetry(int retransmits, int unansweredProbes) {
        return retransmits > 1 || unansweredProbes > 2;
    }
}
