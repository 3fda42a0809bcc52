package io.muster.replication;

import io.muster.replication.RaftMessage.Ack;
import io.muster.replication.RaftMessage.Admission;
import io.muster.replication.RaftMessage.Append;
import io.muster.replication.RaftMessage.Briefing;
import io.muster.replication.RaftMessage.Copy;
import io.muster.replication.RaftMessage.Fetch;
import io.muster.replication.RaftMessage.RecoveryRequest;
import io.muster.replication.RaftMessage.RecoveryResponse;
import io.muster.replication.RaftMessage.TakeOver;
import io.muster.replication.RaftMessage.Vote;
import io.muster.replication.RaftMessage.VoteRequest;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group's Raft on one node, free of I/O. Its owner feeds it messages and ticks, calls {@link #advance()} and {@link
 * #flush()} after each batch of them and whenever the disk has synced, and applies the log up to {@link #commit()}.
 */
public final class Replica {

    private static final long HOUSEKEEPING_MILLIS = 1000;

    private final RaftState state;
    private final ReplicaHost host;
    private final Election election;
    private @Nullable Leader leader;
    private @Nullable Follower follower;
    private @Nullable Recovery recovery;
    private long newestMembershipSeen;
    private long nextHousekeepingAt;

    /** With {@code durable} false, the log counts only once the writes made so far have been synced. */
    public Replica(int self, ReplicaHost host, Timing timing, HardState saved, Log log, boolean durable) {
        this.host = host;
        state = new RaftState(self, host, timing, saved, log, durable ? log.lastIndex() : 0);
        if (!durable) {
            state.awaitDurable(log.lastIndex());
        }
        election = new Election(state);
        recovery = new Recovery(state);
    }

    public long term() {
        return state.term();
    }

    public long commit() {
        return state.commit();
    }

    /** How far the group has committed, as far as is known. This replica may not have the entries yet. */
    public long groupCommit() {
        return follower == null ? commit() : follower.leaderCommit();
    }

    public Log log() {
        return state.log;
    }

    public HardState hardState() {
        return state.hardState();
    }

    /** Present while this replica leads; a new object for each term. */
    public @Nullable Leader leader() {
        return leader;
    }

    /** The node that is believed to lead, or {@link Membership#NOBODY}. */
    public int leaderId() {
        return leader != null ? state.self : follower != null ? follower.leader : Membership.NOBODY;
    }

    /** The term in which this follower would confirm a read now, or 0 if it would confirm none. */
    public long endorsedTerm() {
        return follower != null && state.isTrusted() ? state.term() : 0;
    }

    public boolean isRecovering() {
        return recovery != null;
    }

    public List<Integer> waitingFor() {
        return recovery == null ? List.of() : recovery.waitingFor();
    }

    public boolean awaitsDisk() {
        return state.awaitsDisk();
    }

    /** Every member has the log up to here, as far as is known. */
    public long trimIndex() {
        return leader != null ? leader.trimIndex() : follower != null ? follower.trimIndex() : 0;
    }

    public void receive(int from, RaftMessage message) {
        observeTerm(message.term());
        if (recovery != null) {
            recovery.meet(from);
        }
        switch (message) {
            case Append append -> onAppend(from, append);
            case Ack ack -> {
                if (leader != null && ack.term() == term()) {
                    leader.onAck(from, ack);
                }
            }
            case VoteRequest request -> election.onRequest(from, request, hasLiveLeader());
            case Vote vote -> election.onVote(from, vote);
            case TakeOver takeOver -> {
                if (takeOver.term() == term() && leaderId() == from) {
                    standNow();
                }
            }
            case Admission admission -> onAdmission(from, admission);
            case Briefing briefing -> onBriefing(from, briefing);
            case RecoveryRequest recoveryRequest -> {
                newestMembershipSeen = Math.max(
                        newestMembershipSeen, recoveryRequest.asVoter() ? recoveryRequest.membershipVersion() : 0);
                Recovery.answer(state, from, recoveryRequest);
            }
            case RecoveryResponse recoveryResponse ->
                onRecoveryResponse(from, LegacyForces.withoutUndoneMembers(recoveryResponse, term()));
            case Fetch fetch -> Recovery.onFetch(state, from, fetch);
            case Copy copy -> {
                if (recovery != null && follower == null) {
                    recovery.onCopy(from, copy);
                }
            }
        }
        leadIfElected();
    }

