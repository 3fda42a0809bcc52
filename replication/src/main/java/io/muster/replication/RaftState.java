package io.muster.replication;

import static io.muster.protocol.Invariants.invariant;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The state that all of a replica's roles share, and the one place that writes it to disk. */
final class RaftState {
    /** The most bytes of entries in one message, unless a single entry is larger. */
    static final int MESSAGE_BYTES = 512 << 10;

    final int self;
    final ReplicaHost host;
    final Timing timing;
    final Log log;

    /** Names this run of the replica. */
    long life;

    /** How many inquiries of recovering replicas it has answered. */
    long answers;

    private final Deque<Write> unsynced = new ArrayDeque<>();
    private final Deque<Held> held = new ArrayDeque<>();
    private long term;
    private int votedFor;
    private long commit;
    private long savedCommit;
    private long trustedLineage;
    private long trustedAfter;
    private boolean lost;
    private boolean trusted;
    private long durableIndex;

    private record Write(long ticket, long index) {}

    private record Held(long ticket, int node, RaftMessage message) {}

    RaftState(int self, ReplicaHost host, Timing timing, HardState saved, Log log, long durableIndex) {
        this.self = self;
        this.host = host;
        this.timing = timing;
        this.log = log;
        this.durableIndex = durableIndex;
        life = host.random().nextLong() | 1;
        term = saved.term();
        votedFor = saved.votedFor();
        commit = Math.clamp(saved.commit(), log.base().index(), log.lastIndex());
        savedCommit = commit;
        trustedLineage = saved.trustedLineage();
        trustedAfter = saved.trustedAfter();
        lost = saved.lost();
    }

    long term() {
        return term;
    }

    long commit() {
        return commit;
    }

    long durableIndex() {
        return durableIndex;
    }

    /** Whether this replica may vote, campaign, confirm reads and have its acknowledgements counted. */
    boolean isTrusted() {
        return trusted;
    }

    /**
     * Whether the replica was trusted when this folder last ran here, and has forgotten nothing since. That is not yet
     * trust: a copy of the folder may have run on another machine meanwhile.
     */
    boolean isMarked() {
        return trustedLineage == host.lineage();
    }

    boolean isLost() {
        return lost;
    }

    Trust standing() {
        if (lost) {
            return Trust.LOST;
        }
        if (trusted || host.isDiskProven()) {
            return Trust.TRUSTED;
        }
        return isMarked() || host.isDiskMarked() ? Trust.MARKED : host.isCopy() ? Trust.COPIED : Trust.SUSPECT;
    }

    /**
     * Of two voters, only the other can know that this one's folder was left behind in a move, mark and all. So if that
     * one loses its data, it takes the operator's word to refill it.
     */
    boolean lacksSecondWitness() {
        return log.membership().voters().size() == 2
                && log.membership().isVoter(self)
                && host.excusedWitnesses() == null;
    }

    /**
     * The voters that every quorum needs: both of a pair, until the promotion of their third is committed. Otherwise one could
     * go on with the newcomer, and if it then lost its disk, the other could never know that its own log is complete.
     */
    List<Integer> indispensableVoters() {
        Membership latest = log.membership();
        return latest.version() > committedMembership().version() ? latest.promotingPair() : List.of();
    }

    /**
     * Whether a voter may have recovered without another's answer, which is so with five voters and until they are three
     * again. The one that was not asked may still count on the earlier life's word, and only the others can tell it not to.
     */
    boolean sharesWatermarks() {
        return (log.membership().seats() > 3 || committedMembership().seats() > 3) && host.hasWatermarksOfFive();
    }

    void sendWithWatermarks(int node, RaftMessage message) {
        host.sendWithWatermarks(node, message, Membership.everyoneIn(List.of(committedMembership(), log.membership())));
    }

    Membership committedMembership() {
        return log.membershipAt(commit);
    }

    HardState hardState() {
        return new HardState(term, votedFor, commit, trustedLineage, trustedAfter, lost);
    }

    void enterTerm(long newTerm) {
        invariant(newTerm > term, "terms rise", term, newTerm);
        term = newTerm;
        votedFor = Membership.NOBODY;
        save();
    }

