package io.muster.client.engine;

import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which of a chain's calls have succeeded. Calls that run side by side are answered in any order, and their answers
 * count once all have come, so that the chain then goes on or ends as it would after a single call.
 */
final class ChainProgress {
    private final BitSet besideNext;
    private final BitSet done = new BitSet();
    private final @Nullable Result[] succeeded;
    private int current;

    /** The answers so far to the calls that are running side by side, in the order in which those were sent. */
    private @Nullable Result @Nullable [] parts;

    private int partsLeft;

    ChainProgress(int length, BitSet besideNext) {
        this.besideNext = besideNext;
        succeeded = new Result[length];
    }

    /** The call that is under way, or has failed. */
    int current() {
        return current;
    }

    int doneCount() {
        return done.cardinality();
    }

    boolean isDone(int call) {
        return done.get(call);
    }

    int lastBesideCurrent() {
        return besideNext.nextClearBit(current);
    }

    /** The next call that has yet to succeed. */
    int nextAfter(int call) {
        return done.nextClearBit(call + 1);
    }

    /** The results so far, by call. A copy if it has not ended, since it goes on when it is repeated. */
    @Nullable
    Result[] results() {
        return current == succeeded.length ? succeeded : succeeded.clone();
    }

    /** Takes the current call's result, and says whether more follow. */
    boolean advance(@Nullable Object value) {
        succeed(current, value);
        current = done.nextClearBit(0);
        return current < succeeded.length;
    }

    /** The calls that have not succeeded are about to be sent. */
    void restart() {
        parts = null;
        current = done.nextClearBit(0);
    }

    /** Whether the call runs beside a later one that has yet to succeed. */
    boolean runsBesideNext(int call) {
        return nextAfter(call) <= besideNext.nextClearBit(call);
    }

    /** Takes one answer. After the last, returns the one that decides the chain's course, whose call is then current. */
    @Nullable
    Result onPart(int place, Result result) {
        if (parts == null) {
            partsLeft = 1;
            for (int call = current; runsBesideNext(call); call = nextAfter(call)) {
                partsLeft++;
            }
            parts = new Result[partsLeft];
        }
        if (place >= parts.length || parts[place] != null) {
            throw new MalformedException("an answer is for no call of its chain");
        }
        parts[place] = result;
        return --partsLeft > 0 ? null : conclude(parts);
    }

    private Result conclude(@Nullable Result[] answers) {
        parts = null;
        int deciding = 0;
        for (int i = 1; i < answers.length; i++) {
            if (gravity(answers[i]) > gravity(answers[deciding])) {
                deciding = i;
            }
        }
        for (int i = 0, call = current; i < answers.length; i++, call = nextAfter(call)) {
            Result answer = Objects.requireNonNull(answers[i]);
            if (i == deciding) {
                current = call;
            } else if (answer.status() == Status.OK) {
                succeed(call, answer.value());
            }
        }
        return Objects.requireNonNull(answers[deciding]);
    }

    void succeed(int call, @Nullable Object value) {
        done.set(call);
        succeeded[call] = new Result(Status.OK, value, "");
    }

    /** The less that an answer settles, the more it weighs. */
    private static int gravity(@Nullable Result answer) {
        Status status = Objects.requireNonNull(answer).status();
        return switch (status.outcome()) {
            case DONE -> 0;
            case DID_NOT_HAPPEN -> answer.mayBeRelays() || status == Status.CONFLICT ? 2 : 1;
            case UNKNOWN -> status == Status.DROPPED ? 3 : 4;
            case SEND_AGAIN -> status == Status.NOT_SENT ? 5 : 6;
        };
    }
}
