package io.muster.placement.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Layouts;
import io.muster.placement.map.Member;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class DrainForecastTest {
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

    /** Each node has room for this share of one copy of the data. */
    private static String whyNoRoomWithoutTheLast(ClusterMap map, int percent) {
        long groupBytes = 10 << 20;
        long limit = groupBytes * map.groups().size() * percent / 100;
        Map<Integer, Long> limits = map.members().stream().collect(Collectors.toMap(Member::id, _ -> limit));
        return DrainForecast.whyNoRoom(map, map.members().getLast(), _ -> groupBytes, limits);
    }
}
