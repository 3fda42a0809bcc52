package io.muster.objects.tasks;

import io.muster.protocol.ByteReader;
import io.muster.protocol.PackedLongs;
import java.util.List;
import java.util.function.BiConsumer;

/** Reads a set from an image of format 2, as far as is needed to know how it ended. */
record Format2Set(boolean joined, int count, int next, String abortMessage, boolean deleted) {
    static final int PROGRESS = 1;

    private static final long NO_PLAN = -1;
    private static final int TASK = 2;
    private static final int LEASE = 3;
    private static final int WRITTEN = 4;
    private static final List<Integer> IDLE_WORKERS = List.of(5, 6);

    static boolean hasTag(int tag) {
        return tag == TASK || tag == LEASE || tag == WRITTEN || IDLE_WORKERS.contains(tag);
    }

    static Format2Set read(ByteReader in) {
        boolean joined = in.varint() != 0;
        int count = (int) in.signed();
        int next = in.natural();
        in.bool();
        skipNumbers(in, 6);
        return new Format2Set(joined, count, next, in.text(), in.bool());
    }

    /** Steps over one of the other records, and passes on the number of a task that was open and whether it was committed. */
    static void readOther(int tag, ByteReader in, BiConsumer<Integer, Boolean> openTask) {
        if (tag == WRITTEN) {
            in.text();
        } else if (IDLE_WORKERS.contains(tag)) {
            in.varint();
        } else {
            in.varint();
            int task = in.natural();
            in.text();
            skipNumbers(in, 2);
            if (tag == TASK) {
                skipNumbers(in, 2);
                boolean committed = in.signed() != NO_PLAN;
                in.bool();
                PackedLongs.read(in);
                openTask.accept(task, committed);
            }
        }
    }

    private static void skipNumbers(ByteReader in, int count) {
        for (int i = 0; i < count; i++) {
            in.varint();
        }
    }
}
