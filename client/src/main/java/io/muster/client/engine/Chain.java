package io.muster.client.engine;

import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Several operations that are sent as one call, always without those that have succeeded. A stage is one of them, or a run
 * of them side by side. Those are answered in any order, and their answers count once all have come, so that the chain
 * then goes on or ends as it would after a single one.
 */
final class Chain implements Payload {
    private final EncodedOperation[] operations;
    private final BitSet besideNext;
    private final BitSet done = new BitSet();
    private final BitSet recorded = new BitSet();
    private final @Nullable Object[] values;
    private int current;

    /** The answers so far to the calls that are running side by side, in the order in which those were sent. */
    private @Nullable Result @Nullable [] parts;

    private int partsLeft;

    Chain(EncodedOperation[] operations, BitSet besideNext) {
        this.operations = operations;
        this.besideNext = besideNext;
        values = new Object[operations.length];
    }

    @Override
    public int length() {
        return operations.length;
    }

    @Override
    public long bytes() {
        long bytes = 0;
        for (EncodedOperation operation : operations) {
            bytes += operation.length;
        }
        return bytes;
    }

    @Override
    public EncodedOperation operation(int index) {
        return operations[index];
    }

    /** The last, once all have succeeded. */
    @Override
    public EncodedOperation current() {
        return operations[Math.min(current, operations.length - 1)];
    }

    @Override
    public boolean isBesideNext(int index) {
        return besideNext.get(index);
    }

    @Override
    public boolean isInFirstStage(int index) {
        return index <= besideNext.nextClearBit(0);
    }

    @Override
    public int doneCount() {
        return done.cardinality();
    }

    @Override
    public int recordedCount() {
        return recorded.cardinality();
    }

    @Override
    public int stageStart() {
        return besideNext.previousClearBit(current - 1) + 1;
    }

    @Override
    public int stageEnd() {
        return Math.min(besideNext.nextClearBit(current) + 1, operations.length);
    }

    @Override
    public String describe() {
        return "a chain at " + current();
    }

    boolean isDone(int index) {
        return done.get(index);
    }

    /** Hands over the result of an operation that has succeeded. */
    @Nullable
    Object takeValue(int index) {
        Object value = values[index];
        values[index] = null;
        return value;
    }

    /** The next operation that has yet to succeed. */
    int nextAfter(int index) {
        return done.nextClearBit(index + 1);
    }

    /** Whether the operation runs beside a later one that has yet to succeed. */
    boolean runsBesideNext(int index) {
        return nextAfter(index) <= besideNext.nextClearBit(index);
    }

    long remainingBytes() {
        long bytes = 0;
        for (int i = nextAfter(-1); i < operations.length; i = nextAfter(i)) {
            bytes += operations[i].length;
        }
        return bytes;
    }

    /** The operations that have not succeeded are about to be sent. Returns the first. */
    int restart() {
        parts = null;
        current = nextAfter(-1);
        return current;
    }

    /** Takes the current operation's result, and says whether more follow. */
    boolean advance(@Nullable Object value) {
        succeed(current, value);
        current = nextAfter(-1);
        return current < operations.length;
    }

    /** Takes one answer. After a stage's last, returns the one that decides its course, whose operation is then current. */
    @Nullable
    Result onPart(int place, Result result) {
        if (parts == null) {
            partsLeft = 1;
            for (int index = current; runsBesideNext(index); index = nextAfter(index)) {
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
        for (int i = 0, index = current; i < answers.length; i++, index = nextAfter(index)) {
            Result answer = Objects.requireNonNull(answers[i]);
            if (i == deciding) {
                current = index;
            } else if (answer.isOk()) {
                succeed(index, answer.value());
            } else if (answer.status().isRecorded()) {
                recorded.set(index);
            }
        }
        return Objects.requireNonNull(answers[deciding]);
    }

    private void succeed(int index, @Nullable Object value) {
        done.set(index);
        recorded.set(index);
        values[index] = value;
    }

    /** The less that an answer settles, the more it weighs. */
    private static int gravity(@Nullable Result answer) {
        Status status = Objects.requireNonNull(answer).status();
        return switch (status) {
            case OK -> 0;
            case NOT_YOURS -> 2;
            case DIVERGED -> 4;
            case SUPERSEDED, EXPIRED -> 5;
            case NOT_SENT -> 6;
            default -> status.isRecorded() ? 1 : status.outcome() == Status.Outcome.SEND_AGAIN ? 7 : 3;
        };
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Chain chain
                && besideNext.equals(chain.besideNext)
                && Arrays.equals(operations, chain.operations);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(operations);
    }
}
