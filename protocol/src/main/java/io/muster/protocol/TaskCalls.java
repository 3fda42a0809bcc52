package io.muster.protocol;

import java.util.Arrays;

/** What clients, nodes and groups must agree on about tasks. */
public final class TaskCalls {
    public static final String TYPE = "tasks";
    public static final int MAX_WRITES = 1 << 16;
    public static final String TOO_MANY_WRITES = "a task makes " + MAX_WRITES + " writes at most";

    /** Tasks in one claim. */
    public static final int MAX_BATCH = 1000;

    /** How many more tasks a claim may name than it asks for, in case some have gone. */
    public static final int SPARE_HINTS = 64;

    /** The parts of one team. */
    public static final int MAX_TEAM_PARTS = 8192;

    /** Ends a grant whose tasks may finish together, in {@code finish-all}. No task has this number, announced or not. */
    public static final long MAY_FINISH_TOGETHER = Integer.MIN_VALUE;

    /** The attempts in one call of {@code finish-all}. */
    public static final int MAX_JOINT_BYTES = 1 << 20;

    /** The calls of {@code part} that one attempt may take. */
    public static final int MAX_PARTS = 1 << 12;

    /** What {@code finish} returns in place of false, if the parts are gone but an earlier copy may yet count. */
    public static final String MAY_COUNT = "may count";

    /** The message of {@code DELETED} for a set that was done. A named client's loop ends as its earlier run's did. */
    public static final String DONE_AND_DELETED =
            "the tasks were done and then deleted, and cannot be begun again under this name in this namespace";

    public static final int JOB_DIGEST_BYTES = 32;

    public static final int MAX_TRACEBACK_BYTES = 8 << 10;

    /** Stands for the worker of a staged piece that keeps another batch waiting. Its set keeps such a batch only if it is committed. */
    public static final long CONTESTED = Long.MIN_VALUE;

    private static final int COUNT_BITS = 31;

    private TaskCalls() {}

    public static byte[] digestOf(String job) {
        return TurnCalls.digest(3, Values.utf8(job));
    }

    /** The COUNT of a grant carries 32 bits of the digest above the number of tasks. A set from before version 6 knows no more. */
    public static long withJob(int count, byte[] digest) {
        return Math.max(1, Integer.toUnsignedLong(LittleEndian.getInt(digest, 0))) << COUNT_BITS | count;
    }

    /** How a grant gives a task that its worker must announce before it begins, by a renewal that names it first. */
    public static long toAnnounce(long task) {
        return ~task;
    }

    public static boolean isToAnnounce(long granted) {
        return granted < 0;
    }

    public static long[] tasksIn(long[] grant) {
        return Arrays.stream(grant)
                .filter(granted -> granted != MAY_FINISH_TOGETHER)
                .map(granted -> isToAnnounce(granted) ? ~granted : granted)
                .toArray();
    }

    /** How {@code finish-all} names a task that another attempt has won. */
    public static long beaten(long task) {
        return ~task;
    }

    public static int countIn(long countAndJob) {
        return (int) countAndJob & Integer.MAX_VALUE;
    }

    public static long jobIn(long countAndJob) {
        return countAndJob >> COUNT_BITS;
    }

    /** Whether it is a task's write in a log of format 2, which went under its set's name. */
    public static boolean isWriteOfFormat2(CallView call) {
        return call.kind() == CallHeader.NAMED && call.client().toString().startsWith("$tasks/");
    }

    /** Whether it is the call by which a log of format 2 freed a finished set's records. It reached no object. */
    public static boolean onlyBringsFloorInFormat2(CallView call) {
        return call.floor() == Long.MAX_VALUE && isWriteOfFormat2(call);
    }
}
