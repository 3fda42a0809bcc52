package io.muster.node.relay;

import io.muster.node.combine.Cohort;
import io.muster.protocol.Status;
import java.util.function.Consumer;

/** Takes a relay's requests from each stage to the next. A stage is one call, or several that run side by side. */
final class RequestRunner {
    private static final byte[] REST_DROPPED = Status.NOT_SENT.result("the node had no room to keep the chain's rest");

    private static final int PARTS_WITHOUT_ROOM = 4;

    private final Consumer<PendingCall> begin;
    private final RelayShares shares;
    private final ReplyWriter replies;
    private final CohortTracker cohortTracker;
    private final HandedBack handedBack;

    RequestRunner(
            Consumer<PendingCall> begin,
            RelayShares shares,
            ReplyWriter replies,
            CohortTracker cohortTracker,
            HandedBack handedBack) {
        this.begin = begin;
        this.shares = shares;
        this.replies = replies;
        this.cohortTracker = cohortTracker;
        this.handedBack = handedBack;
    }

    /** The request is new, or what it last began has succeeded. */
    void beginStage(ClientRequest request) {
        int first = request.nextPlace;
        boolean isSideBySide = first > 0 || request.nextRunsBesideAnother();
        Cohort heldFor = cohortTracker.cohortAhead(request);
        Share ownShare = request.share;
        request.nextPlace = request.stageBytes = 0;
        request.callsLeft = 1; // It counts as a call itself until all have begun.

        boolean more = true;
        for (int place = first; more; place++) {
            // Many small parts take far more room than their chain was let in with.
            boolean extra = place - first >= PARTS_WITHOUT_ROOM && request.nextLength() < Charged.SMALL_BYTES;
            Share share = extra ? shares.withRoom(false) : ownShare;
            if (share == null) {
                // Turned back, the rest could for ever be sent again behind parts that fail.
                request.nextPlace = place;
                break;
            }

            more = request.nextRunsBesideAnother();
            PendingCall call = request.takeNext(isSideBySide ? place : ClientRequest.ALONE, share);
            call.heldFor = heldFor;
            call.mayBeRow = !extra;
            request.callsLeft++;
            begin.accept(call);
            call.mayBeRow = false;
        }

        if (!request.hasEnded) {
            if (heldFor != null && isSideBySide) {
                cohortTracker.countBack(request);
            }
            request.keep();
            shares.charge(request, request.share);
            countEnded(request);
        }
    }

    /** One of its calls has its last result. */
    void onResult(ClientRequest request, int place, CallResult result) {
        if (request.hasEnded) {
            return;
        }
        boolean isOk = result.isOk();
        if (isOk && request.waitsWith != null) {
            cohortTracker.onReleased(request, request.waitsWith);
        }

        if ((place == ClientRequest.ALONE && !isOk) || (request.callsLeft == 1 && !request.goesOn())) {
            replies.sendLast(request, place, result);
            onAnswered(request);
        } else {
            request.hasFailed |= !isOk;
            if (replies.holdOrSend(request, place, result)) {
                shares.charge(request, request.share);
            }
            countEnded(request);
        }
    }

    /** Its client will be asked to send it again. */
    void handBack(ClientRequest request) {
        if (!request.hasEnded) {
            replies.sendHeld(request);
            handedBack.add(request.session, request.id);
            drop(request);
        }
    }

    /** Any calls that it has under way are abandoned. */
    void drop(ClientRequest request) {
        request.hasEnded = true;
        request.dropLaterCalls();
        shares.release(request);
        cohortTracker.onEnded(request);
    }

    private void countEnded(ClientRequest request) {
        if (--request.callsLeft > 0) {
            return;
        }
        if (request.nextPlace == 0 && (request.hasFailed || !request.goesOn())) {
            replies.endWithHeld(request);
            onAnswered(request);
        } else if (request.isCutShort()) {
            onResult(request, ClientRequest.ALONE, CallResult.of(REST_DROPPED));
        } else {
            beginStage(request);
        }
    }

    private void onAnswered(ClientRequest request) {
        drop(request);
        handedBack.onAnswered(request.session);
    }
}
