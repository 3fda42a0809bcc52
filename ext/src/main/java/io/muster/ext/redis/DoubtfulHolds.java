package io.muster.ext.redis;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest holds of release 0.3.0 that a group's replay has refused for an object's size. That release went by heap
 * estimates which a replay lacks, so it may have granted them, and then its log soon tells their commands to run.
 */
public final class DoubtfulHolds {
    /** A granted hold is settled after 300 ms, unless its wave's home is changing its primary. */
    private static final long RECENT_MILLIS = 2000;

    private static final int RECENT_BYTES = 8 << 20;
    private static final int KEPT_BYTES = 256 << 10;
    private static final int BYTES_PER_HOLD = 128;

    record Place(long namespace, int slot) {}

    private record Hold(Place place, Wave wave) {}

    private record Refused(byte[] commands, long at) {}

    private final SequencedMap<Hold, Refused> refused = new LinkedHashMap<>();
    private long bytes;

    /** The holds that the replay has granted, and that have yet to run. */
    final Map<Place, Wave> granted = new HashMap<>();

    void add(Place place, Wave wave, byte[] commands, long now) {
        take(place, wave);
        refused.put(new Hold(place, wave), new Refused(commands, now));
        bytes += BYTES_PER_HOLD + commands.length;
        while (bytes > (now - refused.firstEntry().getValue().at <= RECENT_MILLIS ? RECENT_BYTES : KEPT_BYTES)) {
            bytes -= BYTES_PER_HOLD + refused.pollFirstEntry().getValue().commands.length;
        }
    }

    byte @Nullable [] take(Place place, Wave wave) {
        Refused found = refused.remove(new Hold(place, wave));
        if (found == null) {
            return null;
        }
        bytes -= BYTES_PER_HOLD + found.commands.length;
        return found.commands;
    }

    void clear() {
        refused.clear();
        granted.clear();
        bytes = 0;
    }
}
