package io.muster.state.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyCountsTest {
    private final Random random = new Random(1);
    private final KeyCounts counts = new KeyCounts();

    private record Pair(long key, int number) {}

    @Test
    void itAgreesWithAListAsItGrowsAndShrinks() {
        long[] keys = random.longs(10_000).toArray();
        List<Pair> added = new ArrayList<>();
        for (int size : new int[] {3, 0, 50, 40_000, 300, 20_000, 0}) {
            while (added.size() != size) {
                if (added.isEmpty() || (random.nextInt(4) > 0) == (added.size() < size)) {
                    added.add(new Pair(keys[random.nextInt(keys.length)], random.nextInt(4) - 1));
                    counts.change(added.getLast().key, added.getLast().number, 1);
                } else {
                    Pair gone = added.set(random.nextInt(added.size()), added.getLast());
                    added.removeLast();
                    counts.change(gone.key, gone.number, -1);
                }
            }
            List<Pair> found = new ArrayList<>();
            for (long key : keys) {
                counts.forEachNumber(key, number -> found.add(new Pair(key, number)));
            }
            assertThat(found).doesNotHaveDuplicates();
            assertThat(new HashSet<>(found).equals(new HashSet<>(added))).isTrue();
        }
    }
}
