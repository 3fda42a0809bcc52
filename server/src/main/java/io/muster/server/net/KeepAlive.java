package io.muster.server.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.nio.NioChannelOption;
import jdk.net.ExtendedSocketOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** TCP's keepalive finds a machine that has vanished, which Redis clients have no other way to show. */
public enum KeepAlive {
    USUAL(10, 5, 3),
    /** Ends the connection after eight seconds without a packet. */
    KEEN(3, 1, 5);

    private static final Logger LOG = LoggerFactory.getLogger(KeepAlive.class);

    private final int afterSeconds;
    private final int everySeconds;
    private final int probes;

    KeepAlive(int afterSeconds, int everySeconds, int probes) {
        this.afterSeconds = afterSeconds;
        this.everySeconds = everySeconds;
        this.probes = probes;
    }

    /** Each transport ignores the other's options. */
    public void applyTo(Channel channel) {
        ChannelConfig config = channel.config();
        try {
            config.setOption(ChannelOption.SO_KEEPALIVE, true);
            config.setOption(EpollChannelOption.TCP_KEEPIDLE, afterSeconds);
            config.setOption(EpollChannelOption.TCP_KEEPINTVL, everySeconds);
            config.setOption(EpollChannelOption.TCP_KEEPCNT, probes);
            // No probe is sent while bytes are unacknowledged.
            config.setOption(
                    EpollChannelOption.TCP_USER_TIMEOUT,
                    this == KEEN ? (int) SECONDS.toMillis(afterSeconds + (long) probes * everySeconds) : 0);
            config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), afterSeconds);
            config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), everySeconds);
            config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), probes);
        } catch (ChannelException e) {
            LOG.debug("A connection ended before it was set up", e); // Its next read will fail too.
        }
    }
}
