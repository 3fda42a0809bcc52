package io.muster.objects.simple;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CheckpointSerial;
import io.muster.protocol.TurnCalls;
import io.muster.protocol.Values;
import java.util.Arrays;

/** How far a run had got since its last numbered call. The one with more keys has made more steps, or finished more loops. */
record CheckpointPlace(long serial, ByteReader keys, ByteReader inLoops) {
    static CheckpointPlace of(long serial, ByteReader keys, ByteReader state) {
        if (state.u8() == Values.LIST && state.varint() == 2 && state.u8() == Values.BYTES) {
            state.skip(state.natural());
            if (state.u8() == Values.BYTES) {
                return new CheckpointPlace(serial, keys, state.slice(state.natural()));
            }
        }
        return new CheckpointPlace(serial, keys, state.slice(0));
    }

    boolean isLaterThan(CheckpointPlace other) {
        long mine = keysOnlyInLoopsOf(other);
        long theirs = other.keysOnlyInLoopsOf(this);
        long lead = (keys.remaining() - other.keys.remaining()) / Long.BYTES - mine + theirs;
        if (lead != 0) {
            return lead > 0;
        }
        // Such a key began a new count in one of the runs only.
        return mine + theirs > 0
                ? CheckpointSerial.atNumber(serial) > CheckpointSerial.atNumber(other.serial)
                : CheckpointSerial.withSameKeys(serial) > CheckpointSerial.withSameKeys(other.serial);
    }

    /** Both runs have made these steps, so they put neither ahead. */
    private long keysOnlyInLoopsOf(CheckpointPlace other) {
        if (!other.inLoops.hasMore()) {
            return 0;
        }
        long[] mineInLoops = sorted(inLoops);
        long[] theirs = sorted(other.keys);
        long[] theirsInLoops = sorted(other.inLoops);
        return Arrays.stream(sorted(keys))
                .filter(key -> has(theirsInLoops, key) && !has(theirs, key) && !has(mineInLoops, key))
                .count();
    }

    private static boolean has(long[] sorted, long key) {
        return Arrays.binarySearch(sorted, key) >= 0;
    }

    private static long[] sorted(ByteReader set) {
        int count = 0;
        for (ByteReader in = set.duplicate(); in.remaining() >= Long.BYTES && in.i64() != TurnCalls.ATTEMPTS_FOLLOW; ) {
            count++;
        }
        long[] keys = new long[count];
        ByteReader in = set.duplicate();
        Arrays.setAll(keys, at -> in.i64());
        Arrays.sort(keys);
        return keys;
    }
}
