package io.muster.replication;

import static io.muster.protocol.Invariants.invariant;

import io.muster.protocol.ByteWriter;
import io.muster.replication.Message.Ack;
import io.muster.replication.Message.Admission;
import io.muster.replication.Message.Append;
import io.muster.replication.Message.TakeOver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Leads a group for one term: replicates entries, commits them, confirms reads and hands over. */
public final class Leader {
    private static final Comparator<Feed> BY_CLAIM_TO_LEAD =
            Comparator.<Feed, Fitness>comparing(feed -> feed.fitness).thenComparingLong(feed -> feed.matchIndex);

    /** Electing a slow disk costs more than a stall of this many timeouts, which may only be another slow disk's. */
    private static final int SLOW_HEIR_TIMEOUTS = 4;

    private final RaftState state;
    private final Log log;
    private final List<Feed> feeds = new ArrayList<>();
    private final List<Feed> voterFeeds = new ArrayList<>();
    private final long firstIndex;
    private long[] quorumScratch = new long[0];
    private boolean selfVotes;
    private long round;
    private boolean roundWanted;
    private boolean announceWanted;
    private long lastBeat = -1;
    private int successor = Replica.NOBODY;
    private long handOverDeadline;
    private long nextHandOverAt;
    private long fitAt;

    Leader(RaftState state) {
        this.state = state;
        log = state.log;
        fitAt = state.host.now();
        matchFeedsToMembership();
        // Entries of earlier terms commit only under one of this term (Raft, section 5.4.2).
        state.append(new Entry(state.term(), new byte[] {Entry.NEW_TERM}));
        firstIndex = log.lastIndex();
    }

    /** False while handing over: the successor could never catch up with a growing log. */
    public boolean acceptsProposals() {
        return successor == Replica.NOBODY;
    }

    public void propose(byte[] command) {
        invariant(acceptsProposals() && command[0] >= Entry.FIRST_COMMAND, "a command can be proposed");
        state.append(new Entry(state.term(), command));
    }

    /** A read that arrives now may run once this index is applied and its round is confirmed. */
    public long readIndex() {
        return Math.max(state.commit(), firstIndex);
    }

    /** Asks for a round that starts after now, and returns its number. */
    public long nextRound() {
        roundWanted = true;
        return round + 1;
    }

    /** A majority still followed this leader after this round began. */
    public long confirmedRound() {
        return quorum(round, feed -> feed.confirmedRound);
    }

    /** Tells the backups the commit index now, rather than with the next entry or heartbeat. */
    public void announceCommit() {
        announceWanted = true;
    }

    /** Members that are silent, recovering, stopping or far behind. */
    public List<Integer> lagging() {
        return feeds.stream()
                .filter(feed -> !feed.isFit() || !keepsUp(feed))
                .map(feed -> feed.node)
                .toList();
    }

    /** The member has the log up to here, as far as is known. */
    public long matchIndexOf(int node) {
        Feed feed = feedOf(node);
        return feed == null ? 0 : feed.matchIndex;
    }

    /** Whether some other voter is alive and fit to lead. */
    public boolean hasHeir() {
        return voterFeeds.stream().anyMatch(feed -> feed.isFit() && isAlive(feed));
    }

    /** Starts to make the node the leader, and returns true, if it could take over at once and its disk is no worse. */
    public boolean handOver(int node) {
        Feed feed = feedOf(node);
        return feed != null
                && couldLead(feed)
                && (feed.fitness == Fitness.FIT || state.host.isDiskSlow())
                && beginHandOver(feed);
    }

    /** Whether the membership may change or the group split: one change at a time, after a commit in this term (M1). */
    public boolean isSettled() {
        return acceptsProposals()
                && state.commit() >= firstIndex
                && state.committedMembership().version() == log.membership().version();
    }

    /** Takes the next safe step towards these voters. */
    public void moveTo(long planVersion, List<Integer> target) {
        if (isSettled() && planVersion >= log.membership().planVersion() && !target.isEmpty()) {
            new Move(this, state, planVersion, target).step();
        }
    }

    void changeMembership(Membership next) {
        state.append(new Entry(
                state.term(), next.write(new ByteWriter().u8(Entry.MEMBERSHIP)).toArray()));
        matchFeedsToMembership();
    }

