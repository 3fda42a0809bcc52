package io.muster.server.redis;

import io.muster.server.net.KeepAlive;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** Makes sure, at regular checks, that the node would notice if the client of a waiting take had gone. */
final class WaitWatch {
    private static final int PATIENCE_CHECKS = 6;

    private final Channel channel;
    private KeepAlive keepAlive = KeepAlive.USUAL;
    private @Nullable AnyCall blindTo;
    private int blindChecks;

    WaitWatch(Channel channel) {
        this.channel = channel;
    }

    /**
     * Returns false if the take should be withdrawn.
     *
     * @param readsOn whether the node reads all that the client sends, behind which the end of its input would come
     */
    boolean check(@Nullable AnyCall underWay, boolean readsOn) {
        boolean takes = underWay != null && underWay.takes();
        KeepAlive wanted = takes ? KeepAlive.KEEN : KeepAlive.USUAL;
        if (wanted != keepAlive) {
            keepAlive = wanted;
            wanted.applyTo(channel);
        }
        AnyCall blind = takes && !readsOn ? underWay : null;
        blindChecks = blind != null && blind.equals(blindTo) ? blindChecks + 1 : 0;
        blindTo = blind;
        return blindChecks < PATIENCE_CHECKS;
    }
}
