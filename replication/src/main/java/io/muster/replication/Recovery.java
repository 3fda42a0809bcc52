package io.muster.replication;

import io.muster.replication.RaftMessage.Copy;
import io.muster.replication.RaftMessage.Fetch;
import io.muster.replication.RaftMessage.RecoveryRequest;
import io.muster.replication.RaftMessage.RecoveryResponse;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a replica whose disk may be old or empty safe to count again. Whatever an earlier life promised, some
 * other voter knows of it: so this one hears from every other voter, takes the highest term, and makes its log at
 * least as advanced as theirs. If there is a leader, it does the copying.
 *
 * <p>A voter that has lost its data is no witness: what it shared with one other voter alone rests on that one's disk. So
 * while any is lost, recovery needs a majority that is trusted or marked.
 *
 * <p>A replica whose process has only restarted has forgotten nothing, unless its folder was left behind in a move. The
 * copy could count only after every other voter had accepted it, so one trusted voter's answer rules that out.
 *
 * <p>Of five voters, one may stay silent if the other three are not in doubt: whatever an earlier life helped to decide is known
 * to one of them. What is not yet decided must never be, so they pass this life's watermarks on with their votes and
 * acknowledgements. And since the silent one cannot rule a copy out, even a restarted process then needs a majority's answers.
 */
final class Recovery {
    private static final long ASK_EVERY_MILLIS = 100;
    private static final long DONOR_SILENCE_MILLIS = 2000;

    /** With fewer, the others are no majority without the silent one. */
    private static final int FEWEST_VOTERS_TO_SPARE_ONE = 5;

    private final RaftState state;
    private final Map<Integer, RecoveryResponse> responses = new TreeMap<>();
    private final Map<Integer, Membership> proposed = new TreeMap<>();
    private final Set<Integer> acquaintances = new TreeSet<>();
    private Membership committed = Membership.UNKNOWN;
    private long nextAskAt;
    private int donor = Membership.NOBODY;
    private long donorHeardAt;
    private long copiedIndex;
    private long nextFetchAt;

    Recovery(RaftState state) {
        this.state = state;
        learnMemberships(state.self, recoveryResponse(state, state.life));
    }

    /** The log's end is the one in memory: an entry that is not yet durable may have been acknowledged elsewhere. */
    static RecoveryResponse recoveryResponse(RaftState state, long inquirerLife) {
        Log log = state.log;
        RecoveryResponse recoveryResponse = new RecoveryResponse(
                state.term(),
                inquirerLife,
                log.last(),
                standingAsWitness(state),
                state.committedMembership(),
                log.membership());
        return LegacyForces.withoutUndoneMembers(recoveryResponse, log.last().term());
    }

    private static Trust standingAsWitness(RaftState state) {
        Trust standing = state.standing();
        return standing.isIntact() && state.lacksSecondWitness() ? Trust.SUSPECT : standing;
    }

    /** One of five must still know after a crash that it is one of five, and so has to share its watermarks. */
    static void answer(RaftState state, int inquirer, RecoveryRequest request) {
        RecoveryResponse response = recoveryResponse(state, request.life());
        state.answers++;
        if (state.sharesWatermarks()) {
            state.sendWhenDurable(inquirer, response);
        } else {
            state.host.send(inquirer, response);
        }
    }

    /** A replica with no state, or an old one, learns whom to ask from those who write to it. */
    void meet(int node) {
        if (acquaintances.add(node)) {
            nextAskAt = 0;
        }
    }

    void onRecoveryResponse(int from, RecoveryResponse recoveryResponse) {
        LogPosition last = recoveryResponse.last();
        // A member keeps undone data until there is a leader: the others cannot recover beside a lost replica.
        boolean isOutsider = !recoveryResponse.latest().has(state.self);
        if (recoveryResponse.life() != state.life
                || (isOutsider && state.log.last().isBefore(last) && state.giveWayTo(last.term(), last, List.of()))) {
            return;
        }
        if (from == donor) {
            donorHeardAt = state.host.now();
        }
        Set<Integer> asked = witnesses();
        responses.merge(
                from,
                recoveryResponse,
                (old, fresh) -> isFromOneOfFive(fresh) && !isFromOneOfFive(old) ? fresh : moreUseful(old, fresh));
        learnMemberships(from, recoveryResponse);
        if (!asked.containsAll(witnesses())) {
            nextAskAt = 0;
        }
    }

    void forget(int witness) {
        responses.remove(witness);
        nextAskAt = 0;
    }

    /** Returns true once the replica can be trusted. */
    boolean step(boolean hasLeader) {
        if (state.log.membership().admittedLife() == state.life) {
            return true; // It became a voter in this life, so it has made no promise that it could have forgotten.
        }
        learnMemberships(state.self, recoveryResponse(state, state.life));
        if (state.isMarked() && (isAnyTrusted() || witnesses().isEmpty()) && wouldHaveHeardOfACopy(_ -> true)) {
            return true;
        }
        askIfDue();
        if (!hasEnoughWitnesses()) {
            return false;
        }
        int best = Membership.NOBODY;
        LogPosition target = LogPosition.BIRTH;
        for (Map.Entry<Integer, RecoveryResponse> witness : responses.entrySet()) {
            if (!witness.getValue().last().isBefore(target)) {
                best = witness.getKey();
                target = witness.getValue().last();
            }
        }
        if (!state.log.last().isBefore(target)) {
            return state.durableIndex() >= Math.min(target.index(), state.log.lastIndex());
        }
        copyFrom(hasLeader ? Membership.NOBODY : best);
        return false;
    }

