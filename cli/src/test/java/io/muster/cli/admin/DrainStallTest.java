package io.muster.cli.admin;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.cli.common.ClusterView;
import io.muster.node.status.Absence;
import io.muster.node.status.CredentialStatus;
import io.muster.node.status.FaultyLinks;
import io.muster.node.status.NodeStatus;
import io.muster.node.status.Pressure;
import io.muster.node.status.UpgradeStatus;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.placement.plan.Genesis;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DrainStallTest {
    private static final List<Absence> NO_DISK = List.of(new Absence(0, Absence.Cause.NO_DISK_FOR_REFILL));

    private final ClusterMap map = Genesis.plan(
            "c",
            IntStream.range(0, 4)
                    .mapToObj(id -> Member.of(id, "host-" + id + ":7400", "", "", "", ""))
                    .toList());

    @Test
    void onlyALastingLackOfRoomEndsTheWait() {
        DrainStall stall = new DrainStall(map.members().getLast(), 0);
        stall.check(view(4, List.of()), SECONDS.toNanos(100));
        stall.check(view(2, NO_DISK), SECONDS.toNanos(200));
        stall.check(view(4, NO_DISK), SECONDS.toNanos(220));

        assertThatThrownBy(() -> stall.check(view(4, NO_DISK), SECONDS.toNanos(240)))
                .hasMessageContainingAll("is blocked", "its disk has no room");
    }

    private ClusterView view(int answering, List<Absence> absences) {
        return new ClusterView(
                map,
                IntStream.range(0, answering).boxed().collect(Collectors.toMap(id -> id, id -> status(id, absences))),
                Set.of());
    }

    private static NodeStatus status(int id, List<Absence> absences) {
        return new NodeStatus(
                id,
                1,
                List.of(),
                new Pressure(0, 1, false, 0, 0, 0, 0, 0),
                CredentialStatus.NONE,
                Map.of(),
                0,
                0,
                0,
                0,
                List.of(),
                List.of(),
                FaultyLinks.NONE,
                false,
                absences,
                "",
                new UpgradeStatus("", "", ""));
    }
}
