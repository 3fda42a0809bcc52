package io.muster.node.status;

/** A replica that a running node does not keep up, and why. */
public record Absence(int group, Cause cause) {
    private static final String KEEPS_FILES = " Its files are kept.";

    /** The order is part of the protocol. */
    public enum Cause {
        NO_HEAP_FOR_REFILL("its heap has no room for it. Delete data, or give the node a larger heap."),
        NO_DISK_FOR_REFILL("its disk has no room for it. Delete data, or free some of the disk."),
        FATAL_STEP("two starts died at the same place in it." + KEEPS_FILES
                + " Stop the node with SIGTERM and start it again. If they ran out of memory,"
                + " first give it a larger heap, or delete other data."),
        TOO_MUCH_DATA("two starts died with more data than the heap can hold." + KEEPS_FILES
                + " Restart the node with a larger heap, or else delete other data and restart it a minute later."),
        PARENT_LEFT_OUT("the group that it was split from is left out. It will come back with that one."),
        CHILD_LEFT_OUT(
                "a group that was split from it is left out and needs its log, which had grown too long. It will come back at the next start.");

        private final String explanation;

        Cause(String explanation) {
            this.explanation = explanation;
        }
    }

    /** Whether the node has the replica's files, and has not loaded them. */
    public boolean isLeftOut() {
        return cause != Cause.NO_HEAP_FOR_REFILL && cause != Cause.NO_DISK_FOR_REFILL;
    }

    /** What follows the node's name in a sentence. */
    public String describe() {
        return (isLeftOut() ? "runs without group " : "stays behind in group ") + group + ", because "
                + cause.explanation;
    }
}