    /** The voters whose word is still needed, or who must be refilled or trusted first. */
    List<Integer> waitingFor() {
        List<Integer> silent = silentWitnesses();
        if (hasEnoughWitnesses()) {
            return List.of();
        }
        return !silent.isEmpty()
                ? silent
                : witnesses().stream()
                        .filter(node -> !standingOf(node).isIntact())
                        .toList();
    }

    /** Only a log at least as advanced may replace entries here, so none that was committed is lost. */
    void onCopy(int from, Copy copy) {
        if (from != donor
                || copy.life() != state.life
                || copy.last().isBefore(state.log.last())
                || LegacyForces.hasUndone(state, copy.last().term(), copy.previous(), copy.entries())) {
            return;
        }
        if (!state.log.holds(copy.previous())) {
            copiedIndex = 0;
            return;
        }
        copiedIndex = state.accept(copy.previous().index(), copy.entries());
        state.commitThrough(Math.min(copy.commit(), copiedIndex));
        if (!copy.entries().isEmpty()) {
            nextFetchAt = 0;
        }
    }

    static void onFetch(RaftState state, int from, Fetch fetch) {
        Log log = state.log;
        if (fetch.afterIndex() < log.base().index()) {
            state.host.sendSnapshot(from);
        } else if (fetch.afterIndex() <= log.lastIndex()) {
            List<Entry> entries = log.entriesAfter(fetch.afterIndex(), RaftState.MESSAGE_BYTES);
            state.host.send(
                    from,
                    new Copy(
                            state.term(),
                            fetch.life(),
                            log.positionAt(fetch.afterIndex()),
                            entries,
                            state.commit(),
                            log.last()));
        }
    }

    /**
     * Any answer to this life will do. The earliest position is a target that holds still under load, and one that the
     * witness still has if it crashes and loses its unsynced tail.
     */
    private static RecoveryResponse moreUseful(RecoveryResponse old, RecoveryResponse fresh) {
        int gain = fresh.standing().compareTo(old.standing());
        boolean isGone = fresh.standing() == Trust.LOST; // What it had can no longer be copied from it.
        // A witness that had yet to apply its group's split had nothing to copy from.
        boolean isBetterTarget = fresh.last().isBefore(old.last()) || old.last().isBefore(LogPosition.BIRTH);
        return isGone || gain > 0 || (gain == 0 && isBetterTarget) ? fresh : old;
    }

    private void copyFrom(int node) {
        if (node != donor) {
            donor = node;
            donorHeardAt = state.host.now();
            copiedIndex = 0;
            nextFetchAt = 0;
        }
        if (donor != Membership.NOBODY && state.host.now() - donorHeardAt > DONOR_SILENCE_MILLIS) {
            // It counts as not having answered, so that it is named as missing and the operator can excuse it.
            forget(donor);
            donor = Membership.NOBODY;
        } else if (donor != Membership.NOBODY && state.host.now() >= nextFetchAt) {
            nextFetchAt = state.host.now() + 2 * ASK_EVERY_MILLIS;
            long after = Math.clamp(copiedIndex, state.commit(), state.log.lastIndex());
            state.host.send(donor, new Fetch(state.term(), state.life, after));
        }
    }

    private void askIfDue() {
        if (state.host.now() < nextAskAt) {
            return;
        }
        nextAskAt = state.host.now() + ASK_EVERY_MILLIS;
        boolean knowsVoters = committed.version() > 0;
        Set<Integer> witnesses = witnesses();
        Set<Integer> asked = new TreeSet<>(witnesses);
        if (!knowsVoters || state.isMarked()) {
            asked.addAll(acquaintances); // The only trusted voter in reach may have joined while this one was down.
        }
        for (int node : asked) {
            boolean asVoter = knowsVoters && witnesses.contains(node);
            state.host.send(node, new RecoveryRequest(state.term(), state.life, committed.version(), asVoter));
        }
    }

    private boolean hasEnoughWitnesses() {
        return committed.version() > 0
                && (silentWitnesses().isEmpty() || canSpareTheSilent())
                && (state.host.ticketHolder() == Membership.NOBODY || ticketCannotHaveBeenUsedTwice())
                && memberships().allMatch(this::hasEnoughSoundVoters)
                && (isAnyTrusted() || state.host.mayRecoverUnaided(witnesses().isEmpty()));
    }

