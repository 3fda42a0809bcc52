package io.muster.server.monitor;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TrafficHistoryTest {
    private final TrafficHistory history = new TrafficHistory();

    @BeforeEach
    void hearFromTwoNodes() {
        assertThat(callsAt(0, Map.of(0, periods(2, 1), 1, periods(20, 10)))).containsExactly(22, 11);
    }

    @Test
    void aDeadNodesTrafficStaysUntilItIsTooOld() {
        assertThat(callsAt(1, Map.of(0, periods(3, 2, 1)))).containsExactly(3, 22, 11);
        assertThat(callsAt(Activity.PERIODS - 1, Map.of()))
                .hasSize(Activity.PERIODS)
                .endsWith(0, 3, 22);
        assertThat(callsAt(Activity.PERIODS + 1, Map.of())).isEmpty();
    }

    @Test
    void soDoesThatFromBeforeARestart() {
        assertThat(callsAt(2, Map.of(0, periods(4, 3, 2, 1), 1, periods(40)))).containsExactly(44, 3, 22, 11);
    }

    @Test
    void aNodeThatWasOnlyOutOfReachIsNotCountedTwice() {
        callsAt(1, Map.of(0, periods(3, 2, 1)));

        assertThat(callsAt(2, Map.of(0, periods(4, 3, 2, 1), 1, periods(40, 30, 20, 10))))
                .containsExactly(44, 33, 22, 11);
    }

    private long[] callsAt(long period, Map<Integer, List<long[]>> reported) {
        return history.sum(reported, SECONDS.toNanos(period * Activity.PERIOD_SECONDS)).stream()
                .mapToLong(sum -> sum[0])
                .toArray();
    }

    private static List<long[]> periods(long... calls) {
        return LongStream.of(calls).mapToObj(count -> new long[] {count}).toList();
    }
}
