package io.muster.objects.tasks.compat;

import io.muster.protocol.ByteReader;
import io.muster.protocol.PackedLongs;
import java.util.List;
import java.util.Optional;

/**
 * Reads a set from a snapshot of format 2, as far as is needed to know which of its tasks are done. Release 0.3.0 read logs
 * of that format in the same rough way, so that holds for the folders that it ran on. Others get {@code Format2Tasks}.
 *
 * @param handedOut all these are taken for done, until a later record says that one is open
 * @param aborted why, or empty
 */
public record Format2Set(boolean joined, int count, int handedOut, String aborted, boolean deleted) {
    public static final int PROGRESS = 1;

    private static final long NO_PLAN = -1;
    private static final int TASK = 2;
    private static final int LEASE = 3;
    private static final int WRITTEN = 4;
    private static final List<Integer> IDLE_WORKERS = List.of(5, 6);

    /** An open task. It is cut off if its worker had begun to make its writes. */
    public record Unfinished(int task, boolean isCutOff) {}

    public static Format2Set readProgress(ByteReader in) {
        boolean joined = in.varint() != 0;
        int count = (int) in.signed();
        int handedOut = in.natural();
        in.bool();
        skipNumbers(in, 6);
        return new Format2Set(joined, count, handedOut, in.text(), in.bool());
    }

    public static boolean hasTag(int tag) {
        return tag == TASK || tag == LEASE || tag == WRITTEN || IDLE_WORKERS.contains(tag);
    }

    public static Optional<Unfinished> readOther(int tag, ByteReader in) {
        if (tag == WRITTEN) {
            in.text();
            return Optional.empty();
        }
        in.varint();
        if (IDLE_WORKERS.contains(tag)) {
            return Optional.empty();
        }
        int task = in.natural();
        in.text();
        skipNumbers(in, 2);
        if (tag == LEASE) {
            return Optional.empty();
        }
        skipNumbers(in, 2);
        boolean isCutOff = in.signed() != NO_PLAN;
        in.bool();
        PackedLongs.read(in);
        return Optional.of(new Unfinished(task, isCutOff));
    }

    private static void skipNumbers(ByteReader in, int count) {
        for (int i = 0; i < count; i++) {
            in.varint();
        }
    }
}
