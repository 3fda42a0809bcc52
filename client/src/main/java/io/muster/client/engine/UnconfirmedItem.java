package io.muster.client.engine;

import io.muster.client.DidNotHappenException;
import io.muster.protocol.Limits;
import io.muster.protocol.Status;
import io.muster.protocol.ValueWriter.ArrayForm;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a rerun must be given at a receive whose item was released or lost. It is recorded only if the run goes on, so that
 * the rerun of a worker which died of an item receives afresh.
 */
final class UnconfirmedItem {
    static final Result ANOTHER_ITEM = new Result(
            Status.SUPERSEDED,
            "this run released or lost an item where a run of this client confirmed one or got something else: stop, or resume");

    /** The most that a node stores as a value, and room for the list around it. */
    private static final int MAX_RECORD_BYTES = Limits.MAX_PAYLOAD_BYTES - (32 << 10) + 16;

    private final LeaseTerms terms;
    private final long lease;
    private CallBody record;
    private boolean isBeingReleased;
    private @Nullable LongConsumer afterRelease;

    /** That of its receive, if that was numbered. */
    long context;

    /** What its confirm found recorded in its place. */
    @Nullable
    Result found;

    private UnconfirmedItem(LeaseTerms terms, long lease, CallBody record) {
        this.terms = terms;
        this.lease = lease;
        this.record = record;
    }

    /** Encodes the item before its caller can change it. Null if it is too large. */
    static @Nullable UnconfirmedItem of(LeaseTerms terms, long lease, Object item) {
        CallBody record = encode(terms, List.of(lease, item, false));
        return record == null ? null : new UnconfirmedItem(terms, lease, record);
    }

    /** An item that was put with whole arrays may fit only so. Null if it fits in neither form. */
    private static @Nullable CallBody encode(LeaseTerms terms, List<?> record) {
        long mostBytes = terms.namedConfirm().size() + MAX_RECORD_BYTES;
        for (ArrayForm form : List.of(ArrayForm.PACKED, ArrayForm.WHOLE)) {
            try {
                CallBody encoded = terms.namedConfirmIn(form, record);
                if (encoded.size() <= mostBytes) {
                    return encoded;
                }
            } catch (DidNotHappenException tooLarge) {
                // The next form may be shorter.
            }
        }
        return null;
    }

    /** Tells such a record, which is a list of the lease, the item and whether it was lost, from that of a confirm. */
    static boolean isRecord(List<?> recorded) {
        return recorded.size() > 2;
    }

    static boolean isRecordOfLoss(List<?> recorded) {
        return isRecord(recorded) && recorded.get(2).equals(true);
    }

    CallBody record() {
        return record;
    }

    /** Its caller has been told {@code LEASE_LOST}, and so will a rerun's be. */
    void markLost() {
        record = Objects.requireNonNull(encode(terms, List.of(lease, ownRecord().get(1), true)));
    }

    private List<?> ownRecord() {
        return (List<?>) Objects.requireNonNull(
                Operations.argumentsOf(record.current().bytes()).get(0));
    }

    void beginRelease() {
        isBeingReleased = true;
    }

    void endRelease(boolean wasLost, long now) {
        if (wasLost) {
            markLost();
        }
        isBeingReleased = false;
        LongConsumer waiting = afterRelease;
        stopWaiting();
        if (waiting != null) {
            waiting.accept(now);
        }
    }

    /** Runs the action once the record is final, which it is not while a release awaits its answer. One at a time. */
    void whenFinal(LongConsumer action, long now) {
        if (isBeingReleased) {
            afterRelease = action;
        } else {
            action.accept(now);
        }
    }

    void stopWaiting() {
        afterRelease = null;
    }

    /**
     * The answer to its record, or a refusal if something else is recorded there. A caller that has gone on without its item
     * would take that for the next one, and stay behind for good.
     */
    Result judge(Result result) {
        boolean isAnswerToReceive = result.isOk() || result.status() == Status.DELETED;
        return isAnswerToReceive && !isSettledBy(result) ? ANOTHER_ITEM : result;
    }

    /**
     * Also by a twin's equal record under its own lease. Not by a confirm of the same lease: that item has left its queue, so to
     * pass it would be to lose it.
     */
    boolean isSettledBy(Result result) {
        if (result.status() == Status.WRONG_TYPE) {
            return true; // The queue is gone, and its name has another use.
        }
        return result.value() instanceof List<?> recorded
                && isRecord(recorded)
                && (recorded.get(0).equals(lease) || isLike(recorded));
    }

    /** With no room to record it, a run must still not pass what it has seen of a twin's. */
    boolean isPassable() {
        return found == null || isSettledBy(found);
    }

    private boolean isLike(List<?> twinsRecord) {
        return record.equals(encode(terms, List.of(lease, twinsRecord.get(1), twinsRecord.get(2))));
    }
}
