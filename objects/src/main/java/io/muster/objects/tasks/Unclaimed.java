package io.muster.objects.tasks;

import static io.muster.objects.tasks.Schedule.NEVER;

import io.muster.objects.core.RecordRuns;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** The tasks that have never been handed out. For a short grace, they are kept for the workers that will ask for them. */
final class Unclaimed {
    /** Tasks that their workers will get to only after others. A worker that has had none may take one at once. */
    private final TreeSet<Integer> spare = new TreeSet<>();

    private Set<Integer> takenAboveNext = new HashSet<>();
    private int count;
    private int next;

    /** About how many workers have had no task and are waiting for one. */
    private int unemployed;

    /** The grace begins when the first worker finds none of the tasks that it would like. */
    private long graceEndsAt = NEVER;

    Unclaimed(int count) {
        this.count = count;
    }

    int size() {
        return count - next - takenAboveNext.size();
    }

    int count() {
        return count;
    }

    IntStream stream() {
        return IntStream.range(next, count).filter(this::contains);
    }

    int taken() {
        return next + takenAboveNext.size();
    }

    boolean contains(long task) {
        return task >= next && task < count && !takenAboveNext.contains((int) task);
    }

    /** Chooses up to {@code most} tasks for a claim. The taker must {@link #take} each. */
    void pick(Claim claim, int most, Pace pace, long now, IntConsumer taker) {
        long[] hint = claim.hint();
        int picked = 0;
        for (int i = 0; hint != null && i < hint.length && picked < most; i++) {
            if (contains(hint[i])) {
                taker.accept((int) hint[i]);
                picked++;
            }
        }
        if (hint != null && picked > 0) {
            if (!claim.proven() && contains(hint[hint.length - 1])) {
                spare.add((int) hint[hint.length - 1]);
            }
        } else if (hint == null || now >= graceEndsAt) {
            for (; picked < most && size() > 0; picked++) {
                taker.accept(next);
            }
        } else if (!claim.proven() && !spare.isEmpty() && most > 0) {
            unemployed = Math.max(0, unemployed - 1);
            taker.accept(spare.first());
        } else {
            unemployed += claim.proven() ? 0 : 1;
            graceEndsAt = graceEndsAt == NEVER ? now + pace.graceMillis(size()) : graceEndsAt;
        }
    }

    void take(int task) {
        if (!spare.isEmpty()) {
            spare.remove(task);
        }
        if (task > next) {
            takenAboveNext.add(task);
        } else if (task == next) {
            takeAllBelow(next + 1);
        }
    }

    void takeAllBelow(int end) {
        next = end;
        while (!takenAboveNext.isEmpty() && takenAboveNext.remove(next)) {
            next++;
            takenAboveNext = takenAboveNext.isEmpty() ? new HashSet<>() : takenAboveNext; // Hash tables do not shrink.
        }
    }

    /** How many of them idle workers may have. */
    long available(long now) {
        return graceEndsAt == NEVER || now >= graceEndsAt ? size() : Math.min(unemployed, spare.size());
    }

    long availableAt(long now) {
        return available(now) > 0 ? now : size() > 0 ? graceEndsAt : NEVER;
    }

    void shiftTimes(long millis) {
        graceEndsAt = graceEndsAt == NEVER ? NEVER : Math.max(0, graceEndsAt + millis);
    }

    void write(ByteWriter out) {
        out.varint(count).varint(next).varint(unemployed).varint(graceEndsAt);
    }

    void restore(ByteReader in) {
        count = in.natural();
        next = in.natural();
        unemployed = in.natural();
        graceEndsAt = in.varint();
    }

    void save(RecordRuns records, int takenTag, int spareTag) {
        records.add(
                        takenTag,
                        takenAboveNext.stream().mapToLong(task -> task).sorted().toArray())
                .add(spareTag, spare.stream().mapToLong(task -> task).toArray());
    }

    void restoreSpare(int task) {
        spare.add(task);
    }

    long bytes() {
        return 64L * (takenAboveNext.size() + spare.size());
    }
}
