package io.muster.client.types;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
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

    record Plain(Map<String, Long> map, Object any) {}

    @Test
    void aMapIsSentOnlyIfItLosesNoOrder() {
        Conversion plain = Conversion.of(Plain.class);
        Map<String, Long> linked = new LinkedHashMap<>(Map.of("m", 1L));
        linked.put("z", 2L);
        assertThat(plain.fromValue(plain.toValue(new Plain(linked, linked)))).isEqualTo(new Plain(linked, linked));

        linked.put("a", 3L);
        for (Plain sent : List.of(
                new Plain(linked, null),
                new Plain(Collections.unmodifiableMap(linked), null),
                new Plain(null, List.of(linked)))) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> plain.toValue(sent))
                    .withMessageContaining("send a List of records");
        }
    }

    @Test
    void aQueueThatHidesItsOrderOfPollingIsRefused() {
        Queue<Long> wrapped = Collections.checkedQueue(new PriorityQueue<>(List.of(1L, 9L, 5L)), Long.class);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> conversion.toValue(new Sorted(null, wrapped)))
                .withMessageContaining("send an ArrayDeque or a PriorityQueue");
    }
}
