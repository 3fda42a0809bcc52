package io.muster.node.relay;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Sends a relay's pending calls to their groups in batches, and sets the time at which the {@link Resender} sends each again. */
final class CallSender {
    /** Known losses cause a resend at once. This guards against the rest, and doubles up to the next. */
    static final int FIRST_RESEND_MILLIS = 1000;

    /** An offer is short, and its primary should have several chances to say that the call has not stalled. */
    private static final long OFFER_EVERY_MILLIS = Resender.STALLED_MILLIS / 4;

    private static final long USUAL_LOCK_MILLIS = 50;

    private static final int LAST_RESEND_MILLIS = 8000;

    /** The guard slows down among very many waiting calls, to about this many resends. */
    private static final int GUARDED_PER_MILLI = 16;

    private static final int FORWARD_BYTES = 256 << 10;

    private final RelayNode home;
    private final RandomGenerator random;
    private final PendingCalls pending;
    private final CallBatches batches;
    private int[] groupIds;

    /** Whether a call is due again soon. The resender's scan sets it anew. */
    boolean hasPutOff;

    CallSender(RelayNode home, PendingCalls pending, CallBatches batches, RandomGenerator random, int[] groupIds) {
        this.home = home;
        this.pending = pending;
        this.batches = batches;
        this.random = random;
        this.groupIds = groupIds;
    }

    /** Sends a new call, or leaves one that has no room yet to take its turn among the waiting. */
    void start(PendingCall call, boolean mayHaveRecord) {
        call.receivedAt = home.nowMillis();
        call.resendEveryMillis = FIRST_RESEND_MILLIS;
        if (call.share == Share.WAITING) {
            call.group = groupOf(call.slot);
            call.deferred = hasPutOff = true;
            call.resendAt = 0;
        } else {
            send(call, mayHaveRecord);
        }
    }

    /** Sends a call that is to be a row, and sets no timer. A member's total is sent for it. */
    void sendOnce(PendingCall call) {
        call.receivedAt = home.nowMillis();
        call.group = groupOf(call.slot);
        if (!call.isMember()) {
            gather(call, false);
        }
    }

    /** For a row that has left its sheet. */
    static void noteSentOnce(PendingCall call, long sentAt) {
        call.receivedAt = sentAt;
        call.resendEveryMillis = FIRST_RESEND_MILLIS;
        call.resendAt = sentAt + FIRST_RESEND_MILLIS;
    }

    /** The call has not stalled, so it is not handed back to a client that would only send it all again. */
    void onOfferNoted(PendingCall call) {
        call.receivedAt = home.nowMillis();
    }

    /** The longer a call has been put off, the longer it pauses, so that an overloaded group can drain. */
    void defer(PendingCall call) {
        pause(call, (home.nowMillis() - call.receivedAt) / 2);
    }

    /** A lease runs again as soon as a backup's pause ends, so its renewal must not be long in finding that out. */
    void deferRenewal(PendingCall call) {
        pause(call, (home.nowMillis() - call.receivedAt) / 32);
    }

    /** A pipeline locks the object again within milliseconds, so a call must try often to find it free. */
    void onLocked(PendingCall call) {
        long waited = home.nowMillis() - call.receivedAt;
        if (call.isSmall() && call.share != Share.WAITING && waited < USUAL_LOCK_MILLIS) {
            send(call, true);
        } else {
            pause(call, waited / 64);
        }
    }

    private void pause(PendingCall call, long millis) {
        long least = Math.clamp(millis, 5, FIRST_RESEND_MILLIS / 2);
        call.resendAt = home.nowMillis() + least + random.nextLong(least);
        call.deferred = hasPutOff = true;
    }

    /** Its result is asked for again once its client has room. */
    void putOffResult(PendingCall call) {
        call.deferred = hasPutOff = true;
        call.resendAt = home.nowMillis();
    }

    int[] groupIds() {
        return groupIds;
    }

    void useGroups(int[] ids) {
        groupIds = ids;
    }

    void flush() {
        if (batches.gatheredBytes() > 0) {
            home.forward(batches.take());
        }
    }

    /** Its time has come with no answer, so the next wait is longer. */
    void sendAgain(PendingCall call) {
        if (!call.deferred && !call.awaitsTotal()) {
            call.resendEveryMillis = Math.min(call.resendEveryMillis * 2, LAST_RESEND_MILLIS);
        }
        send(call, true);
    }

    void send(PendingCall call, boolean again) {
        call.group = groupOf(call.slot);
        call.deferred = false;
        if (call.awaitsTotal()) {
            // The total is sent for it. If that has to go again, this call looks after its own answer later.
            call.resendAt = home.nowMillis() + (again ? Resender.SLOW_MILLIS : call.resendEveryMillis);
            return;
        }

        boolean asksOften = batches.offers(call) && call.share != Share.WAITING;
        call.resendAt = home.nowMillis() + (asksOften ? OFFER_EVERY_MILLIS : call.resendEveryMillis + guardDelay(call));
        if (again) {
            call.noteResent();
        }
        gather(call, again);
    }

    private void gather(PendingCall call, boolean again) {
        batches.add(call, again);
        if (batches.gatheredBytes() >= FORWARD_BYTES) {
            flush();
        }
    }

    long guardDelay(PendingCall call) {
        return call.share == Share.WAITING ? pending.waitingCount() / GUARDED_PER_MILLI : 0;
    }

    int groupOf(int slot) {
        int found = Arrays.binarySearch(groupIds, slot);
        return groupIds[found >= 0 ? found : -found - 2];
    }
}
