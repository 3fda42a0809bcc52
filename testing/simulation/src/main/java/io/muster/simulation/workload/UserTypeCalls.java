package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.ModelRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Calls to a deployed type, some of which block, while a second version of it is deployed. */
public final class UserTypeCalls implements Workload {
    private static final String TYPE = "turn";
    private static final List<String> METHODS = List.of("add", "add", "get", "take", "watch");

    private final Cluster cluster;
    private final Dice dice;
    private final List<String> objects;
    private final List<SimulatedClient> callers = new ArrayList<>();
    private int versionsDeployed;
    private int takes;
    private boolean finishing;

    public UserTypeCalls(Cluster cluster) {
        this.cluster = cluster;
        dice = cluster.world().newDice();
        objects = dice.ints(2, 0, 1000).mapToObj(number -> "turn-" + number).toList();
        deploy(() -> {
            for (int i = dice.between(2, 4); i > 0; i--) {
                SimulatedClient caller = cluster.connect("own caller", null);
                SimulatedClient taker = cluster.connectAs("own-taker-" + i, null);
                callers.addAll(List.of(caller, taker));
                keepCalling(caller, taker);
            }
            cluster.world().after(dice.nextLong(5 * SECOND), () -> deploy(() -> {}));
        });
    }

    private void deploy(Runnable then) {
        var kinds = new TreeMap<>(Map.of("add", "changes", "get", "reads", "take", "waits", "watch", "watches"));
        int version = versionsDeployed + 1;
        cluster.operator()
                .changeEveryGroup("deploy", List.of(version, new byte[] {(byte) version}, Map.of(TYPE, kinds)), () -> {
                    versionsDeployed = version;
                    cluster.world().count("operator", "type deployed");
                    then.run();
                });
    }

    /** Only a named client may make a wait that changes its object. */
    private void keepCalling(SimulatedClient caller, SimulatedClient taker) {
        caller.process().after(dice.chance(0.4) ? 0 : dice.nextLong(200 * MILLISECOND), () -> {
            if (!finishing) {
                ModelRequest request = ModelRequest.of(TYPE, dice.pick(objects), dice.pick(METHODS));
                ModelRequest limited = request.isWait() ? request.withWaitLimit(dice.spread(1, 1000) - 1) : request;
                Answer answer = request.method().equals("take")
                        ? taker.call(limited, taker.muster().step("take-" + ++takes), "take-" + takes)
                        : caller.call(limited);
                answer.then(_ -> keepCalling(caller, taker));
            }
        });
    }

    @Override
    public void finish() {
        finishing = true;
        if (versionsDeployed > 0) {
            callers.add(cluster.connect("own sweeper", null));
            objects.forEach(name -> callers.getLast().call(ModelRequest.of(TYPE, name, "get")));
        }
    }

    @Override
    public boolean isFinished() {
        return versionsDeployed == 2 && callers.stream().noneMatch(SimulatedClient::awaitsAnswers);
    }
}
