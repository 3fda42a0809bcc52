package io.muster.client.types;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Arguments and results. */
class ConversionTest {
    private final Conversion conversion = Conversion.of(Sorted.class);

    record Sorted(NavigableMap<Long, Long> map, Queue<Long> queue) {}

    @Test
    void aPriorityQueueArrivesInTheOrderOfPolling() {
        Sorted sent = new Sorted(new TreeMap<>(Map.of(9L, 1L, 10L, 2L)), new PriorityQueue<>(List.of(1L, 9L, 5L)));
        Sorted arrived = (Sorted) conversion.fromValue(conversion.toValue(sent));
        assertThat(arrived.queue()).containsExactly(1L, 5L, 9L);
        assertThat(arrived.map().keySet()).containsExactly(9L, 10L);
        assertThat(sent.queue()).hasSize(3);
    }

    record Due(long at) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Due;
        }

        @Override
        public int hashCode() {
            return 0;
        }
    }

    record Timetable(Set<Due> all) {}

    @Test
    void aSortedSetThatWouldArriveWithFewerItemsIsRefused() {
        Set<Due> all = new TreeSet<>(Comparator.comparingLong(Due::at));
        all.addAll(List.of(new Due(1), new Due(2)));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Conversion.of(Timetable.class).toValue(new Timetable(all)))
                .withMessageContaining("declare a List");
    }

    @Test
    void aSortedMapThatWouldArriveInAnotherOrderIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> conversion.toValue(new Sorted(new TreeMap<>(Comparator.reverseOrder()), null)))
                .withMessageContaining("only in natural order");
    }
}
