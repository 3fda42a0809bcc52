package io.muster.state.compat;

import io.muster.state.compat.evidence.OldNumbers;
import io.muster.state.namespace.Waits;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Finds the waiters that an earlier release's lapse means, where its {@link OldNumbers} may not be the replay's. They
 * were all waiting when it was proposed, so they still are unless one of the object's waits has just ended.
 */
@SuppressWarnings("ArrayRecordComponent")
record OldLapse(long[] logged, Waits waits, OldNumbers numbers, long id) {
    /** Far longer than an entry takes to be applied, and less than a lease. */
    private static final long JUST_NOW_MILLIS = 2000;

    /** The waiters in the replay's numbers. */
    long[] translate(long now) {
        long highest = Arrays.stream(logged).max().orElse(-1);
        if (!numbers.doubts(highest)) {
            return logged;
        }
        boolean allRemain = numbers.lastWaitEndedAt(id) < now - JUST_NOW_MILLIS;
        if (allRemain && !isExplainedBy(numbers.shift())) {
            long[] candidates = waiting()
                    .filter(own -> numbers.doubts(own) && isExplainedBy(numbers.assuming(own, highest)))
                    .limit(2)
                    .toArray();
            if (candidates.length == 1) {
                numbers.learn(candidates[0], highest);
            }
        }
        long[] own = Arrays.stream(logged).map(numbers.shift()::own).toArray();
        if (!allRemain || !Arrays.equals(own, waiting().toArray())) {
            numbers.noteGuess(id);
        }
        return own;
    }

    private boolean isExplainedBy(OldNumbers.Shift shift) {
        return Arrays.stream(logged).allMatch(number -> waits.find(shift.own(number)) != null);
    }

    private LongStream waiting() {
        return waits.waiters().stream().mapToLong(waiter -> waiter.number);
    }
}