    /**
     * A witness in doubt could be a second wrong folder, and the silent voter the only one left that has some call. That voter
     * also first gets a chance to refuse this folder, and is not spared if it does.
     */
    private boolean canSpareTheSilent() {
        Predicate<RecoveryResponse> counts = response -> response.standing().isIntact() && isFromOneOfFive(response);
        return state.host.hasWatermarksOfFive()
                && silentWitnesses().size() == 1
                && state.host.mayRecoverUnaided(false)
                && memberships()
                        .allMatch(membership -> membership.seats() >= FEWEST_VOTERS_TO_SPARE_ONE
                                && membership.wouldKnowOfAnyCommit(countAnswers(membership, counts)));
    }

    /** Whether its sender is sure to pass on this node's watermarks. */
    private boolean isFromOneOfFive(RecoveryResponse response) {
        return response.committed().seats() >= FEWEST_VOTERS_TO_SPARE_ONE
                && response.committed().isVoter(state.self);
    }

    /**
     * A copy of the holder's folder may have honoured the ticket too. Only a fellow voter's answer shows that the holder has been
     * passed over, and then takes the holder's own answer out of the count.
     */
    private boolean ticketCannotHaveBeenUsedTwice() {
        int holder = state.host.ticketHolder();
        return wouldHaveHeardOfACopy(membership -> membership.isVoter(holder) && standingOf(holder) == Trust.TRUSTED);
    }

    /**
     * A copy may have counted without the word of one voter of five, who knows no better even after one has been added or
     * removed. A witness that is not yet trusted may have forgotten the copy, or have been left behind together with this
     * folder, so with such a one it takes one answer more.
     */
    private boolean wouldHaveHeardOfACopy(Predicate<Membership> countsItself) {
        return !state.host.hasWatermarksOfFive()
                || memberships().allMatch(membership -> {
                    long trusted = countAnswers(membership, response -> response.standing() == Trust.TRUSTED);
                    long notLost = countAnswers(membership, response -> response.standing() != Trust.LOST);
                    long own = countsItself.test(membership) ? 1 : 0;
                    return membership.seats() <= 3 || membership.wouldKnowOfAnyCommit(Math.max(own + trusted, notLost));
                });
    }

    private long countAnswers(Membership membership, Predicate<RecoveryResponse> counts) {
        return membership.voters().stream()
                .map(responses::get)
                .filter(response -> response != null && counts.test(response))
                .count();
    }

    private boolean hasEnoughSoundVoters(Membership membership) {
        return excused() == null
                ? coversItsLosses(membership) && coversItsCopies(membership)
                : hasIntactQuorum(membership);
    }

    /**
     * Copies do not vouch for each other, even beside a trusted voter. So moves go one at a time, and of the originals that
     * they leave behind, the second knows that the first is old. A power cut leaves no copies.
     */
    private boolean coversItsCopies(Membership membership) {
        return membership.wouldKnowOfAnyCommit(membership.voters().size() - count(membership, Trust.COPIED));
    }

    private boolean isAnyTrusted() {
        return memberships().anyMatch(membership -> count(membership, Trust.TRUSTED) > 0);
    }

    private boolean coversItsLosses(Membership membership) {
        return count(membership, Trust.LOST) == 0
                || membership.wouldKnowOfAnyCommit(count(membership, Trust.TRUSTED) + count(membership, Trust.MARKED));
    }

    private boolean hasIntactQuorum(Membership membership) {
        return membership.isInEveryQuorum(
                node -> (node == state.self || responses.containsKey(node)) && standingOf(node) != Trust.LOST);
    }

    private long count(Membership membership, Trust standing) {
        return membership.voters().stream()
                .filter(node -> standingOf(node) == standing)
                .count();
    }

    private Trust standingOf(int node) {
        RecoveryResponse recoveryResponse = responses.get(node);
        return node == state.self
                ? state.standing()
                : recoveryResponse == null ? Trust.SUSPECT : recoveryResponse.standing();
    }

    private List<Integer> silentWitnesses() {
        Set<Integer> excused = excused();
        return witnesses().stream()
                .filter(node -> !responses.containsKey(node) && (excused == null || !excused.contains(node)))
                .toList();
    }

    /**
     * The operator's word does not make up for data that is known to be gone. A replica that only missed its group's split
     * has promised nothing, so it waits for nobody in particular.
     */
    private @Nullable Set<Integer> excused() {
        return state.isLost() ? null : state.host.isDiskProven() ? witnesses() : state.host.excusedWitnesses();
    }

    private void learnMemberships(int from, RecoveryResponse recoveryResponse) {
        proposed.put(from, recoveryResponse.latest());
        if (recoveryResponse.committed().version() > committed.version()) {
            committed = recoveryResponse.committed();
        }
    }

    /** The newest committed membership, and any later one that may be in force somewhere. */
    private Stream<Membership> memberships() {
        return Stream.concat(
                Stream.of(committed), proposed.values().stream().filter(one -> one.version() > committed.version()));
    }

    private Set<Integer> witnesses() {
        Set<Integer> nodes = new TreeSet<>();
        memberships().forEach(one -> nodes.addAll(one.voters()));
        nodes.remove(state.self);
        return nodes;
    }
}
