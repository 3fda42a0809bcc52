package io.muster.server.net;

import io.muster.node.env.SegmentCounts;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Linux's options for lost packets. The numbers are those of {@code linux/tcp.h}. Another transport than epoll ignores them. */
public final class TcpLosses {
    private static final Logger LOG = LoggerFactory.getLogger(TcpLosses.class);
    private static final int IPPROTO_TCP = 6;
    private static final IntegerUnixChannelOption RTO_MIN_US =
            new IntegerUnixChannelOption("TCP_RTO_MIN_US", IPPROTO_TCP, 45);

    /** Just over the 40 ms for which the other end may put off its acknowledgement. */
    private static final int LEAST_TIMEOUT_MICROS = 50_000;

    // Fields of tcp_info, some of which Netty's own view lacks.
    private static final int TOTAL_RETRANS_AT = 100;
    private static final int DATA_SEGS_OUT_AT = 156;
    private static final int DSACK_DUPS_AT = 216;
    private static final RawUnixChannelOption INFO =
            new RawUnixChannelOption("TCP_INFO_RAW", IPPROTO_TCP, 11, DSACK_DUPS_AT + Integer.BYTES);

    private int sent;
    private int lost;

    /** A lost packet with none behind it would otherwise hold up a whole round for 200 ms. A listener passes this on. */
    public static void resendSooner(Channel channel) {
        try {
            channel.config().setOption(RTO_MIN_US, LEAST_TIMEOUT_MICROS);
        } catch (ChannelException e) {
            LOG.debug("TCP keeps its usual timer, as it must before Linux 6.15", e);
        }
    }

    /** Since the last call for this open connection. A segment that was sent again but came twice was only late. */
    public SegmentCounts take(Channel channel) {
        ByteBuffer info = channel.config().getOption(INFO);
        if (info == null) {
            return SegmentCounts.NONE;
        }
        info.clear().order(ByteOrder.nativeOrder());
        int sentBefore = sent;
        int lostBefore = lost;
        sent = info.getInt(DATA_SEGS_OUT_AT);
        lost = info.getInt(TOTAL_RETRANS_AT) - info.getInt(DSACK_DUPS_AT);
        return new SegmentCounts(Integer.toUnsignedLong(sent - sentBefore), lost - lostBefore); // The counters wrap.
    }
}
