package io.muster.objects.tasks;

import io.muster.objects.core.Arguments;
import io.muster.protocol.TaskCalls;

/**
 * What a team's worker adds to its claim, before the hint. That then lists the parts that it holds, the last used first.
 *
 * @param isFirstLevel whether nobody can hold a part yet
 * @param room how many parts it can hold
 * @param loadMillis how long its last load took, or 0
 * @param waitedMillis how long its last part has waited behind its others, added over the earlier levels
 * @param wantsMore whether it has done fewer tasks than it expects to
 */
public record TeamTerms(
        Handover handover, boolean isFirstLevel, int room, long loadMillis, long waitedMillis, boolean wantsMore) {
    private static final int MOST_HANDOVER_BYTES = TaskCalls.MAX_TEAM_PARTS / Byte.SIZE + 16;

    static TeamTerms read(Arguments arguments) {
        byte[] handover = arguments.bytes("HANDOVER");
        if (handover.length > MOST_HANDOVER_BYTES) {
            throw arguments.bad("HANDOVER is longer than any that a set gives");
        }
        return new TeamTerms(
                Handover.of(handover),
                arguments.bool("FIRST_LEVEL"),
                (int) arguments.integer("ROOM", 1, TaskCalls.MAX_BATCH),
                arguments.integer("LOAD_MILLIS", 0, Claim.MAX_LEASE_MILLIS),
                arguments.integer("WAITED_MILLIS", 0, Claim.MAX_LEASE_MILLIS),
                arguments.bool("WANTS_MORE"));
    }
}
