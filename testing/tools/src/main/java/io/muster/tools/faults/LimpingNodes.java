package io.muster.tools.faults;

import static io.muster.tools.faults.Trial.PROGRESS;

import io.muster.cli.common.ClusterView;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** One node after another is delayed, on a thin link, or starved. While it stands aside, another dies, so it is needed for a majority. */
final class LimpingNodes {
    private LimpingNodes() {}

    /** Closing what it returns ends it. */
    private interface Limp {
        AutoCloseable begin(NodeMachine machine);
    }

    static void play(Trial trial) throws Exception {
        trial.underMixedLoad();
        limp(trial, "a delayed node", machine -> {
            trial.rig.network().slow(machine.address(), _ -> Duration.ofMillis(100));
            return trial.rig::heal;
        });
        limp(trial, "a node on a thin link", machine -> {
            trial.rig.network().slow(machine.address(), bytes -> Duration.ofMillis(bytes / 2));
            return trial.rig::heal;
        });
        limp(trial, "a starved node", LimpingNodes::starve);
    }

    private static void limp(Trial trial, String who, Limp limp) throws Exception {
        NodeMachine machine = trial.hotPrimary();
        try (var _ = limp.begin(machine)) {
            trial.awaitView(
                    PROGRESS,
                    who + " is named, and gives up its primaries",
                    view -> view.map().isAside(view.member(machine.address()).id()) && !leads(view, machine));
            trial.awaitService("beside " + who);
            NodeMachine other = trial.hotPrimary();
            other.kill();
            trial.linger(1000);
            other.start();
        }
        trial.awaitView(PROGRESS, "a node that is sound again gets primaries back", view -> leads(view, machine));
        trial.awaitHealthy();
    }

    private static boolean leads(ClusterView view, NodeMachine machine) {
        int node = view.member(machine.address()).id();
        return view.map().groups().stream().anyMatch(group -> view.health().primaryOf(group.id()) == node);
    }

    private static AutoCloseable starve(NodeMachine machine) {
        ExecutorService thread = Executors.newVirtualThreadPerTaskExecutor();
        Future<?> starving = thread.submit(() -> {
            while (!thread.isShutdown()) {
                machine.pause();
                Thread.sleep(200);
                machine.resume();
                Thread.sleep(50);
            }
            return null;
        });
        return () -> {
            thread.close();
            starving.get();
        };
    }
}
