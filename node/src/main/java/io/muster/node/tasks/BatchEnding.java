package io.muster.node.tasks;

/** How a batch ended for the members whose tasks are now done. */
enum BatchEnding {
    WON,
    /** Others had won their tasks, and perhaps the rest of what these workers hold. */
    BEATEN,
    ALL_DONE
}