    void handOverToAny(List<Integer> candidates) {
        voterFeeds.stream()
                .filter(feed -> candidates.contains(feed.node) && couldLead(feed))
                .max(BY_CLAIM_TO_LEAD)
                .ifPresent(this::beginHandOver);
    }

    void onAck(int from, Ack ack) {
        Feed feed = feedOf(from);
        if (feed == null) {
            return;
        }
        ContradictionException.unless(
                !ack.accepted() || ack.index() <= log.lastIndex(),
                "a backup matches only entries that exist",
                ack.index(),
                log.lastIndex());
        if (ack.life() != feed.life && !log.membership().isVoter(from)) {
            feed.roundAfterBirth = nextRound();
        }
        feed.onAck(ack, state.host.now());
        if (from == successor) {
            offerTakeOver(feed);
        }
    }

    void onAdmitted(int node, long life) {
        Feed feed = feedOf(node);
        if (feed != null) {
            feed.admittedLife = life;
        }
    }

    void onLinkClosed(int node) {
        Feed feed = feedOf(node);
        if (feed != null) {
            feed.fitness = Fitness.UNFIT;
        }
        if (node == successor) {
            successor = Replica.NOBODY;
        }
    }

    /** Returns false if this replica should stop leading. */
    boolean tick() {
        long now = state.host.now();
        if (now >= handOverDeadline) {
            successor = Replica.NOBODY;
        }
        if (state.host.isFitToLead() && !state.host.isRefused()) {
            fitAt = now;
        } else if (now - fitAt >= SLOW_HEIR_TIMEOUTS * state.timing.electionMillis() || hasPromptHeir()) {
            handOverToAny(log.membership().voters());
        }
        // Beats fall on the same ticks in every group, so that each peer gets them in one packet.
        long beat = now / state.timing.heartbeatMillis();
        if (beat != lastBeat) {
            lastBeat = beat;
            feeds.forEach(this::heartbeat);
        }
        long majorityHeardAt = quorum(now, feed -> feed.supportedAt);
        return now - majorityHeardAt < state.timing.electionMillis()
                && state.committedMembership().has(state.self);
    }

    /** Backups that still hear a leader who cannot hear them would otherwise wait out a whole timeout more. */
    void resign() {
        voterFeeds.stream()
                .filter(Feed::isFit)
                .max(BY_CLAIM_TO_LEAD)
                .ifPresent(feed -> state.host.send(feed.node, new TakeOver(state.term())));
    }

    void advanceCommit() {
        long agreed = quorum(state.durableIndex(), feed -> feed.trusted ? feed.matchIndex : 0);
        if (agreed >= firstIndex && agreed > state.commit()) {
            Membership before = state.committedMembership();
            state.commitThrough(agreed);
            Membership after = state.committedMembership();
            if (before.version() != after.version()) {
                announceCommit();
                before.everyone().stream()
                        .filter(node -> !after.has(node) && node != state.self)
                        .forEach(node -> state.host.send(node, Recovery.testimony(state, 0)));
            }
        }
    }

    void flush() {
        boolean mustSend = roundWanted || announceWanted;
        if (roundWanted) {
            round++;
        }
        roundWanted = announceWanted = false;
        for (Feed feed : feeds) {
            if (mustSend && !maySendEntries(feed)) {
                sendEmpty(feed, feed.sentIndex, false);
            }
            while (maySendEntries(feed)) {
                List<Entry> entries = log.entriesAfter(feed.sentIndex, RaftState.MESSAGE_BYTES);
                send(feed, log.positionAt(feed.sentIndex), entries, false);
                feed.sentIndex += entries.size();
            }
        }
    }

    /** Every member has the log up to here. */
    long trimIndex() {
        long index = state.commit();
        for (Feed feed : feeds) {
            index = Math.min(index, feed.matchIndex);
        }
        return index;
    }

    @Nullable
    Feed feedOf(int node) {
        for (Feed feed : feeds) {
            if (feed.node == node) {
                return feed;
            }
        }
        return null;
    }

    boolean keepsUp(Feed feed) {
        return isAlive(feed) && feed.keepsUp(log, state.commit());
    }

