package io.muster.node.relay;

import io.muster.protocol.Status;

/** Takes a relay's chains from each of their calls to the next. The {@link CallRunner} makes those calls. */
final class ChainRunner {
    private static final byte[] REST_DROPPED = Status.NOT_SENT.result("the node had no room to keep the chain's rest");
    private static final int PARTS_WITHOUT_ROOM = 4;

    private final CallRunner runner;
    private final RelayNode home;
    private final PendingCalls pending;
    private final RelayShares shares;
    private final ReplyWriter replies;
    private final CohortTracker cohortTracker;

    ChainRunner(CallRunner runner, Relay relay) {
        this.runner = runner;
        home = relay.home;
        pending = relay.pending;
        shares = relay.shares;
        replies = relay.replyWriter;
        cohortTracker = relay.cohortTracker;
    }

    /** The chain is new, or what it last began has succeeded. */
    void goOn(ClientChain chain) {
        if (chain.isCutShort()) {
            runner.end(chain, REST_DROPPED, 0, REST_DROPPED.length);
        } else if (chain.nextRunsBesideAnother()) {
            beginSideBySide(chain);
        } else {
            chain.advance();
            chain.dropFinished();
            runner.begin(chain);
        }
    }

    void endPart(PendingCall part, byte[] result, int offset, int length) {
        ClientChain chain = pending.chainOf(part);
        int index = part.partIndex;
        pending.remove(part);
        if (chain != null && chain.partsLeft == 1 && !chain.goesOn()) {
            replies.endWithPart(chain, index, result, offset, length);
            runner.forget(chain);
        } else if (chain != null) {
            chain.partFailed |= result[offset] != Status.OK.code();
            replies.holdPart(chain, index, result, offset, length);
            if (chain.held.paysForLongResult) {
                pending.charge(chain, chain.share);
            }
            onPartEnded(chain);
        }
    }

    /** Each of the calls is pending by itself, as a part of the chain, which waits for them all. */
    private void beginSideBySide(ClientChain chain) {
        pending.tag(chain, false);
        chain.stayHome(home.nowMillis());
        chain.partsLeft = 1; // It counts as a part itself until all have begun.
        boolean more = true;
        int first = chain.nextPart;
        chain.nextPart = 0;
        for (int index = first; more; index++) {
            // Many small parts take far more room than their chain was let in with.
            boolean extra = index - first >= PARTS_WITHOUT_ROOM && chain.nextLength() < PendingCall.SMALL_BYTES;
            Share share = extra ? shares.withRoom(false) : chain.share;
            if (share == null) {
                // Turned back, the rest could for ever be sent again behind parts that fail.
                chain.nextPart = index;
                break;
            }
            more = chain.nextRunsBesideAnother();
            chain.advance();
            if (index == first) {
                chain.heldFor = cohortTracker.cohortAhead(chain);
            }
            chain.partsLeft++;
            runner.begin(pending.add(new PendingCall(chain, index), share));
        }
        if (chain.heldFor != null) {
            cohortTracker.countBack(chain);
        }
        chain.dropCurrent();
        pending.charge(chain, chain.share);
        onPartEnded(chain);
    }

    private void onPartEnded(ClientChain chain) {
        if (--chain.partsLeft > 0) {
            return;
        }
        if (chain.nextPart > 0 && !chain.isCutShort()) {
            beginSideBySide(chain);
        } else if (chain.nextPart > 0 || (chain.goesOn() && !chain.partFailed)) {
            goOn(chain);
        } else {
            replies.endWithHeld(chain);
            runner.forget(chain);
        }
    }
}
