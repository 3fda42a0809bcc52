package io.muster.client.engine;

import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** How often each object has been changed. It is cold at every call, and misses the cache half as often as a map. */
final class ChangeNumbers {
    private @Nullable String[] objects = new String[8];
    private long[] counts = new long[8];
    private int size;

    long of(String object) {
        return counts[slotOf(object)];
    }

    long increment(String object) {
        int slot = slotOf(object);
        long count = ++counts[slot];
        if (objects[slot] == null) {
            objects[slot] = object;
            if (++size * 2 > objects.length) {
                grow();
            }
        }
        return count;
    }

    void decrement(String object) {
        counts[slotOf(object)]--;
    }

    Set<String> objects() {
        return Arrays.stream(objects)
                .filter(object -> object != null && of(object) > 0)
                .collect(Collectors.toSet());
    }

    /** Where it is, or would be. Similar names have neighboring hash codes, which the multiplication scatters. */
    private int slotOf(String object) {
        int mask = objects.length - 1;
        int slot = (object.hashCode() * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(mask);
        while (objects[slot] != null && !object.equals(objects[slot])) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private void grow() {
        @Nullable String[] oldObjects = objects;
        long[] oldCounts = counts;
        objects = new String[2 * oldObjects.length];
        counts = new long[objects.length];
        for (int i = 0; i < oldObjects.length; i++) {
            String object = oldObjects[i];
            if (object != null) {
                int slot = slotOf(object);
                objects[slot] = object;
                counts[slot] = oldCounts[i];
            }
        }
    }
}