    /** A message or a snapshot has come from a replica in this term. */
    public void observeTerm(long term) {
        if (term <= term()) {
            return;
        }
        state.enterTerm(term);
        election.withdraw();
        if (leaderId() != Membership.NOBODY) {
            loseLeader(Membership.NOBODY);
        }
    }

    public void tick() {
        if (leader != null && !leader.tick()) {
            leader.resign();
            loseLeader(state.self);
        } else if (leader != null && leader.mustGiveWay()) {
            leader.resign();
            loseLeader(state.self);
            election.abstain();
        } else if (follower != null && follower.silentMillis() >= follower.patienceMillis()) {
            loseLeader(follower.leader);
        }
        if (host.now() >= nextHousekeepingAt) {
            boolean first = nextHousekeepingAt == 0;
            nextHousekeepingAt = (host.now() / HOUSEKEEPING_MILLIS + 1) * HOUSEKEEPING_MILLIS;
            state.saveCommit();
            if (leaderId() == Membership.NOBODY && !first) {
                askWhetherRemoved();
            }
        }
    }

    /** A closed connection is far better evidence of death than silence, so the election starts at once. */
    public void onLinkClosed(int node) {
        if (leader != null) {
            leader.onLinkClosed(node);
        } else if (leaderId() == node) {
            loseLeader(node);
        }
    }

    /** Another process speaks for the node now, or its disk has proved old, so what it has testified is void. */
    public void onPeerReplaced(int node) {
        if (recovery != null) {
            recovery.forget(node);
        }
        if (state.sharesWatermarks()) {
            election.forgetVoteOf(node);
            if (leader != null) {
                leader.forgetWordOf(node);
            }
        }
    }

    /** Begins a new life, in which the replica must recover before it counts. */
    public void loseTrust(boolean dataLost) {
        state.loseTrust(dataLost);
        recoverAnew();
    }

    /** Begins a new life as a restart of its process would, so the replica keeps its mark. */
    public void restart() {
        state.beginLife();
        recoverAnew();
    }

    private void recoverAnew() {
        election.withdraw();
        leader = null;
        follower = null;
        recovery = new Recovery(state);
    }

    public boolean isMarked() {
        return state.isMarked();
    }

    /** Whether this replica's word would count towards refilling that voter. */
    public boolean canRefill(int node) {
        return state.isMarked() && !(state.log.membership().isVoter(node) && state.lacksSecondWitness());
    }

    /** Takes in what the disk and the messages so far allow: commits, the end of recovery, an election. */
    public void advance() {
        state.noticeSync();
        if (recovery != null && !host.isSuspended() && recovery.step(follower != null)) {
            recovery = null;
            state.trust();
            election.standSoon(Membership.NOBODY);
            if (follower != null) {
                follower.oweAck();
            }
        }
        if (leaderId() == Membership.NOBODY) {
            election.standIfDue();
            leadIfElected();
        }
        if (leader != null) {
            leader.advanceCommit();
        }
    }

    /** Sends the entries and acknowledgements that have gathered. */
    public void flush() {
        if (leader != null) {
            leader.flush();
        } else if (follower != null) {
            follower.flush();
        }
    }

    /** Stands for election without a pre-vote. */
    public void standNow() {
        long before = term();
        election.standNow();
        if (term() != before) {
            leader = null;
            follower = null;
        }
    }

    /** Lets another replica stand first. */
    public void awaitCandidate() {
        election.awaitCandidate();
    }

    /** Takes the next entry of the log on disk, while the node starts. The saved commit index may lie further on. */
    public void restore(Entry entry, long savedCommit) {
        state.restore(entry, savedCommit);
        recovery = new Recovery(state);
    }

    /** Writes the commit index down, so that a restart replays this far by itself. */
    public void saveCommit() {
        state.saveCommit();
    }

    /** Whether a snapshot at this position would bring the replica forward. */
    public boolean wantsSnapshot(LogPosition position) {
        return leader == null && position.index() > commit();
    }

    /** Whether the entries after a snapshot's position are still good. */
    public boolean holds(LogPosition position) {
        return state.log.holds(position);
    }

    /** Commits the splits in this log that are also in a membership which the group has committed. */
    public void commitSplitsOf(Membership committed) {
        committed.splits().stream().filter(state.log::holds).forEach(split -> state.commitThrough(split.index()));
    }

