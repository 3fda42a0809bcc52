package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.DidNotHappenException;
import io.muster.client.SharedQueue;
import io.muster.placement.map.ClusterMap;
import io.muster.protocol.Versions;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork;
import io.muster.storage.disk.FileNames;
import io.muster.storage.memory.EarlierRelease;
import io.muster.storage.memory.MemoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that an earlier release has founded. Its log is short, so calls set off snapshots. */
class UnraisedStoriesTest {
    @ParameterizedTest
    @ValueSource(ints = {Versions.VERSION_6, Versions.VERSION_7})
    void leftAloneItStaysAtItsVersionThroughSnapshotsRefillsAndRestarts(int version) throws IOException {
        Story story = beginAt(version);
        story.add(200);
        story.wipe(story.c);
        story.c.start();
        story.untilHealthy();
        story.cluster.members().forEach(story::restart);
        story.untilHealthy();
        story.add(1);

        for (Machine machine : story.cluster.members()) {
            assertThat(machine.drive().disk().list()).anyMatch(FileNames::isSnapshot);
            assertThat(EarlierRelease.startsOn(machine.drive().disk(), version)).isTrue();
            assertThat(machine.running().status().versions().cluster()).isEqualTo(version);
        }
        assertThat(story.cluster.copyOf(Story.GROUP).view().version()).isEqualTo(version);
        story.everyPromiseWasKept();
    }

    @ParameterizedTest
    @ValueSource(ints = {Versions.VERSION_6, Versions.VERSION_7})
    void oneFinishRaisesItToThisVersion(int version) {
        Story story = beginAt(version);
        story.add(200);

        finish(story);

        assertThat(story.cluster.copyOf(Story.GROUP).view().version()).isEqualTo(Versions.CURRENT);
        story.assertReturns(story.send(Story.GET), 200);
        story.everyPromiseWasKept();
    }

    /** The log is too short to set off a snapshot, so only the raise does. */
    @ParameterizedTest
    @CsvSource({"6, false", "6, true", "7, false", "7, true"})
    void aNodeThatKnowsNothingOfTheRaiseLearnsOfItFromTheFirstPacket(int version, boolean isBlank) {
        Story story = new Story() {
            @Override
            Setup setup() {
                return super.setup().beginAtVersion(version).logBytes(1 << 30);
            }
        };
        Machine c = story.c;
        story.add(3);
        ClusterMap oldMap = story.cluster.newestMap();
        MemoryDisk.Copy oldDisk = c.drive().disk().copy();
        finish(story);
        story.add(3);

        SimulatedNetwork.Cut cut = story.network.hold(SimulatedNetwork.around(c));
        c.crash();
        if (isBlank) {
            c.wipeAndJoinBy(oldMap);
        } else {
            c.drive().disk().restoreSnapshot(oldDisk);
        }
        c.start();
        story.world.runFor(SECOND);
        assertThat(c.running().status().versions().cluster()).isEqualTo(version);

        cut.heal();
        assertThat(story.world.runUntil(() -> c.running().node().version().isAtLeast(Versions.CURRENT), MINUTE))
                .isTrue();
        assertThat(c.running().node().map().clusterVersion())
                .as("its map has yet to come")
                .isEqualTo(version);
        story.untilHealthy();
        story.within(MINUTE, story.cluster.operator()::isUpgradeFinished);
        assertThat(EarlierRelease.startsOn(c.drive().disk(), Versions.PREVIOUS)).isFalse();
        story.assertReturns(story.send(Story.GET), 6);
        story.everyPromiseWasKept();
    }

    @Test
    void aNewMethodThatWasRefusedDoesNotRunWhenAnEarlierCopyArrivesAfterTheRaise() {
        Story story = beginAt(Versions.VERSION_6);
        SimulatedClient client = story.clientOf(story.b);
        story.resultOf(client.call(Story.GET));
        client.socket().stallCalls(3 * SECOND);
        SharedQueue jobs = client.muster().queue("jobs");
        CompletableFuture<Long> put = jobs.putAllAsync(List.of(1, 2));
        story.world.runUntil(put::isDone, MINUTE);
        assertThat(put.exceptionNow()).isInstanceOf(DidNotHappenException.class).hasMessageContaining("upgrade finish");

        finish(story);
        story.world.runFor(3 * SECOND);
        assertThat(story.valueOf(jobs.sizeAsync())).isZero();
        story.everyPromiseWasKept();
    }

    private static void finish(Story story) {
        story.cluster.operator().finishUpgrade();
        story.within(MINUTE, story.cluster.operator()::isUpgradeFinished);
    }

    private static Story beginAt(int version) {
        return new Story() {
            @Override
            Setup setup() {
                return super.setup().beginAtVersion(version);
            }
        };
    }
}
