package io.muster.node.relay;

import io.muster.node.flow.Credits;
import io.muster.node.flow.Credits.Fill;
import org.jspecify.annotations.Nullable;

/**
 * The credits that one relay draws on. Those for ordinary calls are its own, so that relays do not contend for each call.
 * Those for bulk and for waits are the node's, since one connection may need all of them.
 */
final class RelayShares {
    private final Credits reserve = new Credits(0);
    private final Credits common = new Credits(0);
    private final Credits deep = new Credits(0);
    private final Credits bulk;
    private final Credits waiting;

    RelayShares(Credits bulk, Credits waiting) {
        this.bulk = bulk;
        this.waiting = waiting;
    }

    void setDeepLimit(long bytes) {
        deep.setLimit(bytes);
    }

    void setOwnUnit(long bytes) {
        reserve.setLimit(bytes / 2);
        common.setLimit(bytes);
    }

    Credits of(Share share) {
        return switch (share) {
            case RESERVE -> reserve;
            case COMMON -> common;
            case DEEP -> deep;
            case BULK -> bulk;
            case WAITING -> waiting;
        };
    }

    /** Charges what it now weighs to this share, in place of its last charge. */
    void charge(Charged kept, Share share) {
        int weight = kept.weight();
        if (share == kept.share) {
            of(share).take(weight - kept.chargedBytes);
        } else {
            of(share).take(weight);
            of(kept.share).giveBack(kept.chargedBytes);
            kept.share = share;
        }
        kept.chargedBytes = weight;
    }

    void release(Charged kept) {
        of(kept.share).giveBack(kept.chargedBytes);
        kept.chargedBytes = 0;
    }

    /** The share that one more call may enter at once, if it is not bulk. */
    @Nullable
    Share withRoom(boolean mayUseReserve) {
        if (mayUseReserve && reserve.isOpen()) {
            return Share.RESERVE;
        }
        return common.isOpen() ? Share.COMMON : null;
    }

    /** Whether calls that park should make way at once. A line forms only when this holds. */
    boolean isCrowded() {
        return common.isAbove(Fill.QUARTER)
                || reserve.isAbove(Fill.HALF)
                || reserve.hasLine()
                || deep.isAbove(Fill.QUARTER)
                || bulk.isAbove(Fill.QUARTER);
    }
}
