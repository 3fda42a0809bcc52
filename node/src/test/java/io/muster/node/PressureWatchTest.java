package io.muster.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.PressureWatch.Reading;
import io.muster.node.status.CredentialStatus;
import io.muster.node.status.FaultyLinks;
import io.muster.node.status.NodeStatus;
import io.muster.node.status.PathCounters;
import io.muster.node.status.UpgradeStatus;
import io.muster.node.status.VersionStatus;
import io.muster.protocol.Versions;
import java.util.List;
import org.junit.jupiter.api.Test;

class PressureWatchTest {
    private static final long LIMIT = 100 << 20;

    private Reading current = new Reading(0, false, 0, 0, false, 0);
    private final PressureWatch watch = new PressureWatch(LIMIT, () -> current);
    private long now;

    @Test
    void callsTurnedBackAreNewsOnlyAfterSecondsWithoutABreak() {
        assertThat(after(1, new Reading(0, false, 0, 500, false, 0))).isEmpty();
        assertThat(after(1, new Reading(0, false, 0, 501, false, 0))).isEmpty();
        assertThat(after(3, new Reading(0, false, 0, 501, true, 0)))
                .singleElement()
                .asString()
                .contains("for 5 s");
        assertThat(after(1, new Reading(0, false, 0, 501, false, 0))).isEmpty();
    }

    @Test
    void refusalsAreRememberedForAMinute() {
        Reading refused = new Reading(0, false, 0, 0, false, 7);
        assertThat(after(50, refused)).singleElement().asString().contains("refused 7");
        assertThat(after(11, refused)).isEmpty();
    }

    @Test
    void aNodeSaysWhatItIsShortOf() {
        assertThat(after(1, new Reading(90 << 20, false, 0, 0, false, 0)))
                .singleElement()
                .asString()
                .contains("nearly full", "90 MiB of the 100");
        assertThat(after(1, new Reading(LIMIT, true, 0, 0, false, 0)))
                .hasSize(2)
                .allMatch(warning -> warning.startsWith("is full"));
    }

    private List<String> after(int seconds, Reading reading) {
        current = reading;
        for (int i = 0; i < seconds; i++) {
            now += 1000;
            watch.tick(now);
        }
        NodeStatus status = new NodeStatus(
                0,
                1,
                List.of(),
                watch.pressure(),
                CredentialStatus.NONE,
                new PathCounters().snapshot(),
                0,
                0,
                0,
                0,
                List.of(),
                List.of(),
                FaultyLinks.NONE,
                false,
                List.of(),
                "",
                new UpgradeStatus("", "", ""),
                VersionStatus.ofThisRelease(true, Versions.CURRENT, 0),
                List.of());
        return NodeStatus.decode(status.encode()).pressure().warnings();
    }
}
