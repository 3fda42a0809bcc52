package io.muster.node.status;

import java.util.ArrayList;
import java.util.List;

/**
 * How short of room a node is. The calls are those of its own clients, whichever node lacked the room.
 *
 * @param diskRoomBytes how much its disk would take in new replicas
 * @param heldBackCalls how often a call has ever had to wait for room, or been told to come again
 * @param heldBackSeconds for how long that has now gone on without a break
 * @param refusedCalls how many calls have ever been refused as full
 * @param recentlyRefusedCalls those of the last minute
 */
public record Pressure(
        long stateBytes,
        long stateLimitBytes,
        boolean diskLow,
        long diskRoomBytes,
        long heldBackCalls,
        long heldBackSeconds,
        long refusedCalls,
        long recentlyRefusedCalls) {
    /** A burst that passes sooner is ordinary. */
    static final int NOTABLE_SECONDS = 3;

    private static final int NEARLY_FULL_PERCENT = 85;

    /** Room is set aside before it is used, so refusals begin a little short of the limit. */
    private static final int FULL_PERCENT = 95;

    public boolean isFull() {
        return diskLow || percentUsed() >= FULL_PERCENT;
    }

    public long percentUsed() {
        return 100 * stateBytes / stateLimitBytes;
    }

    /** What an operator should know, each to follow the node's name. */
    public List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        if (diskLow) {
            warnings.add("is full: its disk is nearly out of space, so calls that add data are refused");
        }
        if (percentUsed() >= NEARLY_FULL_PERCENT) {
            warnings.add("is %s: it holds %d MiB of the %d MiB that its heap has room for; see `muster usage`"
                    .formatted(
                            percentUsed() >= FULL_PERCENT ? "full" : "nearly full",
                            stateBytes >> 20,
                            stateLimitBytes >> 20));
        }
        if (recentlyRefusedCalls > 0) {
            warnings.add(
                    "has refused %d of its clients' calls in the last minute; `muster usage` shows what holds the room"
                            .formatted(recentlyRefusedCalls));
        }
        if (heldBackSeconds >= NOTABLE_SECONDS) {
            warnings.add("has been holding or turning back calls for " + heldBackSeconds + " s");
        }
        return warnings;
    }
}
