package io.muster.tools.faults;

import static io.muster.tools.faults.Trial.OPERATIONS;

import io.muster.cli.common.ClusterView;
import io.muster.faults.load.Crowd;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Scripts in which nodes join, leave, move and are replaced. */
final class MembershipChanges {
    private static final int GROWN_SIZE = 12;

    private MembershipChanges() {}

    static void newAddress(Trial trial) throws IOException, InterruptedException {
        trial.underMixedLoad();
        NodeMachine mover = trial.hotPrimary();
        mover.kill();
        mover.moveTo(trial.rig.takePorts());
        mover.start();
        trial.awaitView(
                OPERATIONS,
                "a node keeps its seat at a new address",
                view -> view.map().memberAt(mover.address()) != null
                        && view.map().members().size() == trial.rig.machines().size());
        trial.awaitHealthy();
        NodeMachine other = trial.rig.othersThan(mover).getFirst();
        other.kill();
        trial.awaitService("with the moved node in place of a dead one");
        other.start();
    }

    static void repair(Trial trial) throws IOException, InterruptedException {
        trial.underMixedLoad();
        NodeMachine dead = trial.hotPrimary();
        dead.kill();
        long died = trial.recorder.now();
        trial.awaitView(
                OPERATIONS,
                "a dead node's replicas are rebuilt elsewhere",
                view -> view.health().isHealthy());
        trial.figure("ms from the death until repaired", trial.millisSince(died));
        NodeMachine second = trial.hotPrimary();
        second.kill();
        trial.awaitService("when a second node dies after the repair");
        second.start();
        dead.start();
        trial.awaitView(
                OPERATIONS,
                "a node that was given up is put to use again",
                view -> usesAll(view, trial.rig.machines()));
    }

    static void growAndShrink(Trial trial, boolean withKills)
            throws IOException, InterruptedException, ExecutionException {
        Crowd crowd = new Crowd("crowd", FullSize.underHotLoad(trial));
        FullSize.gatherAllButOne(trial, crowd);
        List<NodeMachine> founders = trial.rig.machines();
        List<NodeMachine> added = Stream.generate(trial.rig::addMachine)
                .limit(GROWN_SIZE - founders.size())
                .toList();

        long began = trial.recorder.now();
        trial.rig.start(added);
        for (int i = 0; withKills && i < 2 * trial.size.repeats(); i++) {
            killOneOf(trial, trial.rig.machines());
        }
        trial.awaitView(OPERATIONS, "nodes that join are put to use", view -> usesAll(view, trial.rig.machines()));
        trial.figure("ms to grow", trial.millisSince(began));
        trial.figure("worst wait in ms while growing", ScenarioReport.worstWaitMillis(trial.exchangesSince(began)));

        began = trial.recorder.now();
        try (ExecutorService operators = Executors.newVirtualThreadPerTaskExecutor()) {
            added.forEach(NodeMachine::mayExit);
            List<Future<Boolean>> drains = added.stream()
                    .map(machine -> operators.submit(() -> drain(trial.rig, machine, withKills)))
                    .toList();
            for (int i = 0; withKills && i < trial.size.repeats(); i++) {
                killOneOf(trial, founders);
            }
            for (Future<Boolean> drain : drains) {
                trial.expect(OPERATIONS, "`drain` removes a node", drain.get());
            }
        }
        trial.awaitView(
                OPERATIONS,
                "the cluster shrinks back",
                view -> usesAll(view, founders) && view.map().members().size() == founders.size());
        trial.figure("ms to shrink", trial.millisSince(began));
        trial.figure("worst wait in ms while shrinking", ScenarioReport.worstWaitMillis(trial.exchangesSince(began)));

        trial.expect("P4", "arrivals move with their barrier", crowd.isOneShort());
        FullSize.release(trial, crowd);
    }

    /** A drain may rightly be refused during a failover, and an operator would then ask again. */
    static boolean drain(Rig rig, NodeMachine machine, boolean mayBeRefused) throws IOException {
        for (int tries = mayBeRefused ? 10 : 1; tries > 0; tries--) {
            if (rig.operate("drain", machine.address(), "--wait=3m").status() == 0) {
                return true;
            }
        }
        return false;
    }

    static void killOneOf(Trial trial, List<NodeMachine> machines) throws IOException, InterruptedException {
        trial.linger(1000);
        NodeMachine victim = trial.dice.pick(machines);
        victim.kill();
        trial.linger(300);
        victim.start();
    }

    static boolean usesAll(ClusterView view, List<NodeMachine> machines) {
        return view.health().isHealthy()
                && view.health().nodes().stream()
                                .filter(node -> node.answered() && node.replicas() > 0)
                                .count()
                        == machines.size();
    }
}
