package io.muster.objects.tasks;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Invocation;
import io.muster.objects.values.CommonResults;
import io.muster.protocol.ByteReader;
import io.muster.protocol.PackedLongs;
import java.util.List;

/**
 * Reads a set from a snapshot of format 2, as far as is needed to know which of its tasks are done. Release 0.3.0 read logs
 * of that format in the same rough way, so that holds for the folders that it ran on. Others get {@code Format2Tasks}.
 */
final class Format2Set {
    static final int PROGRESS = 1;

    private static final long NO_PLAN = -1;
    private static final int TASK = 2;
    private static final int LEASE = 3;
    private static final int WRITTEN = 4;
    private static final List<Integer> IDLE_WORKERS = List.of(5, 6);

    private Format2Set() {}

    /** A worker called {@code commit ID TASK} before it made a task's writes, and {@code finish} after. */
    static void replay(SetState set, Arguments arguments, Invocation call) {
        Schedule schedule = set.schedule;
        if (call.method().equals("join")) {
            int wanted = SetState.readCount(arguments);
            set.requireLive(wanted);
            set.join(wanted, set.joined ? schedule : new Schedule(wanted), call.now());
        } else if (schedule != null) {
            arguments.integer("ID");
            int task = (int) arguments.integer("TASK", 0, set.count - 1L);
            if (call.method().equals("commit") && !schedule.isWon(task)) {
                set.cutOff.add(task);
            } else if (set.cutOff.remove(task)) {
                schedule.win(task, call.now());
                set.done++;
            }
        }
        call.complete(CommonResults.NULL);
    }

    static boolean hasTag(int tag) {
        return tag == TASK || tag == LEASE || tag == WRITTEN || IDLE_WORKERS.contains(tag);
    }

    /** Every task that was handed out is taken for done, until a later record says that it is open. */
    static void restoreProgress(SetState set, ByteReader in) {
        set.joined = in.varint() != 0;
        set.count = (int) in.signed();
        set.done = in.natural();
        in.bool();
        skipNumbers(in, 6);
        String aborted = in.text();
        set.abortMessage = aborted.isEmpty() ? null : aborted;
        set.deleted = in.bool();
        if (set.joined && aborted.isEmpty() && set.done < set.count) {
            set.schedule = Schedule.withWon(set.count, set.done);
        }
    }

    static void restoreOther(SetState set, int tag, ByteReader in) {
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
                reopen(set, task, in.signed() != NO_PLAN);
                in.bool();
                PackedLongs.read(in);
            }
        }
    }

    private static void reopen(SetState set, int task, boolean committed) {
        if (set.abortMessage == null) {
            set.schedule = set.schedule == null ? Schedule.withWon(set.count, set.done) : set.schedule;
            set.schedule.open(task);
            if (committed) {
                set.cutOff.add(task);
            }
        }
        set.done--;
    }

    private static void skipNumbers(ByteReader in, int count) {
        for (int i = 0; i < count; i++) {
            in.varint();
        }
    }
}
