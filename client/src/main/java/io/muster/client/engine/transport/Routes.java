package io.muster.client.engine.transport;

import io.muster.protocol.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Which node is meant to lead each range of slots. A wrong entry only costs a hop. */
record Routes(int[] starts, String[] primaries) {
    static final Routes NONE = new Routes(new int[0], new String[0]);

    static Routes read(ByteReader in) {
        String[] addresses = new String[in.count()];
        Arrays.setAll(addresses, unused -> in.text());
        int[] starts = new int[in.count()];
        String[] primaries = new String[starts.length];
        for (int i = 0; i < starts.length; i++) {
            starts[i] = in.natural();
            int place = in.upTo(addresses.length);
            primaries[i] = place < addresses.length ? addresses[place] : null;
        }
        return new Routes(starts, primaries);
    }

    @Nullable
    String primaryOf(int slot) {
        int range = boundsUpTo(starts, slot) - 1;
        return range < 0 ? null : primaries[range];
    }

    /** How many of the rising bounds are no higher than the slot. */
    static int boundsUpTo(int[] bounds, int slot) {
        int found = Arrays.binarySearch(bounds, slot);
        return found >= 0 ? found + 1 : -found - 1;
    }
}
