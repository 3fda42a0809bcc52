package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.identity.GroupRecord;
import io.muster.protocol.Payload;
import io.muster.protocol.Versions;
import io.muster.replication.HardState;
import io.muster.replication.LogPosition;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.storage.Store;
import io.muster.storage.StoreSettings;
import io.muster.storage.StoreThreads;
import io.muster.storage.log.LogStore;
import io.muster.storage.memory.EarlierRelease;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;

/** The stage for upgrades. Whatever a story does before {@link #stopEarlierRelease} counts as that release's doing. */
abstract class TrialStory extends Story {
    TrialStory() {}

    TrialStory(long seed) {
        super(seed);
    }

    @Override
    Setup setup() {
        return super.setup().beginAtVersion(Versions.VERSION_6);
    }

    void stopEarlierRelease(List<Machine> machines) {
        for (Machine machine : machines) {
            machine.crash();
            machine.runEarlierRelease(false);
            EarlierRelease.leave(machine.drive().disk());
        }
    }

    void upgradeAll() {
        stopEarlierRelease(cluster.members());
        cluster.members().forEach(Machine::start);
    }

    void goBack(List<Machine> machines) {
        machines.forEach(Machine::crash);
        assertThat(machines).allMatch(TrialStory::isEarlierReleases);
        cluster.forgetReplicas();
        for (Machine machine : machines) {
            machine.runEarlierRelease(true);
            machine.start();
        }
    }

    static boolean isEarlierReleases(Machine machine) {
        return EarlierRelease.startsOn(machine.drive().disk());
    }

    static void stopAndAppend(Machine machine, List<byte[]> committed) {
        LogPosition last = machine.running()
                .node()
                .replicas()
                .iterator()
                .next()
                .replica
                .log()
                .last();
        machine.crash();
        Queue<Runnable> tasks = new ArrayDeque<>();
        StoreThreads threads = new StoreThreads(tasks::add, tasks::add, tasks::add, tasks::add, e -> {
            throw new UncheckedIOException(e);
        });
        Store store = new LogStore(
                machine.drive().disk(), StoreSettings.defaults(), threads, new SplittableRandom(machine.id()));
        GroupRecord record = GroupRecord.decode(store.load().records().get(GROUP));
        long index = last.index();
        for (byte[] entry : committed) {
            store.append(GROUP, ++index, last.term(), Payload.of(entry));
        }
        HardState was = record.hardState();
        HardState now =
                new HardState(was.term(), was.votedFor(), index, was.trustedLineage(), was.trustedAfter(), false);
        store.saveRecord(GROUP, record.with(now).encode());
        store.flush();
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    static String problemOn(Machine machine) {
        return machine.running() == null
                ? "down"
                : machine.running().status().upgrade().problem();
    }

    void untilAllSay(List<Machine> machines, String words) {
        world.pollUntil(
                () -> machines.stream().allMatch(machine -> problemOn(machine).contains(words)),
                50 * MILLISECOND,
                MINUTE);
        assertThat(machines)
                .allSatisfy(machine -> assertThat(problemOn(machine)).contains(words));
    }

    void untilRefusedFor(String reason) {
        untilAllSay(cluster.members(), "the upgrade is refused: " + reason);
        assertNoAnswerFor(5 * SECOND, send(GET));
        assertThat(cluster.members()).allMatch(TrialStory::isEarlierReleases);
    }

    void untilCommitted() {
        untilHealthy();
        assertThat(cluster.members()).noneMatch(TrialStory::isEarlierReleases);
    }
}
