package io.muster.ext.compat;

import io.muster.ext.deployed.UserObject;
import io.muster.ext.deployed.UserOutcome;
import io.muster.ext.deployed.UserType;
import io.muster.objects.core.ObjectType.Effect;
import io.muster.protocol.ByteReader;
import io.muster.state.compat.evidence.OldNumbers;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the calls that an earlier release's outcome means, where its {@link OldNumbers} may not be the replay's. Calls
 * are tried in arrival order, and an untried one goes only by a delete, or a withdrawal around a deploy. Otherwise the
 * highest number in an outcome is that of an untried call, and every call up to there that cannot wait has ended.
 */
public record OldOutcome(UserOutcome logged, UserObject object, UserType code, OldNumbers numbers, long id) {
    /** The outcome in the replay's numbers, or null if it is to be dropped. */
    public @Nullable UserOutcome translate() {
        if (logged.stamp() != code.stamp()) {
            return null;
        }
        boolean hasCalls = object.lastCall() >= 0;
        boolean isNext = logged.revision() == object.revision() || numbers.followsDroppedOutcome(id, logged.revision());
        UserOutcome outcome = hasCalls && isNext ? match() : null;
        if (hasCalls && !(logged.revision() > object.revision() && isNext)) {
            object.unmatchedEndings().clear(); // Its release dropped them too.
        }
        if (outcome != null) {
            numbers.noteAppliedOutcome(id);
            return withLoggedMarkIfEquivalent(withUnmatchedEndings(outcome));
        }
        if (hasCalls && isNext && logged.revision() >= object.revision()) {
            object.unmatchedEndings().addAll(logged.endings());
        }
        numbers.noteDroppedOutcome(id, logged.revision());
        if (hasCalls && !untried().isEmpty()) {
            numbers.noteGone(id, OldNumbers.NO_TICKET); // It may have ended some of them.
            numbers.awaitConfirmation(id); // If its release dropped it too, it ran them again.
        }
        return null;
    }

    /** One that passes over a call is not translated, since its state may include that call, which would run again. */
    private @Nullable UserOutcome match() {
        if (needsAnotherShift()) {
            learnShift();
        }
        UserOutcome outcome = shifted(numbers.shift());
        boolean isAsLogged = highestIn(outcome) == highestIn(logged);
        return outcome.endsOnlyCallsOf(object) && (isAsLogged || !needsAnotherShift()) ? outcome : null;
    }

    /** Its state includes the outcomes that were dropped before it, whose calls may be known by now. */
    private UserOutcome withUnmatchedEndings(UserOutcome outcome) {
        if (logged.revision() <= object.revision()) {
            return outcome;
        }
        numbers.noteGuess(id);
        List<UserOutcome.Ending> endings = new ArrayList<>(shifted(object.unmatchedEndings(), numbers.shift()));
        object.unmatchedEndings().clear();
        endings.addAll(outcome.endings());
        UserOutcome whole = with(endings, outcome.triedThrough());
        return whole.endsOnlyCallsOf(object) && endedBy(whole).size() == endings.size() ? whole : outcome;
    }

    private boolean needsAnotherShift() {
        UserOutcome assumed = shifted(numbers.shift());
        long tried = object.triedThrough(code);
        boolean triedNothing =
                logged.endings().isEmpty() && (logged.triedThrough() == tried || assumed.triedThrough() == tried);
        return numbers.doubts(highestIn(logged)) && !triedNothing && !isInArrivalOrder(assumed);
    }

    private void learnShift() {
        long highest = highestIn(logged);
        List<Long> candidates = untried().stream()
                .filter(call -> numbers.doubts(call) && isExplainedBy(numbers.assuming(call, highest)))
                .limit(2)
                .toList();
        // If any have gone, the untried calls may not be those that the outcome was made from.
        if (candidates.size() == 1 && !numbers.hasGone(id) && !object.mayHaveLostUntriedCall(code)) {
            numbers.learn(candidates.getFirst(), highest);
        } else {
            numbers.noteGuess(id);
        }
    }

    private boolean isExplainedBy(OldNumbers.Shift shift) {
        return logged.endings().stream().allMatch(ending -> object.has(shift.own(ending.call())))
                && isInArrivalOrder(shifted(shift));
    }

    private boolean isInArrivalOrder(UserOutcome outcome) {
        long highest = highestIn(outcome);
        if (!untried().contains(highest)) {
            return false;
        }
        NavigableSet<Long> tried = untried().headSet(highest, true);
        Set<Long> ended = endedBy(outcome);
        return tried.stream().allMatch(call -> ended.contains(call) || mayWait(call))
                && (mayWait(tried.first()) || outcome.endings().getFirst().call() == tried.first());
    }

    /** A replica that did not replay the hold stores the logged mark, and digests should not differ for nothing. */
    private UserOutcome withLoggedMarkIfEquivalent(UserOutcome outcome) {
        long mark = logged.triedThrough();
        return mark < outcome.triedThrough()
                        && endedBy(outcome)
                                .containsAll(object.numbers().subSet(mark, false, outcome.triedThrough(), true))
                ? with(outcome.endings(), mark)
                : outcome;
    }

    private UserOutcome shifted(OldNumbers.Shift shift) {
        return with(shifted(logged.endings(), shift), shift.own(logged.triedThrough()));
    }

    private static List<UserOutcome.Ending> shifted(List<UserOutcome.Ending> endings, OldNumbers.Shift shift) {
        return endings.stream()
                .map(ending -> new UserOutcome.Ending(shift.own(ending.call()), ending.result(), ending.checkable()))
                .toList();
    }

    private UserOutcome with(List<UserOutcome.Ending> endings, long triedThrough) {
        return new UserOutcome(logged.revision(), logged.stamp(), endings, logged.state(), triedThrough);
    }

    private NavigableSet<Long> untried() {
        return object.numbers().tailSet(object.triedThrough(code), false);
    }

    private boolean mayWait(long call) {
        return code.effectOf(new ByteReader(object.request(call)).text()) == Effect.UPDATES;
    }

    private static Set<Long> endedBy(UserOutcome outcome) {
        return outcome.endings().stream().map(UserOutcome.Ending::call).collect(Collectors.toSet());
    }

    private static long highestIn(UserOutcome outcome) {
        return outcome.endings().stream().mapToLong(UserOutcome.Ending::call).reduce(outcome.triedThrough(), Math::max);
    }
}