    /** No caller waits for a catch-up, and a window of it from every group at once would hold up those who do. */
    private boolean maySendEntries(Feed feed) {
        return feed.canTakeEntries(log)
                && (feed.sentIndex >= state.commit()
                        || !feed.hasEntriesInFlight()
                        || !state.host.isLinkBusy(feed.node));
    }

    private boolean isAlive(Feed feed) {
        return feed.hasAnswered() && state.host.now() - feed.heardAt < state.timing.electionMillis();
    }

    private boolean couldLead(Feed feed) {
        return feed.isFit() && keepsUp(feed) && log.membership().isVoter(feed.node);
    }

    private boolean hasPromptHeir() {
        return voterFeeds.stream().anyMatch(feed -> feed.fitness == Fitness.FIT && couldLead(feed));
    }

    private boolean beginHandOver(Feed feed) {
        long now = state.host.now();
        if (!acceptsProposals() || now < nextHandOverAt) {
            return false;
        }
        successor = feed.node;
        // The last entries may wait for two syncs there, and a slow disk's take up to a timeout each.
        handOverDeadline = now + (feed.fitness == Fitness.SLOW ? 2 : 1) * state.timing.electionMillis();
        nextHandOverAt = handOverDeadline + state.timing.electionMillis();
        offerTakeOver(feed);
        return true;
    }

    private void offerTakeOver(Feed feed) {
        if (feed.matchIndex == log.lastIndex()) {
            state.host.send(feed.node, new TakeOver(state.term()));
        }
    }

    private void heartbeat(Feed feed) {
        sendEmpty(feed, feed.matchIndex, true);
        if (feed.needsSnapshot(log)) {
            if (isAlive(feed)) {
                state.host.sendSnapshot(feed.node);
            }
        } else if (feed.matchIndex < feed.sentIndex) {
            sendEmpty(feed, feed.sentIndex, false); // It follows the entries, and so is rejected if they were lost.
        }
        // A deposed leader's learner may have been a voter since, and wiped (D3).
        if (!voterFeeds.contains(feed)
                && feed.admittedLife != feed.life
                && keepsUp(feed)
                && confirmedRound() >= feed.roundAfterBirth) {
            state.host.send(feed.node, new Admission(state.term(), feed.life));
        }
    }

    private void sendEmpty(Feed feed, long afterIndex, boolean urgent) {
        send(feed, afterIndex < log.base().index() ? Position.NOTHING : log.positionAt(afterIndex), List.of(), urgent);
    }

    private void send(Feed feed, Position previous, List<Entry> entries, boolean urgent) {
        state.host.send(
                feed.node,
                new Append(
                        state.term(),
                        previous,
                        entries,
                        state.commit(),
                        trimIndex(),
                        round,
                        feed.epoch,
                        log.membership().version(),
                        urgent));
    }

    /** The highest value that a majority of the voters has reached. */
    private long quorum(long own, ToLongFunction<Feed> reached) {
        int count = 0;
        if (selfVotes) {
            quorumScratch[count++] = own;
        }
        for (Feed feed : voterFeeds) {
            quorumScratch[count++] = reached.applyAsLong(feed);
        }
        Arrays.sort(quorumScratch);
        return quorumScratch[count - log.membership().majority()];
    }

    private void matchFeedsToMembership() {
        Membership membership = log.membership();
        feeds.removeIf(feed -> !membership.has(feed.node));
        for (int node : membership.everyone()) {
            if (node != state.self && feedOf(node) == null) {
                feeds.add(new Feed(node, log.lastIndex(), state.host.now()));
            }
        }
        // A first answer takes a round trip, and a learner's support counts only once it has seen its promotion.
        long firstAnswerDue = state.host.now() + state.timing.electionMillis();
        feeds.stream().filter(feed -> !voterFeeds.contains(feed)).forEach(feed -> feed.supportedAt = firstAnswerDue);
        voterFeeds.clear();
        feeds.stream().filter(feed -> membership.isVoter(feed.node)).forEach(voterFeeds::add);
        selfVotes = membership.isVoter(state.self);
        quorumScratch = new long[membership.voters().size()];
    }
}
