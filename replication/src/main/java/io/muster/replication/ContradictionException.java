package io.muster.replication;

/**
 * A peer's message cannot be true of this replica's history, and has been refused. Either there is a bug, or the peer
 * belongs to a majority that went on from old copies of its disks. That is no reason for a sound node to stop.
 */
public final class ContradictionException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final boolean overrules;

    private ContradictionException(String message, boolean overrules) {
        super(message);
        this.overrules = overrules;
    }

    /** Whether the group has gone on without something that this replica knows to be committed. */
    public boolean overrules() {
        return overrules;
    }

    ContradictionException ofLeader() {
        return new ContradictionException(String.valueOf(getMessage()), true);
    }

    static void unless(boolean holds, String rule, long first, long second) {
        if (!holds) {
            throw new ContradictionException(
                    "it breaks the rule that " + rule + " (" + first + ", " + second + ")", false);
        }
    }
}
