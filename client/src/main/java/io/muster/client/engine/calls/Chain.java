package io.muster.client.engine.calls;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Several operations that are sent as one call, always without those that have succeeded. A stage is one of them, or a run
 * of them side by side. Those are answered in any order, and their answers count once all have come, so that the chain
 * then goes on or ends as it would after a single one.
 */
public final class Chain implements CallBody {
    private static final int USUAL_LINKS = 6;

    // What is known of each link.
    private static final byte BESIDE_NEXT = 1;
    private static final byte RECORDED = 2;
    private static final byte DONE = 4;

    /** Each is given its result when it succeeds. The engine never sees them. */
    private Request<?>[] links = new Request<?>[USUAL_LINKS];

    private byte[] flags = new byte[USUAL_LINKS];
    private int count;
    private long size;
    private int copiedBytes;
    private int current;
    /** When an operation was last seen to succeed, which is about when the next began. */
    private long advancedAt = Long.MIN_VALUE;

    /** The answers so far to the calls that are running side by side, in the order in which those were sent. */
    private @Nullable Result @Nullable [] parts;

    private int partsLeft;

    void add(Request<?> link) {
        if (count == links.length) {
            links = Arrays.copyOf(links, 2 * count);
            flags = Arrays.copyOf(flags, 2 * count);
        }
        links[count++] = link;
        size += link.body.size();
        copiedBytes += link.body.current().encoding.copiedBytes();
    }

    /** Only before it is sent. */
    void setBesideNext(int index, boolean besideNext) {
        flags[index] = besideNext ? BESIDE_NEXT : 0;
    }

    Request<?> link(int index) {
        return links[index];
    }

    @Override
    public EncodedOperation operation(int index) {
        return links[index].body.current();
    }

    @Override
    public int count() {
        return count;
    }

    @Override
    public long size() {
        return size;
    }

    int copiedBytes() {
        return copiedBytes;
    }

    @Override
    public long remainingBytes() {
        long bytes = 0;
        for (int i = nextAfter(-1); i < count; i = nextAfter(i)) {
            bytes += operation(i).length;
        }
        return bytes;
    }

    @Override
    public void writeLabels(ByteWriter out) {
        int start = out.size();
        for (int i = nextAfter(-1), labels = 0; i < count && labels <= Operation.MOST_LABELS; i = nextAfter(i)) {
            EncodedOperation next = operation(i);
            if (next.type.equals("barrier")) {
                return;
            } else if (next.type.equals("map")) {
                ByteWriter head = next.encoding.out;
                out.i32(Operation.labelOf(new ByteReader(head.array(), 0, head.size())));
                labels++;
            }
        }
        out.truncate(start);
    }

    /** The last, once all have succeeded. */
    @Override
    public EncodedOperation current() {
        return operation(Math.min(current, count - 1));
    }

    @Override
    public boolean isBesideNext(int index) {
        return has(index, BESIDE_NEXT);
    }

    @Override
    public boolean isInFirstStage(int index) {
        return index < endOfStageAt(0);
    }

    @Override
    public int doneCount() {
        return countOf(DONE);
    }

    @Override
    public int recordedCount() {
        return countOf(RECORDED);
    }

    @Override
    public int stageStart() {
        int start = current;
        while (start > 0 && isBesideNext(start - 1)) {
            start--;
        }
        return start;
    }

    @Override
    public int stageEnd() {
        return endOfStageAt(current);
    }

    @Override
    public void giveBack() {
        for (int i = 0; i < count; i++) {
            operation(i).giveBack();
        }
    }

    @Override
    public boolean isSpoiled() {
        for (int i = 0; i < count; i++) {
            if (operation(i).isSpoiled()) {
                return true;
            }
        }
        return false;
    }

    boolean mayWait(int index) {
        return links[index].kind.waits() || links[index].kind == Request.Kind.DEPLOYED;
    }

    @Override
    public int mostWaits() {
        return Math.max(1, (int) IntStream.range(0, count).filter(this::mayWait).count());
    }

    /** What each of its waits may take. Only for a chain that has a limit. */
    long waitLimit() {
        return Time.nanos(Objects.requireNonNull(links[0].options.waitLimit()));
    }

    /** When the wait that may be under way reaches its limit, given when the first does. */
    long waitLimitAt(long ofFirst) {
        return Math.max(ofFirst, advancedAt + waitLimit());
    }

    boolean isDone(int index) {
        return has(index, DONE);
    }

    /** The next operation that has yet to succeed. */
    int nextAfter(int index) {
        int next = index + 1;
        while (isDone(next)) {
            next++;
        }
        return next;
    }

    /** Whether the operation runs beside a later one that has yet to succeed. */
    boolean runsBesideNext(int index) {
        int last = index;
        while (isBesideNext(last) && isDone(last + 1)) {
            last++;
        }
        return isBesideNext(last);
    }

    /** The operations that have not succeeded are about to be sent. Returns the first. */
    int restart() {
        parts = null;
        current = nextAfter(-1);
        return current;
    }

    /** Takes the current operation's result, and says whether more follow. */
    public boolean advance(@Nullable Object value, long now) {
        advancedAt = now;
        succeed(current, value);
        current = nextAfter(stageStart() - 1);
        return current < count;
    }

    /** Takes one answer. After a stage's last, returns the one that decides its course, whose operation is then current. */
    public @Nullable Result onPart(int place, Result result) {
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
                flags[index] |= RECORDED;
            }
        }
        return Objects.requireNonNull(answers[deciding]);
    }

    private void succeed(int index, @Nullable Object value) {
        flags[index] |= DONE | RECORDED;
        links[index].value = value;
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

    private boolean has(int index, byte flag) {
        return index < count && (flags[index] & flag) != 0;
    }

    private int countOf(byte flag) {
        return (int) IntStream.range(0, count).filter(index -> has(index, flag)).count();
    }

    private int endOfStageAt(int index) {
        int last = index;
        while (isBesideNext(last)) {
            last++;
        }
        return Math.min(last + 1, count);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Chain that
                && count == that.count
                && IntStream.range(0, count)
                        .allMatch(i -> isBesideNext(i) == that.isBesideNext(i)
                                && operation(i).equals(that.operation(i)));
    }

    @Override
    public int hashCode() {
        return Long.hashCode(size);
    }

    @Override
    public String toString() {
        return "a chain at " + current();
    }
}
