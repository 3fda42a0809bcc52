package io.muster.objects.tasks;

import io.muster.objects.Records;
import java.util.HashSet;
import java.util.Set;

/** The tasks that have ever been handed out: all below some number, and those above it that workers asked for. */
final class Claimed {
    private Set<Integer> above = new HashSet<>();
    private int next;

    int size() {
        return next + above.size();
    }

    /** The lowest task that has not been. */
    int next() {
        return next;
    }

    boolean contains(int task) {
        return task < next || above.contains(task);
    }

    void add(int task) {
        if (task > next) {
            above.add(task);
        } else if (task == next) {
            addAllBelow(next + 1);
        }
    }

    void addAllBelow(int end) {
        next = end;
        while (!above.isEmpty() && above.remove(next)) {
            next++;
            above = above.isEmpty() ? new HashSet<>() : above; // Hash tables do not shrink.
        }
    }

    void saveAbove(Records records, int tag) {
        records.add(tag, above.stream().mapToLong(task -> task).sorted().toArray());
    }

    long bytes() {
        return 64L * above.size();
    }
}
