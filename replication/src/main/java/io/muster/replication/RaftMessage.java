package io.muster.replication;

import java.util.List;
import java.util.Set;

/** What replicas of one group say to each other. */
public sealed interface RaftMessage {
    /** The sender's term. */
    long term();

    /** Whether it is small and must not wait behind data. */
    default boolean isUrgent() {
        return true;
    }

    /** The nodes in the memberships that it carries. */
    default Set<Integer> membersNamed() {
        return switch (this) {
            case Append append -> membersIn(append.entries());
            case Copy copy -> membersIn(copy.entries());
            case RecoveryResponse recoveryResponse ->
                Membership.everyoneIn(List.of(recoveryResponse.committed(), recoveryResponse.latest()));
            default -> Set.of();
        };
    }

    private static Set<Integer> membersIn(List<Entry> entries) {
        for (Entry entry : entries) {
            if (entry.kind() == Entry.MEMBERSHIP) {
                return Membership.everyoneIn(entries.stream()
                        .filter(each -> each.kind() == Entry.MEMBERSHIP)
                        .map(each -> Membership.read(each.body()))
                        .toList());
            }
        }
        return Set.of();
    }

    /**
     * From the leader. With no entries it is a heartbeat, or asks whether earlier ones arrived.
     *
     * @param trimIndex every member has the log up to here
     * @param round the latest read round, which the reply confirms
     * @param epoch rises each time the leader rewinds, so that it rewinds once for many rejections
     */
    record Append(
            long term,
            LogPosition previous,
            List<Entry> entries,
            long commit,
            long trimIndex,
            long round,
            long epoch,
            long membershipVersion,
            boolean isUrgent)
            implements RaftMessage {
        public Append withoutEntries() {
            return new Append(term, previous, List.of(), commit, trimIndex, round, epoch, membershipVersion, isUrgent);
        }

        /** No replica rejects this, so the leader does not send its entries again. */
        public Append asBareHeartbeat() {
            return new Append(
                    term, LogPosition.NOTHING, List.of(), commit, trimIndex, round, epoch, membershipVersion, isUrgent);
        }
    }

    /**
     * To the leader.
     *
     * @param life names this run of the replica
     * @param index if accepted, the log is durable and equal to the leader's up to here; if not, where to resume
     * @param trusted false while recovering, when neither the index nor the round may be counted
     * @param fitness how well the sender could lead
     *
     */
    record Ack(
            long term,
            long life,
            boolean accepted,
            long index,
            long round,
            long epoch,
            boolean trusted,
            Fitness fitness,

            boolean isUrgent)
            implements RaftMessage {}

    /** A pre-vote asks about the term after {@code term}, and changes nothing. */
    record VoteRequest(long term, boolean pre, LogPosition last) implements RaftMessage {}

    /** {@code askedTerm} is the request's term. */
    record Vote(long term, boolean pre, long askedTerm, boolean granted) implements RaftMessage {}

    /** The leader asks a follower that has its whole log to take over now. */
    record TakeOver(long term) implements RaftMessage {}

    /**
     * The leader has made sure that this life of a learner began as no voter, so it has lost nothing. The learner sends
     * it back once that is on its disk, and only then is it promoted.
     */
    record Admission(long term, long life) implements RaftMessage {}

    /**
     * From a follower, with its watermarks of the voters, and back from the leader, which now has them. Until then the
     * follower's acknowledgements carry them too. Since version 7.
     *
     * @param life the follower's
     * @param answers how many {@link RecoveryRequest}s the follower had answered
     */
    record Briefing(long term, long life, long answers) implements RaftMessage {}

    /**
     * Asks for a {@link RecoveryResponse}.
     *
     * @param asVoter the sender takes the receiver for a voter, which must answer even if it has no such replica
     */
    record RecoveryRequest(long term, long life, long membershipVersion, boolean asVoter) implements RaftMessage {}

    /** What a replica holds. {@code life} is the inquirer's, so an answer to an earlier run is never used. */
    record RecoveryResponse(
            long term, long life, LogPosition last, Trust standing, Membership committed, Membership latest)
            implements RaftMessage {}

    /** A recovering replica with no leader asks the most advanced one for its entries after an index. */
    record Fetch(long term, long life, long afterIndex) implements RaftMessage {}

    /** The answer to a {@link Fetch}. {@code last} is the end of the sender's log. */
    record Copy(long term, long life, LogPosition previous, List<Entry> entries, long commit, LogPosition last)
            implements RaftMessage {
        public Copy withoutEntries() {
            return new Copy(term, life, previous, List.of(), commit, last);
        }

        @Override
        public boolean isUrgent() {
            return false;
        }
    }
}
