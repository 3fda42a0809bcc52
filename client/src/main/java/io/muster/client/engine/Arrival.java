package io.muster.client.engine;

import static io.muster.client.engine.Time.NEVER;

/** An arrival at a barrier, and what shows whose it is. Its times are those of its {@link BarrierHistory}. */
final class Arrival {
    /** A thread at one barrier. */
    static final class Party {
        /** Whether it may run several parties: it is a pool's, or has arrived from a callback, or twice at once. */
        boolean isShared;

        private long lastBegan;
        private long lastEnded;

        Party(boolean isShared) {
            this.isShared = isShared;
        }
    }

    final BarrierHistory barrier;
    final Party party;

    /** Whether a wait has been held for its repeat, and has ended first. */
    boolean wasAwaitedInVain;

    private final long askedAt;
    private long began = NEVER;
    private long givenUpAt = NEVER;
    private long previousBegan;
    private long previousEnded;
    private boolean hasEnded;

    Arrival(BarrierHistory barrier, Party party) {
        this.barrier = barrier;
        this.party = party;
        askedAt = barrier.tick();
        barrier.outstanding++;
    }

    /** From now on it may count, so it must be known to be of another party than any that has not ended. */
    void begin() {
        party.isShared |= party.lastEnded == NEVER;
        previousBegan = party.lastBegan;
        previousEnded = party.lastEnded;
        party.lastBegan = began = barrier.tick();
        party.lastEnded = NEVER;
    }

    void giveUp() {
        givenUpAt = barrier.tick();
    }

    /** On a shared thread it may have passed to another party, of which its past shows nothing. */
    void resume() {
        began = party.isShared ? barrier.tick() : began;
    }

    void end() {
        if (!hasEnded) {
            hasEnded = true;
            barrier.outstanding--;
            party.lastEnded = began == NEVER ? party.lastEnded : barrier.tick();
        }
    }

    long began() {
        return began;
    }

    /** Whether another party of this client may have passed its round. */
    boolean mayBePassed() {
        return !hasEnded && barrier.mayBePassedSince(began);
    }

    /** Whether this one, which has not begun, may be from the party that gave up the other. */
    boolean mayRepeat(Arrival other) {
        // A shared thread's arrivals change hands, so any of them may be left over for this one's party.
        if (other.hasEnded || (other.givenUpAt > askedAt && !other.party.isShared)) {
            return false;
        }
        boolean metBefore =
                !other.party.isShared && party.lastEnded > other.previousBegan && other.previousEnded > party.lastBegan;
        return party.isShared || party.lastEnded == NEVER || !(party.lastEnded > other.began || metBefore);
    }
}
