package io.muster.replication;

import io.muster.replication.RaftMessage.Ack;
import io.muster.replication.RaftMessage.Append;
import io.muster.replication.RaftMessage.Briefing;

/** Follows one leader in one term: takes its entries, and acknowledges them once they are durable. */
final class Follower {
    private static final long LATENESS_REMEMBERED_MILLIS = 5000;

    /** A silence that came near to the short timeout suggests a busy machine, where a longer one will follow. */
    private static final long NEAR_MISS_REMEMBERED_MILLIS = 60_000;

    final int leader;

    private final RaftState state;
    private long heardAt;
    private long punctualFrom;
    private long matchedIndex;
    private long ackedIndex;
    private long trimIndex;
    private long leaderCommit;
    private long round;
    private long epoch;
    private boolean owesAck;

    /** The leader has this replica's watermarks as they were after so many answers. */
    private long briefedAfter = -1;

    Follower(RaftState state, int leader) {
        this.state = state;
        this.leader = leader;
        heardAt = state.host.now();
        punctualFrom = heardAt + LATENESS_REMEMBERED_MILLIS;
    }

    long silentMillis() {
        return state.host.now() - heardAt;
    }

    /** Calls pile up during a silence and take as long again to drain, so a leader that has been punctual gets less. */
    long patienceMillis() {
        return heardAt < punctualFrom ? state.timing.electionMillis() : state.timing.shortElectionMillis();
    }

    long trimIndex() {
        return trimIndex;
    }

    long leaderCommit() {
        return leaderCommit;
    }

    void onAppend(Append append) {
        noteHeard();
        trimIndex = append.trimIndex();
        leaderCommit = Math.max(leaderCommit, append.commit());
        owesAck |= append.round() > round; // Reads need no disk, so they do not wait for one.
        round = Math.max(round, append.round());
        epoch = append.epoch();
        Log log = state.log;
        if (!log.holds(append.previous())) {
            ContradictionException.unless(
                    append.previous().index() > state.commit(),
                    "the leader has every committed entry",
                    append.previous().index(),
                    state.commit());
            long resumeAt = append.previous().index() > log.lastIndex() ? log.lastIndex() : state.commit();
            send(false, resumeAt, append.isUrgent());
            return;
        }
        long last = state.accept(append.previous().index(), append.entries());
        matchedIndex = Math.max(matchedIndex, last);
        state.commitThrough(Math.min(append.commit(), matchedIndex));
        if (append.isUrgent()) {
            acknowledge(true);
        } else {
            owesAck |= append.entries().isEmpty() || last <= ackedIndex;
        }
    }

    void onBriefed(Briefing briefing) {
        briefedAfter = Math.max(briefedAfter, briefing.answers());
    }

    /** Something that the leader goes by has changed. */
    void oweAck() {
        owesAck = true;
    }

    void flush() {
        if (owesAck || durableMatch() > ackedIndex) {
            acknowledge(false);
        }
    }

    private void noteHeard() {
        long percent = 100 * silentMillis() / state.timing.shortElectionMillis();
        heardAt = state.host.now();
        if (percent > 50) {
            punctualFrom = Math.max(
                    punctualFrom, heardAt + (percent > 80 ? NEAR_MISS_REMEMBERED_MILLIS : LATENESS_REMEMBERED_MILLIS));
        }
    }

    private void acknowledge(boolean urgent) {
        owesAck = false;
        ackedIndex = durableMatch();
        send(true, ackedIndex, urgent);
    }

    /** What the leader has committed is the same in every log that has committed it, and needs no comparing. */
    private long durableMatch() {
        return Math.min(state.durableIndex(), Math.max(matchedIndex, Math.min(state.commit(), leaderCommit)));
    }

    private Fitness fitness(ReplicaHost host) {
        if (!host.isFitToLead() || host.isCatchingUp() || host.isRefused()) {
            return Fitness.UNFIT;
        }
        if (host.givesWay() || Fitness.isHampered(state, host::isLinkProven)) {
            return Fitness.HAMPERED;
        }
        return host.isDiskSlow() || host.isImpaired() ? Fitness.SLOW : Fitness.FIT;
    }

    private void send(boolean accepted, long index, boolean urgent) {
        ReplicaHost host = state.host;
        Ack ack = new Ack(
                state.term(), state.life, accepted, index, round, epoch, state.isTrusted(), fitness(host), urgent);
        if (briefedAfter == state.answers || !state.isTrusted() || !state.sharesWatermarks()) {
            host.send(leader, ack);
            return;
        }
        state.sendWithWatermarks(leader, ack);
        if (urgent) {
            state.sendWithWatermarks(leader, new Briefing(state.term(), state.life, state.answers));
        }
    }
}
