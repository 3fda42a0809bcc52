package io.muster.placement.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Layouts;
import io.muster.placement.map.Member;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PlanForecastTest {
    @Test
    void theLastNodeOfAZoneMustHaveRoomForACopyOfEverything() {
        assertThat(whyNoRoomWithoutTheLast(Layouts.founded(6, 3), 80)).startsWith("host-2:7400 would hold");
        assertThat(whyNoRoomWithoutTheLast(Layouts.founded(6, 3), 105)).isNull();
    }

    @Test
    void withoutZonesAnEqualShareMustFit() {
        assertThat(whyNoRoomWithoutTheLast(Layouts.founded(6, 0), 80)).isNull();
        assertThat(whyNoRoomWithoutTheLast(Layouts.founded(6, 0), 55)).contains("has room for");
    }

    @Test
    void theDataMustFitWithoutANodeThatIsDownButNotYetGivenUp() {
        assertThat(whyNoRoomWithoutTheLast(Layouts.founded(5, 0), 90)).isNull();
        assertThat(whyNoRoomWithoutTheLast(Layouts.founded(5, 0), 90, 3))
                .startsWith("without host-3:7400, from which there is no answer, ")
                .contains("has room for");
        assertThat(whyNoRoomWithoutTheLast(Layouts.founded(5, 0), 105, 3)).isNull();
    }

    @Test
    void aNodeThatIsDownCanItselfBeDrained() {
        assertThat(whyNoRoomWithoutTheLast(Layouts.founded(5, 0), 90, 4)).isNull();
    }

    @Test
    void theLastNodeOfAZoneMustHaveRoomEvenIfItIsDown() {
        assertThat(whyNoRoomWithoutTheLast(Layouts.founded(6, 3), 90, 2)).startsWith("host-2:7400 would hold");
        assertThat(whyNoRoomWithoutTheLast(Layouts.founded(6, 3), 105, 2)).isNull();
    }

    @Test
    void theDisksOfThoseThatReceiveMustHaveRoomToo() {
        assertThat(whyNoRoomOnDisks(Map.of(1, 5L << 20)))
                .startsWith("host-1:7400 would get")
                .contains("its disk has room for 5 MiB");
        assertThat(whyNoRoomOnDisks(Map.of(1, 1L << 30, 3, 0L))).isNull();
    }

    private static String whyNoRoomOnDisks(Map<Integer, Long> room) {
        ClusterMap map = Layouts.founded(4, 0);
        Map<Integer, Long> limits = map.members().stream().collect(Collectors.toMap(Member::id, _ -> 1L << 40));
        return PlanForecast.whyNoRoom(map, map.members().getLast(), _ -> 10 << 20, limits, room, Set.of());
    }

    /** Each node has room for this share of one copy of the data. */
    private static String whyNoRoomWithoutTheLast(ClusterMap map, int percent, Integer... down) {
        long groupBytes = 10 << 20;
        long limit = groupBytes * map.groups().size() * percent / 100;
        Map<Integer, Long> limits = map.members().stream().collect(Collectors.toMap(Member::id, _ -> limit));
        limits.keySet().removeAll(Set.of(down));
        return PlanForecast.whyNoRoom(map, map.members().getLast(), _ -> groupBytes, limits, Map.of(), Set.of());
    }
}
