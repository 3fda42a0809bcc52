package io.muster.replication;

import io.muster.replication.RaftMessage.RecoveryResponse;
import java.util.List;

/**
 * All that is needed to go on from folders on which version 0.1.0 ran {@code force-recovery}. That command took a group
 * back in time, and numbered the new history, its era, in the top bits of the term. Nothing opens an era any more, but
 * logs from then must replay as they did, and a node that missed the force may still come back.
 */
public final class LegacyForces {
    private static final int ELECTION_BITS = 20;
    private static final int CHANCE_BITS = 12;

    private LegacyForces() {}

    /** Whether what was written in the first term may have been undone by a force before the second. */
    public static boolean mayBeUndone(long term, long laterTerm) {
        return eraOf(term) < eraOf(laterTerm);
    }

    /** Where the log of a split's child starts: at {@link LogPosition#BIRTH}, unless the parent was ever forced. */
    public static LogPosition birthBy(Entry split) {
        return new LogPosition(firstTermOf(split.term()) + LogPosition.BIRTH.term(), LogPosition.BIRTH.index());
    }

    /**
     * Where the log of a stand-in starts: a forced group's old copy of a range that had been split off it. It is before
     * the birth of the true child, and serves only if it was forced too.
     */
    public static LogPosition standIn(long termOfCopy, int parent, Entry cession) {
        long chance = eraOf(cession.term()) % (1L << CHANCE_BITS);
        return new LogPosition(firstTermOf(termOfCopy), 1 + ((long) parent << CHANCE_BITS) + chance);
    }

    public static boolean isStandIn(LogPosition position) {
        return position.index() > 0 && position.term() == firstTermOf(position.term());
    }

    /**
     * Whether a part of the leader's log, or of a more advanced one, shows that a force has undone what is committed
     * here. A stand-in gives way to any other log.
     */
    static boolean hasUndone(RaftState state, long theirTerm, LogPosition previous, List<Entry> entries) {
        if (previous.index() > state.commit()) {
            return false;
        }
        LogPosition committed = state.log.positionAt(state.commit());
        if (isStandIn(committed)) {
            return !previous.equals(committed) && !previous.equals(LogPosition.NOTHING);
        } else if (!mayBeUndone(committed.term(), theirTerm)) {
            return false;
        }
        int overlap = (int) Math.min(entries.size(), committed.index() - previous.index());
        long theirs = overlap == 0 ? previous.term() : entries.get(overlap - 1).term();
        return theirs > committed.term() || !state.log.holds(new LogPosition(theirs, previous.index() + overlap));
    }

    /** Leaves out the members that a log lists if a force may have changed them, or if they are a stand-in's. */
    static RecoveryResponse withoutUndoneMembers(RecoveryResponse said, long term) {
        LogPosition last = said.last();
        return isStandIn(last) || (last.index() > 0 && mayBeUndone(last.term(), term))
                ? new RecoveryResponse(
                        said.term(), said.life(), last, said.standing(), Membership.UNKNOWN, Membership.UNKNOWN)
                : said;
    }

    private static long eraOf(long term) {
        return term >>> ELECTION_BITS;
    }

    private static long firstTermOf(long term) {
        return eraOf(term) << ELECTION_BITS;
    }
}
