package io.muster.replication;

import io.muster.replication.RaftMessage.Ack;

/** What a leader knows of one other member, and how far it has sent its log there. */
final class Progress {
    /** The most bytes sent and not yet acknowledged. */
    private static final long WINDOW_BYTES = 4 << 20;

    final int node;

    /** The member's log is durable and equal to the leader's up to here. */
    long matchIndex;

    long sentIndex;

    /** The end of the last message that was bulk. Until that has arrived, others go the same way, or they would overtake it and be refused. */
    long bulkIndex;

    long confirmedRound;
    long epoch;
    long life;

    /** For a learner, the first round that began after this life did. */
    long roundAfterBirth;

    /** The life of a learner that has its admission on disk. */
    long admittedLife;

    long heardAt;

    /** When it last gave support that counts, or was given the benefit of the doubt. */
    long supportedAt;

    boolean trusted;
    Fitness fitness = Fitness.UNFIT;

    /** The last index known to be in the member's log, or guessed to be: where the window starts. */
    private long windowStart;

    Progress(int node, long sentIndex, long now) {
        this.node = node;
        this.sentIndex = sentIndex;
        windowStart = sentIndex;
        heardAt = supportedAt = now;
    }

    void onAck(Ack ack, long now) {
        if (ack.life() != life || !trusted) {
            matchIndex = 0; // A restarted or recovering member may have less than it once said.
        }
        life = ack.life();
        heardAt = now;
        trusted = ack.trusted();
        fitness = ack.fitness();

        if (trusted) {
            supportedAt = now;
            confirmedRound = Math.max(confirmedRound, ack.round());
        }
        if (ack.accepted()) {
            matchIndex = Math.max(matchIndex, ack.index());
            sentIndex = Math.max(sentIndex, matchIndex);
            windowStart = Math.max(windowStart, matchIndex);
        } else if (ack.epoch() == epoch) {
            epoch++;
            matchIndex = Math.min(matchIndex, ack.index());
            sentIndex = Math.min(sentIndex, ack.index());
            windowStart = sentIndex;
        }
    }

    boolean isFit() {
        return trusted && fitness != Fitness.UNFIT;
    }

    boolean hasAnswered() {
        return life != 0;
    }

    boolean hasEntriesInFlight() {
        return sentIndex > windowStart;
    }

    boolean needsSnapshot(Log log) {
        return sentIndex < log.base().index();
    }

    boolean canTakeEntries(Log log) {
        return sentIndex < log.lastIndex()
                && !needsSnapshot(log)
                && windowStart >= log.base().index() // Or what is in flight could not be measured.
                && log.bytesAfter(windowStart) - log.bytesAfter(sentIndex) < WINDOW_BYTES;
    }

    /** Whether it lacks no more than one window of the committed log. */
    boolean keepsUp(Log log, long commit) {
        return matchIndex >= log.base().index() && log.bytesAfter(matchIndex) - log.bytesAfter(commit) < WINDOW_BYTES;
    }
}
