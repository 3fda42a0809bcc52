package io.muster.objects.compat;

import io.muster.objects.vectors.Sums;

/**
 * Every way in which a call's effect depends on the release that logged it. An upgrade cannot rewrite old entries, since
 * only a majority knows which of them are committed. So they are applied like any others, and must then do just what
 * they did, down to the room that they took.
 */
public enum LogRules {
    /** Release 0.1.0. */
    VERSION_1,
    /** Release 0.2.0. */
    VERSION_2,
    CURRENT;

    public Sums sums() {
        return switch (this) {
            case VERSION_1 -> OldSums.ROUNDED;
            case VERSION_2 -> OldSums.EXACT;
            case CURRENT -> Sums.EXACT;
        };
    }

    // Since version 2.

    /** Before, an entry said only whether a node was full, and its calls shared a fixed budget. */
    public boolean countsRoom() {
        return this != VERSION_1;
    }

    /** Before, a barrier's first arrival fixed its count for good, and a party never left. */
    public boolean letsPartiesChange() {
        return this != VERSION_1;
    }

    /** Whether an object's numbers begin above those of the objects that were deleted. */
    public boolean retiresNumbers() {
        return this != VERSION_1;
    }

    public boolean hasQuotas() {
        return this != VERSION_1;
    }

    public boolean remembersDroppedNames() {
        return this != VERSION_1;
    }

    /** A deployed type that took a name before it was built in keeps it, and hides the built-in type. */
    public boolean lacksType(String name) {
        return this == VERSION_1 && (name.equals("tasks") || name.equals("allreduce"));
    }

    // Since version 3.

    /** Whether merges of short values take the quick way, which reserves other amounts. */
    public boolean hasShortMerges() {
        return this == CURRENT;
    }

    /** Whether an allreduce can tell a party's repeat from another contribution. */
    public boolean hasFingerprints() {
        return this == CURRENT;
    }

    /** Before, a bad contribution to an allreduce was only refused, and the other parties went on waiting. */
    public boolean failsRounds() {
        return this == CURRENT;
    }

    /** Before, an allreduce refused a contribution that overflowed, even if the round's total would have fitted. */
    public boolean letsSumsWrap() {
        return this == CURRENT;
    }

    /** Before, {@link OldSizeLimits} held. */
    public boolean takesLargeValues() {
        return this == CURRENT;
    }

    public boolean tellsObjectsTheirRoom() {
        return this == CURRENT;
    }
}
