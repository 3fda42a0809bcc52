package io.muster.server.redis;

import io.muster.server.net.KeepAlive;
import io.netty.channel.Channel;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks a connection's waiting call at intervals: that its client would be missed if it went, and that it keeps nobody out. */
final class WaitWatch {
    private static final int PATIENCE_CHECKS = 6;

    private final Channel channel;
    private final RedisSession conversation;
    private KeepAlive keepAlive = KeepAlive.USUAL;
    private int blindChecks;
    private int checksWithoutRoom;
    private @Nullable AnyCall watched;

    WaitWatch(Channel channel, RedisSession conversation) {
        this.channel = channel;
        this.conversation = conversation;
    }

    boolean looksForEndOfInput() {
        AnyCall call = conversation.callUnderWay();
        return call != null && call.target.takes();
    }

    /**
     * Returns why the connection must end, or null if it need not.
     *
     * @param readsOn whether the node reads all that the client sends, behind which the end of its input would come
     * @param keepsOthersOut whether it holds much that other connections are waiting for
     */
    @Nullable
    String check(boolean readsOn, boolean keepsOthersOut) {
        KeepAlive wanted = conversation.mayTake() ? KeepAlive.KEEN : KeepAlive.USUAL;
        if (wanted != keepAlive) {
            keepAlive = wanted;
            wanted.applyTo(channel);
        }
        AnyCall call = conversation.callUnderWay();
        boolean same = Objects.equals(call, watched);
        watched = call;
        if (call == null) {
            return null;
        }
        if (!conversation.isAuthenticated()) {
            return RedisSession.TOKEN_WITHDRAWN;
        }
        blindChecks = same && call.target.takes() && !readsOn ? blindChecks + 1 : 0;
        if (blindChecks >= PATIENCE_CHECKS) {
            conversation.withdraw("the node has no room for all that was sent behind this call");
        }
        // What was read behind an earlier take may now lie behind a wait that is never withdrawn.
        boolean isStuck = keepsOthersOut && call.target.mayWait() && !call.target.takes();
        checksWithoutRoom = (conversation.tryPark() && !isStuck) || !same ? 0 : checksWithoutRoom + 1;
        return checksWithoutRoom < PATIENCE_CHECKS ? null : RedisConnection.NO_MEMORY;
    }
}
