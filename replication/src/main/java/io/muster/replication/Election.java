package io.muster.replication;

import io.muster.replication.RaftMessage.Vote;
import io.muster.replication.RaftMessage.VoteRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A replica's part in choosing leaders. A pre-vote comes first, so that one that cannot win disturbs nobody. */
final class Election {
    /** Followers that lose their leader at the same instant stand this far apart, so that they do not split the vote. */
    private static final long STAGGER_MILLIS = 20;

    private static final long FIRST_RETRY_MILLIS = 40;

    private enum Stage {
        NONE,
        PRE_VOTE,
        VOTE
    }

    private final RaftState state;
    private final Set<Integer> preVotes = new HashSet<>();

    /** They still count during the next pre-vote, since a slow disk's vote comes late. */
    private final Set<Integer> votes = new HashSet<>();

    private Stage stage = Stage.NONE;
    private long nextAttemptAt;
    private long abstainsUntil;
    private int attempts;

    /** The write that holds this replica's latest vote. */
    private long voteTicket;

    Election(RaftState state) {
        this.state = state;
        standSoon(Membership.NOBODY);
    }

    /** There is a leader, or a newer term. */
    void withdraw() {
        stage = Stage.NONE;
        votes.clear();
    }

    void onLeaderFound() {
        withdraw();
        attempts = 0;
    }

    /** The leader is gone: stand in turn, in the order of the voters. */
    void standSoon(int formerLeader) {
        List<Integer> others = new ArrayList<>(state.log.membership().voters());
        others.remove(Integer.valueOf(formerLeader));
        int rank = others.contains(state.self) ? others.indexOf(state.self) : others.size();
        nextAttemptAt = state.host.now() + rank * STAGGER_MILLIS;
    }

    /** Another replica has begun a newer term: give it time to win. */
    void awaitCandidate() {
        nextAttemptAt =
                state.host.now() + FIRST_RETRY_MILLIS + state.host.random().nextLong(FIRST_RETRY_MILLIS);
    }

    /** The successor's term is heard of before its request for a vote, which waits for its disk. */
    void awaitSuccessor() {
        nextAttemptAt = state.host.now() + state.timing.electionMillis();
    }

    /** This replica has given way. Its log is the longest, so it would win again if it stood. */
    void abstain() {
        abstainsUntil = state.host.now() + 2 * state.timing.electionMillis();
    }

    /** Called while there is no leader. */
    void standIfDue() {
        if (!isVoteDurable()) {
            // The vote has not even left. Counting this time would let a slow disk end every election early.
            nextAttemptAt = Math.max(nextAttemptAt, state.host.now() + state.timing.electionMillis() / 2);
        } else if (state.host.now() >= Math.max(nextAttemptAt, abstainsUntil) && mayStand()) {
            stage = Stage.PRE_VOTE;
            preVotes.clear();
            retryAfter(FIRST_RETRY_MILLIS);
            requestVotes();
            countPreVote(state.self);
        }
    }

    /** Skips the pre-vote: the leader itself has asked, or the group is new. */
    void standNow() {
        if (!mayStand()) {
            return;
        }
        state.enterTerm(state.term() + 1);
        state.voteFor(state.self);
        voteTicket = state.host.written();
        stage = Stage.VOTE;
        votes.clear();
        votes.add(state.self);
        retryAfter(state.timing.electionMillis() / 2);
        requestVotes();
    }

    /** A sole voter must wait for its disk too, or after a power loss it could lead the same term again. */
    boolean isWon() {
        return isCandidate() && isMajority(votes) && isVoteDurable();
    }

    private boolean isCandidate() {
        return !votes.isEmpty();
    }

    private boolean isVoteDurable() {
        return state.host.synced() >= voteTicket;
    }

    void onRequest(int from, VoteRequest request, boolean hasLeader) {
        boolean current = state.isTrusted() && request.term() == state.term();
        boolean advanced = !request.last().isBefore(state.log.last());
        // While this replica's vote waits for the disk, a new term would only undo an election that is under way.
        boolean granted = current && advanced && (request.pre() ? !hasLeader && isVoteDurable() : state.voteFor(from));
        if (granted) {
            voteTicket = request.pre() ? voteTicket : state.host.written();
            long wait = request.pre() ? FIRST_RETRY_MILLIS : state.timing.electionMillis() / 2;
            nextAttemptAt = Math.max(nextAttemptAt, state.host.now() + wait);
            if (stage == Stage.PRE_VOTE && from < state.self) {
                withdraw(); // Both are standing: one gives way, or they would split the vote.
            }
        } else if (current && !advanced && stage == Stage.NONE && attempts == 0) {
            nextAttemptAt = state.host.now(); // The asker cannot win without this log, so do not wait for it.
        }
        send(from, request.pre(), new Vote(state.term(), request.pre(), request.term(), granted));
    }

    void onVote(int from, Vote vote) {
        if (!vote.granted() || vote.askedTerm() != state.term()) {
            return;
        }
        if (vote.pre() && stage == Stage.PRE_VOTE) {
            countPreVote(from);
        } else if (!vote.pre() && isCandidate()) {
            votes.add(from);
        }
    }

    void forgetVoteOf(int node) {
        votes.remove(node);
    }

    /** A voter whose removal is not committed may hold the only log that can win. */
    private boolean mayStand() {
        return state.isTrusted()
                && state.host.isFitToLead()
                && (state.log.membership().isVoter(state.self)
                        || state.committedMembership().isVoter(state.self));
    }

    /** Waits longer after each failure, so that slow disks and links can finish an election too. */
    private void retryAfter(long leastMillis) {
        long wait = leastMillis << Math.min(attempts++ / 4, 3);
        nextAttemptAt = state.host.now() + wait + state.host.random().nextLong(wait + 1);
    }

    private void requestVotes() {
        boolean pre = stage == Stage.PRE_VOTE;
        for (int voter : state.log.membership().voters()) {
            if (voter != state.self) {
                send(voter, pre, new VoteRequest(state.term(), pre, state.log.last()));
            }
        }
    }

    private void send(int node, boolean pre, RaftMessage message) {
        if (pre) {
            state.host.send(node, message);
        } else {
            state.sendWhenDurable(node, message);
        }
    }

    private void countPreVote(int supporter) {
        preVotes.add(supporter);
        if (isMajority(preVotes)) {
            standNow();
        }
    }

    private boolean isMajority(Set<Integer> supporters) {
        Membership membership = state.log.membership();
        return membership.isQuorum(supporters::contains) && supporters.containsAll(state.indispensableVoters());
    }
}