    /** Gives this term's vote to the node, unless another has it. */
    boolean voteFor(int node) {
        if (votedFor == Membership.NOBODY) {
            votedFor = node;
            save();
        }
        return votedFor == node;
    }

    /** Ends recovery. An earlier life may have cast a vote in this term that is forgotten, so this one casts none. */
    void trust() {
        trusted = true;
        if (isMarked()) {
            return;
        }
        votedFor = self;
        trustedLineage = host.lineage();
        trustedAfter = log.lastIndex();
        lost = false;
        save();
    }

    void loseTrust(boolean dataLost) {
        beginLife();
        trustedLineage = 0;
        lost |= dataLost;
        save();
    }

    void beginLife() {
        life = host.random().nextLong() | 1;
        held.clear();
        trusted = false;
    }

    /** A newcomer had nothing to lose, and may restart before it hears of its promotion. */
    void admit() {
        if (lost) {
            lost = false;
            save();
        }
    }

    void commitThrough(long index) {
        if (index <= commit) {
            return;
        }
        invariant(index <= log.lastIndex(), "only entries in the log are committed", index, log.lastIndex());
        Membership before = committedMembership();
        commit = index;
        if (before.version() != committedMembership().version()) {
            save(); // Or after a restart, recovery would wait for a voter that is gone for good.
        }
    }

    void saveCommit() {
        if (commit != savedCommit) {
            save();
        }
    }

    void append(Entry entry) {
        log.append(entry);
        host.append(log.lastIndex(), entry);
        awaitDurable(log.lastIndex());
    }

    void restore(Entry entry, long commitOnDisk) {
        log.append(entry);
        durableIndex = log.lastIndex();
        commit = savedCommit = Math.clamp(commitOnDisk, commit, log.lastIndex());
    }

    /** Makes the log agree with entries that follow an index it holds, and returns the index of the last. */
    long accept(long previousIndex, List<Entry> entries) {
        long index = previousIndex;
        for (Entry entry : entries) {
            index++;
            if (log.holds(new LogPosition(entry.term(), index))) {
                continue;
            }
            if (index <= log.lastIndex()) {
                ContradictionException.unless(index > commit, "a committed entry is never replaced", index, commit);
                log.truncateFrom(index);
                forgetDurableAfter(index - 1);
            }
            append(entry);
        }
        return index;
    }

    /** Gives up this replica's data, and returns true, if this part of a better log shows that it was undone. */
    boolean giveWayTo(long theirTerm, LogPosition previous, List<Entry> entries) {
        boolean undone = LegacyForces.hasUndone(this, theirTerm, previous, entries);
        if (undone) {
            host.superseded(term);
        }
        return undone;
    }

    /** Moves to a snapshot whose adoption has just been written. */
    void install(LogPosition position, Membership membership) {
        if (log.holds(position)) {
            log.trimThrough(position.index());
        } else {
            forgetDurableAfter(commit);
            log.reset(position, membership);
            awaitDurable(position.index());
        }
        commit = position.index();
    }

    /** Sends once everything written so far is durable, as a vote or a request for one must be. */
    void sendWhenDurable(int node, RaftMessage message) {
        held.add(new Held(host.written(), node, message));
    }

    void noticeSync() {
        long synced = host.synced();
        while (!unsynced.isEmpty() && unsynced.getFirst().ticket() <= synced) {
            durableIndex = Math.max(durableIndex, unsynced.removeFirst().index());
        }
        while (!held.isEmpty() && held.getFirst().ticket() <= synced) {
            Held next = held.removeFirst();
            if (next.message() instanceof RaftMessage.Vote vote && vote.granted() && sharesWatermarks()) {
                sendWithWatermarks(next.node(), vote);
            } else {
                host.send(next.node(), next.message());
            }
        }
    }

    boolean awaitsDisk() {
        return !unsynced.isEmpty() || !held.isEmpty();
    }

    void awaitDurable(long index) {
        unsynced.add(new Write(host.written(), index));
    }

    /** Writes under way no longer vouch for these indexes, which are about to name other entries. */
    private void forgetDurableAfter(long index) {
        durableIndex = Math.min(durableIndex, index);
        unsynced.removeIf(write -> write.index() > index);
    }

    private void save() {
        savedCommit = commit;
        host.save(hardState());
    }
}