    /** Moves to a wanted snapshot whose adoption has just been written. */
    public void install(LogPosition position, Membership membership) {
        state.install(position, membership);
    }

    /**
     * The state for the replica that this one's split makes. A split that is newer than this replica's last recovery
     * cannot have been applied here before, so its child has no past to make up for.
     */
    public HardState childState(long splitIndex, long childTerm) {
        HardState parent = hardState();
        boolean firstLife = state.isMarked() && splitIndex > parent.trustedAfter();
        return new HardState(
                childTerm, Membership.NOBODY, 0, firstLife ? parent.trustedLineage() : 0, 0, parent.lost());
    }

    /** For a replica that was just made from its parent's {@link #childState}. */
    public void inheritTrustOf(Replica parent) {
        if (parent.state.isTrusted() && state.isMarked()) {
            recovery = null;
            state.trust();
        }
    }

    private void onAppend(int from, Append append) {
        if (append.term() < term()) {
            host.send(from, new Vote(term(), true, append.term(), false)); // Any refusal tells it the newer term.
            return;
        }
        ContradictionException.unless(leader == null, "a term has one leader", term(), from);
        if (state.giveWayTo(append.term(), append.previous(), append.entries())) {
            return;
        }
        if (follower == null) {
            follower = new Follower(state, from);
            election.onLeaderFound();
        }
        ContradictionException.unless(follower.leader == from, "a term has one leader", follower.leader, from);
        newestMembershipSeen = Math.max(newestMembershipSeen, append.membershipVersion());
        try {
            follower.onAppend(append);
        } catch (ContradictionException e) {
            throw e.ofLeader();
        }
    }

    private void onAdmission(int from, Admission admission) {
        if (admission.life() == state.life) {
            state.admit();
            state.sendWhenDurable(from, admission);
        } else if (leader != null) {
            leader.onAdmitted(from, admission.life());
        }
    }

    private void onBriefing(int from, Briefing briefing) {
        if (briefing.term() != term()) {
            return;
        }
        if (leader != null) {
            host.send(from, briefing);
        } else if (follower != null && follower.leader == from && briefing.life() == state.life) {
            follower.onBriefed(briefing);
        }
    }

    private void onRecoveryResponse(int from, RecoveryResponse recoveryResponse) {
        Membership committed = recoveryResponse.committed();
        if (committed.version() > 0
                && !committed.has(state.self)
                && !recoveryResponse.latest().has(state.self)
                && isNewest(committed)) {
            host.removed(committed);
        } else if (recovery != null) {
            recovery.onRecoveryResponse(from, recoveryResponse);
        }
    }

    private boolean isNewest(Membership committed) {
        long known = Math.max(newestMembershipSeen, state.log.membership().version());
        return committed.version() > known || (leaderId() == Membership.NOBODY && committed.version() == known);
    }

    /** It also makes an empty replica on a voter that has none, without which there may never be a majority. */
    private void askWhetherRemoved() {
        Membership membership = state.log.membership();
        Membership committed = state.committedMembership();
        Stream.concat(membership.everyone().stream(), host.plannedNodes().stream())
                .distinct()
                .filter(node -> node != state.self)
                .forEach(node -> {
                    // A promotion is in force before it is committed, and may need the new voter to commit it.
                    boolean asVoter = committed.isVoter(node) || (committed.has(node) && membership.isVoter(node));
                    host.send(node, new RecoveryRequest(term(), state.life, committed.version(), asVoter));
                });
    }

    /** Slightly sooner than this replica's own timeout, so that the first follower to stand is not turned down. */
    private boolean hasLiveLeader() {
        return leader != null
                || (follower != null
                        && follower.silentMillis() < follower.patienceMillis() - state.timing.heartbeatMillis());
    }

    private void leadIfElected() {
        if (election.isWon()) {
            election.onLeaderFound();
            follower = null;
            leader = new Leader(state);
        }
    }

    private void loseLeader(int former) {
        boolean handingOver = leader != null && !leader.acceptsProposals();
        leader = null;
        follower = null;
        if (former == Membership.NOBODY && handingOver) {
            election.awaitSuccessor();
        } else if (former == Membership.NOBODY) {
            election.awaitCandidate();
        } else {
            election.standSoon(former);
        }
    }
}
