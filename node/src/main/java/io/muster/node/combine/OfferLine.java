package io.muster.node.combine;

import io.muster.node.env.NodeSettings;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes a primary's piles target by target, from all homes at once, as fast as its log takes their sums. So the busier the
 * primary is, the more is added up before it is logged.
 */
final class OfferLine {
    /** One is gathered while another is logged. */
    private static final int BATCHES_UNDER_WAY = 2;

    /** The next two count totals of the least bulk size. Piles that may yet grow are taken a few at a time. */
    private static final int OPEN_BATCH_BULKS = 4;

    /** Finished ones gain nothing by waiting, so with less than this under way, they do not. */
    private static final int ROUND_WINDOW_BULKS = 16;

    /** A slow home, or a group that cannot commit, keeps the log's room from other groups for no longer. */
    private static final long ROOM_MILLIS = 100;

    private final OfferBatch.Owner owner;
    private final NodeSettings settings;
    private final boolean isBulk;

    /** By their target's hash. One that goes apart is its own key. */
    private final SequencedMap<Object, List<OfferedPile>> waiting = new LinkedHashMap<>();

    private final List<OfferBatch> underWay = new ArrayList<>();
    private long waitingBytes;

    OfferLine(OfferBatch.Owner owner, NodeSettings settings, boolean isBulk) {
        this.owner = owner;
        this.settings = settings;
        this.isBulk = isBulk;
    }

    boolean isIdle() {
        return waiting.isEmpty() && underWay.isEmpty();
    }

    void add(OfferedPile pile) {
        pile.queuedBytes = pile.notice.bytes();
        waitingBytes += pile.queuedBytes;
        waiting.computeIfAbsent(pile.goesApart ? pile : pile.notice.targetHash(), _ -> new ArrayList<>())
                .add(pile);
    }

    void close() {
        List.copyOf(underWay).forEach(OfferBatch::end);
    }

    /** What it has of the log's room. A batch counts as half of that at most, so that one is gathered while another is logged. */
    long unfinishedBytes(long now) {
        long bytes = 0;
        for (OfferBatch batch : underWay) {
            if (needsLogRoom(batch.first()) && now - batch.beganAt < ROOM_MILLIS) {
                bytes += Math.min(batch.bytes, settings.bulkWindowBytes() / 2);
            }
        }
        return bytes;
    }

    /** Returns how much of the log's room it has taken. */
    long beginBatches(long now, long roomBytes) {
        for (int i = underWay.size() - 1; i >= 0; i--) {
            underWay.get(i).logAgainIfDue(now);
        }
        if (waiting.isEmpty() || (isBulk && !owner.group().takesBulk())) {
            return 0;
        }
        long before = unfinishedBytes(now);
        long taken = 0;
        for (OfferBatch batch; !waiting.isEmpty() && (batch = takeBatch(now, taken < roomBytes)) != null; ) {
            underWay.add(batch);
            waitingBytes -= batch.bytes;
            taken = unfinishedBytes(now) - before;
            batch.gather();
        }
        return taken;
    }

    private @Nullable OfferBatch takeBatch(long now, boolean logHasRoom) {
        OfferBatch batch = null;
        long most = 0;
        for (Iterator<List<OfferedPile>> targets = waiting.values().iterator(); targets.hasNext(); ) {
            List<OfferedPile> piles = targets.next();
            OfferedPile first = piles.getFirst();
            boolean isFinished = first.notice.isFinished();
            if (batch == null
                    ? !hasRoom(isFinished, now) || wouldWaitClosed(piles)
                    : first.goesApart || batch.bytes + OfferedPile.bytesOf(piles) > most) {
                break;
            } else if ((batch == null && !logHasRoom && needsLogRoom(first))
                    || (isBulk && !isFinished && piles.stream().allMatch(this::followsAnother))) {
                continue;
            } else if (batch == null) {
                batch = new OfferBatch(owner, underWay::remove, now);
                long few = Math.max(waitingBytes / 4, OPEN_BATCH_BULKS * settings.bulkTotalBytes());
                most = first.goesApart ? 0 : Math.min(settings.heavyBytes() / 2, isFinished ? waitingBytes : few);
            }
            List<OfferedPile> taken = piles.subList(0, countThatFit(piles));
            batch.add(taken);
            targets.remove();
            taken.clear();
            if (!piles.isEmpty()) {
                waiting.put(first.notice.targetHash(), piles);
                break;
            }
        }
        return batch;
    }

    /** Piles that may have different keys need not shrink by meeting, and each junction and replica must hold their sum. */
    private int countThatFit(List<OfferedPile> piles) {
        long bytes = 0;
        for (int count = 0; count < piles.size(); count++) {
            OfferedPile pile = piles.get(count);
            bytes += pile.notice.hasOneLayout() ? 0 : pile.queuedBytes;
            if (count > 0 && bytes > settings.pileBytes() / 4) {
                return count;
            }
        }
        return piles.size();
    }

    private boolean needsLogRoom(OfferedPile pile) {
        return isBulk && !pile.notice.isFinished() && pile.notice.parties() == null;
    }

    /** It grows for as long as its home's last pile of that target takes. */
    private boolean followsAnother(OfferedPile pile) {
        return underWay.stream().anyMatch(batch -> batch.homesAndTargets.contains(pile.homeAndTarget()));
    }

    /**
     * A batch that waits for room to be gathered takes no more piles, so each home's would be logged by itself. An idle line
     * begins one all the same, to have a place among the node's other gatherings.
     */
    private boolean wouldWaitClosed(List<OfferedPile> piles) {
        return isBulk
                && !underWay.isEmpty()
                && piles.getFirst().notice.parties() == null
                && owner.gatherings().wouldWait(OfferedPile.bytesOf(piles));
    }

    private boolean hasRoom(boolean endsRound, long now) {
        int count = 0;
        long bytes = 0;
        for (OfferBatch batch : underWay) {
            count += batch.isPrompt(now) ? 1 : 0;
            bytes += batch.bytes;
        }
        return count < BATCHES_UNDER_WAY || (endsRound && bytes < ROUND_WINDOW_BULKS * settings.bulkTotalBytes());
    }
}
