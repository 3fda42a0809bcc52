package io.muster.tools.faults;

import static io.muster.tools.faults.Trial.PROGRESS;

import io.muster.faults.load.Paced;
import io.muster.faults.load.SignedWaves;
import io.muster.faults.load.Stampede;
import io.muster.faults.load.TrainingLoad;
import io.muster.faults.load.WorkerRun;
import io.muster.faults.net.Switchboard;
import io.muster.faults.record.RecordingCaller;
import io.muster.node.status.NodeStatus;
import io.muster.node.status.PathEvent;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.model.Shape;
import io.muster.simulation.model.Vector;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Scripts for what makes rounds fast: combined merges, chains, direct writes, and followers that apply on another thread. */
final class FastPaths {
    private static final int WORKERS = 16;
    /** A primary first has its group's digests compared 30 to 90 s after its election. */
    private static final Duration UNTIL_ALL_ARE_COMPARED = Duration.ofSeconds(95);

    private static final List<PathEvent> ALWAYS_COUNTED = List.of(
            PathEvent.COMBINED_CALLS_ADDED_AT_PRIMARY,
            PathEvent.COMBINED_CALLS_RESENT,
            PathEvent.MEMBERS_SENT_BACK,
            PathEvent.CALLS_KEPT_APART,
            PathEvent.SHARED_RESULTS_REUSED);

    private final Trial trial;
    private final Stampede stampede;
    private final TrainingLoad training;
    private final SignedWaves signedWaves;

    /** Each node's most, since a restart sets its counts back. */
    private final Map<PathEvent, Map<Integer, Long>> counted = new EnumMap<>(PathEvent.class);

    private FastPaths(Trial trial) {
        this.trial = trial;
        stampede = trial.under(new Stampede(trial.recorder, trial.dice.split()));
        training = trial.under(TrainingLoad.large(trial.recorder, WORKERS));
        signedWaves = trial.under(new SignedWaves(trial.recorder, trial.dice.split()));
    }

    static void foldsAndChains(Trial trial) throws IOException, InterruptedException {
        FastPaths script = new FastPaths(trial);
        for (int i = 0; i < trial.size.repeats(); i++) {
            script.kill();
            script.pause();
            script.holdRepliesBack();
            script.isolate();
        }
        script.finish();
    }

    /** No node restarts, since that would rebuild a follower's state from its log, and forget a mismatch. */
    static void backupsAgree(Trial trial) throws IOException, InterruptedException {
        FastPaths script = new FastPaths(trial);
        trial.underMixedLoad();
        for (int i = 0; i < trial.size.repeats(); i++) {
            script.pause();
            script.isolate();
        }
        // Read while the loads still run, since a group that does not change is not compared again.
        Map<Integer, NodeStatus> afterFaults = new HashMap<>();
        trial.awaitView(PROGRESS, "every node answers after the faults", view -> {
            afterFaults.putAll(view.statuses());
            return afterFaults.size() == trial.rig.machines().size();
        });
        script.finish();
        trial.awaitHealthy();
        Thread.sleep(UNTIL_ALL_ARE_COMPARED);
        long fewest = trial.rig.view().orElseThrow().statuses().values().stream()
                .mapToLong(NodeStatus::digestsCompared)
                .min()
                .orElse(0);
        trial.figure("digests that each node compared, at least", fewest);
        trial.expect(PROGRESS, "every node has compared digests", fewest > 0);
        trial.awaitView(
                PROGRESS,
                "every node compares digests after the faults",
                view -> afterFaults.values().stream()
                        .allMatch(then ->
                                view.statuses().getOrDefault(then.node(), then).digestsCompared()
                                        > then.digestsCompared()));
    }

    private void kill() throws IOException, InterruptedException {
        NodeMachine victim = nextVictim();
        victim.kill();
        rerunWorkers();
        victim.start();
    }

    private void pause() throws IOException, InterruptedException {
        NodeMachine victim = nextVictim();
        victim.pause();
        rerunWorkers();
        victim.resume();
    }

    private void isolate() throws InterruptedException {
        trial.rig.isolate(nextVictim());
        rerunWorkers();
        trial.rig.heal();
    }

    /** Its clients send calls that have run again elsewhere, but for one that stays and lets its socket fill up. */
    private void holdRepliesBack() throws InterruptedException {
        NodeMachine victim = nextVictim();
        RecordingCaller loyal = trial.recorder.pinnedTo(victim.address());
        loyal.call(Shape.merge(
                "model", "all", Vector.of(trial.dice.longs(500, 0, 1L << 40).toArray())));
        Paced reads =
                trial.under(new Paced(List.of(loyal), List.of(Shape.total("model", "all")), 5000, trial.dice.split()));
        trial.rig.network().cut(victim.address(), Switchboard.CLIENTS);
        rerunWorkers();
        trial.rig.heal();
        reads.finish();
    }

    private NodeMachine nextVictim() throws InterruptedException {
        awaitRounds();
        trial.linger(300);
        readCounts();
        return trial.dice.pick(trial.rig.machines());
    }

    private void awaitRounds() {
        int reached = training.rounds();
        trial.await(PROGRESS, "the chained run goes on", () -> training.rounds() > reached + 5);
    }

    /** For a second or two. A run that is left beside its successor puts the same merge into a combined call twice. */
    private void rerunWorkers() throws InterruptedException {
        for (int i = 0; i < 20; i++) {
            trial.linger(50);
            WorkerRun earlier = training.runAgain(trial.dice.nextInt(WORKERS));
            CompletableFuture.delayedExecutor(trial.dice.spread(1, 5000), TimeUnit.MILLISECONDS)
                    .execute(earlier::kill);
        }
    }

    private void readCounts() {
        trial.rig
                .view()
                .ifPresent(view -> view.statuses()
                        .forEach((node, status) -> status.events()
                                .forEach((event, count) -> counted.computeIfAbsent(event, _ -> new HashMap<>())
                                        .merge(node, count, Math::max))));
    }

    private long count(PathEvent event) {
        return counted.getOrDefault(event, Map.of()).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private void expectCombining() {
        readCounts();
        counted.keySet().forEach(event -> trial.figure(event.label().replace('_', ' '), count(event)));
        trial.expect(
                PROGRESS,
                "calls were combined at home",
                count(PathEvent.CALLS_COMBINED) > count(PathEvent.COMBINED_CALLS_SENT));
        for (PathEvent event : ALWAYS_COUNTED) {
            trial.expect(PROGRESS, "nodes count " + event.label(), count(event) > 0);
        }
    }

    private void finish() throws InterruptedException {
        awaitRounds();
        trial.finishLoads();
        trial.figure("chained rounds", training.rounds());
        trial.figure("rounds of doubles and signed longs", signedWaves.rounds());
        trial.note("P2 P3", "sums of doubles and of signed longs are exact", signedWaves.wrongWaves());
        trial.expect(PROGRESS, "both kinds were added up", signedWaves.rounds() >= 2);
        expectCombining();
        trial.note("P2 P3", "of merges that cannot all fit, exactly those that fit succeed", stampede.wrongWaves());
        ModelResult followers = trial.recorder
                .caller("auditor")
                .call(Shape.count(WorkerRun.AFTER_A_FAILURE))
                .result();
        trial.expect("P3", "no call of a chain follows a failure", followers.equals(ModelResult.ok(0)));
    }
}
