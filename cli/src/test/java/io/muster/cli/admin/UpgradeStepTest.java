package io.muster.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.status.Absence;
import io.muster.node.status.NodeStatus;
import io.muster.node.status.UpgradeStep;
import io.muster.node.status.VersionStatus;
import io.muster.placement.map.ClusterMap;
import io.muster.protocol.Versions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class UpgradeStepTest {
    private static final ClusterMap UNRAISED = FourNodes.MAP.withClusterVersion(Versions.PREVIOUS);
    private static final VersionStatus UNPINNED = VersionStatus.ofThisRelease(false, Versions.PREVIOUS, 0);
    private static final VersionStatus PINNED = VersionStatus.ofThisRelease(true, Versions.PREVIOUS, 0);
    private static final VersionStatus CLEAN = VersionStatus.ofThisRelease(true, Versions.CURRENT, 0);
    private static final List<Absence> LEFT_OUT = List.of(new Absence(0, Absence.Cause.FATAL_STEP));

    @Test
    void aNodeOfThePreviousReleaseBlocksItEvenAfterTheFirstPins() {
        assertThat(next(UNRAISED, PINNED, new VersionStatus("0.7.0", 7, true, 7, 0), List.of()))
                .isInstanceOfSatisfying(
                        UpgradeStep.Blocked.class,
                        blocked -> assertThat(blocked.reason()).contains("0.7.0 still runs at host-3:7400"));
    }

    @Test
    void theVersionIsRaisedOnlyOnceAllArePinned() {
        assertThat(next(UNRAISED, PINNED, UNPINNED, List.of())).isEqualTo(new UpgradeStep.Pin(List.of(FourNodes.LAST)));
        assertThat(next(UNRAISED, PINNED, PINNED, List.of())).isInstanceOf(UpgradeStep.Raise.class);
    }

    @Test
    void aGroupThatIsLeftOutBlocksItOnlyWhileThereIsAWayBack() {
        assertThat(next(UNRAISED, UNPINNED, UNPINNED, LEFT_OUT)).isInstanceOf(UpgradeStep.Blocked.class);
        assertThat(next(UNRAISED, PINNED, UNPINNED, LEFT_OUT)).isInstanceOf(UpgradeStep.Pin.class);
    }

    @Test
    void itIsDoneOnlyOnceNoNodeMayHoldAnOldEntry() {
        UpgradeStep waitForLast = new UpgradeStep.Rewrite(List.of(FourNodes.LAST));

        assertThat(next(FourNodes.MAP, CLEAN, PINNED, List.of())).isEqualTo(waitForLast);
        assertThat(next(FourNodes.MAP, CLEAN, VersionStatus.ofThisRelease(true, Versions.CURRENT, 1), List.of()))
                .isEqualTo(waitForLast);
        assertThat(next(FourNodes.MAP, CLEAN, CLEAN, LEFT_OUT)).isEqualTo(waitForLast);
        assertThat(next(FourNodes.MAP, CLEAN, CLEAN, List.of())).isInstanceOf(UpgradeStep.Done.class);
    }

    private static UpgradeStep next(
            ClusterMap map, VersionStatus ofOthers, VersionStatus ofLast, List<Absence> absentOnLast) {
        Map<Integer, NodeStatus> statuses = new TreeMap<>();
        for (int id = 0; id < FourNodes.LAST.id(); id++) {
            statuses.put(id, FourNodes.status(id, true, List.of(), ofOthers));
        }
        statuses.put(FourNodes.LAST.id(), FourNodes.status(FourNodes.LAST.id(), true, absentOnLast, ofLast));
        return UpgradeStep.next(map, statuses);
    }
}
