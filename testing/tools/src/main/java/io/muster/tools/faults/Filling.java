package io.muster.tools.faults;

import io.muster.client.Muster;
import io.muster.node.status.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Fills small heaps with bursts of drawn calls until they are refused. Then the nodes must start again, refill a wiped
 * peer, be backed up and restored, and have room once the data is dropped.
 */
final class Filling {
    private static final String MEMORY = "memory";
    private static final String NAMESPACE = "filling";
    private static final Duration DEADLINE = Duration.ofMinutes(2);
    private static final int MOST_BURSTS = 200;

    private final Trial trial;
    private final List<Burst> bursts = new ArrayList<>();

    private Filling(Trial trial) {
        this.trial = trial;
    }

    static void play(Trial trial) throws IOException {
        trial.awaitService("before it is filled");
        Filling filling = new Filling(trial);
        try (Muster driver = trial.rig.client().connect()) {
            driver.namespaces().create(NAMESPACE);
        }
        filling.fillWhileOneIsDown();
        filling.restartAll();
        filling.wipeOne();
        filling.backUpAndRestore();
        filling.drop();
    }

    /** The node that was down has to catch up beside the data that it held before. */
    private void fillWhileOneIsDown() throws IOException {
        for (int left = trial.dice.between(1, 4); left > 0; left--) {
            burst();
        }
        NodeMachine victim = trial.dice.pick(trial.rig.machines());
        victim.kill();
        burstUntilRefused(trial.size.repeats());
        victim.start();
        burstUntilRefused(trial.size.repeats());
        trial.awaitHealthy();
        trial.figure("bursts", bursts.size());
        Overload.expectBoundedMemory(trial);
    }

    private void burstUntilRefused(int times) {
        int refused = 0;
        while (refused < times && bursts.size() < MOST_BURSTS) {
            refused += burst().wasRefused() ? 1 : 0;
        }
        trial.expect(MEMORY, "the cluster fills up", refused == times);
    }

    private Burst burst() {
        long heapBytes = (long) trial.rig.hardware().heapMib() << 20;
        Burst burst = new Burst("burst-" + bursts.size(), trial.dice.spread(heapBytes / 32, heapBytes), trial.dice);
        bursts.add(burst);
        trial.rig.log(burst + ": begins");
        burst.run(this::client);
        trial.rig.log(burst.toString());
        trial.note(MEMORY, "every call gets its result, or is refused for want of room", burst.failures());
        if (!trial.rig.deaths().isEmpty()) {
            throw new IllegalStateException("a node has exited, so there is no point in going on");
        }
        return burst;
    }

    private void restartAll() throws IOException {
        for (NodeMachine machine : trial.rig.machines()) {
            machine.kill();
        }
        trial.rig.start(trial.rig.machines());
        trial.awaitHealthy();
    }

    private void wipeOne() throws IOException {
        NodeMachine victim = trial.dice.pick(trial.rig.machines());
        victim.kill();
        victim.disk().wipe();
        victim.start();
        expectData("after kills, restarts and a wiped disk");
    }

    private void backUpAndRestore() throws IOException {
        String file = trial.rig.folder().resolve("file").toString();
        trial.expect(
                MEMORY,
                "a full cluster is backed up",
                trial.rig.operateOnLargeValues("backup", file).status() == 0);
        trial.rig.foundAnew();
        trial.awaitHealthy();
        trial.expect(
                MEMORY,
                "it is restored into one as small",
                trial.rig.operateOnLargeValues("restore", file).status() == 0);
        trial.findNamespaceAgain();
        expectData("after the restore");
    }

    private void drop() {
        try (Muster driver = trial.rig.client().deadline(DEADLINE).connect()) {
            trial.expect(
                    MEMORY, "a full cluster drops its data", driver.namespaces().drop(NAMESPACE));
            trial.awaitView(
                    MEMORY,
                    "that makes room",
                    view -> view.statuses().values().stream().noneMatch(NodeStatus::full));
            trial.await(
                    MEMORY,
                    "growth resumes",
                    () -> driver.value("more")
                            .setAsync(new byte[1 << 20])
                            .handle((_, failure) -> failure == null)
                            .join());
        }
        trial.awaitService("once the data is dropped");
    }

    private void expectData(String when) {
        trial.awaitHealthy();
        try (Muster reader = client().connect()) {
            trial.note(
                    MEMORY,
                    "exactly the calls that were made have left their data " + when,
                    bursts.stream()
                            .filter(burst -> !burst.isHeldBy(reader))
                            .map(Burst::toString)
                            .toList());
        }
    }

    private Muster.Builder client() {
        return trial.rig.client().namespace(NAMESPACE).deadline(DEADLINE);
    }
}
