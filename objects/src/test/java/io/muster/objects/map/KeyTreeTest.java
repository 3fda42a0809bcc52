package io.muster.objects.map;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.values.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class KeyTreeTest {
    private final KeyTree tree = new KeyTree();

    @Test
    void aThinnedTreeHasFewNodesForItsKeys() {
        int keys = 64_000;
        for (int i = 0; i < keys; i++) {
            tree.put(keyOf(i), i);
        }
        for (int i = 0; i < keys; i++) {
            if (i % 16 != 0) {
                tree.remove(keyOf(i));
            }
        }

        assertThat(tree.countNodes()).isLessThan(keys / 16 / 10);
    }

    @Test
    void itAgreesWithASortedMapAsItGrowsAndShrinks() {
        Random random = new Random(1);
        var model = new TreeMap<Integer, Object>();
        for (int percentOfPuts : new int[] {90, 3, 60, 0, 0, 0, 50}) {
            for (int step = 0; step < 50_000; step++) {
                int number = random.nextInt(20_000);
                if (random.nextInt(100) < percentOfPuts) {
                    assertThat(tree.put(keyOf(number), step)).isEqualTo(model.put(number, step));
                } else {
                    assertThat(tree.remove(keyOf(number))).isEqualTo(model.remove(number));
                }
            }
            List<Object> values = new ArrayList<>();
            tree.scan(null, (key, value) -> values.add(value));
            assertThat(values).isEqualTo(List.copyOf(model.values()));
        }
    }

    /** The lowest keys have the greatest length that a map allows. */
    private static Key keyOf(int number) {
        byte[] bytes = (100_000 + number + "k".repeat(number < 2000 ? 1018 : number % 7)).getBytes(UTF_8);
        return new Key(bytes, 0, bytes.length);
    }
}
