package io.muster.simulation.cluster;

/** Instants in a node's life at which a fault is most likely to do harm. */
public enum Moment {
    STARTED("node started"),
    /** A term, a vote or the progress of a recovery. */
    RECORD_SAVED("replica record saved"),
    ENTRY_LOGGED("entry logged"),
    NEW_TERM_LOGGED("first entry of a term logged"),
    LOG_CUT_BACK("log cut back"),
    SNAPSHOT_BEGUN("snapshot begun"),
    SNAPSHOT_ADOPTED("snapshot adopted"),
    REFILL_BEGUN("refill from a peer begun"),
    SPLIT("split applied"),
    REPLICA_ERASED("replica erased"),
    RANGE_CALL("namespace sealed or dropped in a group"),
    RELEASE("waiters released"),
    COMBINED_RAN("combined call ran"),
    COMBINED_PUT_OFF("combined call put off"),
    COMBINED_NOT_NEW("combined call had a member that had run"),
    COMBINED_REFUSED("combined call refused"),
    TASKS_RESERVED("tasks reserved for a wave"),
    WAVE_GIVEN_UP("try at a wave given up"),
    RIVALS_AWAITED("attempt waited for its rival"),
    WRITES_STAGED("tasks' writes staged"),
    BATCH_DECIDED("batch of tasks decided"),
    WRITES_APPLIED("staged writes applied"),
    WRITES_DISCARDED("staged writes discarded"),
    BATCH_IN_DOUBT("set asked about a batch that was left"),
    RETRY_RECOGNISED("retry met its record");

    private final String description;

    Moment(String description) {
        this.description = description;
    }

    public String description() {
        return description;
    }
}
