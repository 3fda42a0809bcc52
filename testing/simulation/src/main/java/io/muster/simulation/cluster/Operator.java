package io.muster.simulation.cluster;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.node.Node;
import io.muster.node.status.NodeStatus;
import io.muster.node.status.UpgradeStep;
import io.muster.placement.directory.Directory;
import io.muster.placement.directory.Joining;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.map.ClusterHealth;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.ModelResult;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Changes a cluster by the same calls as the command line, and insists until each has an answer. */
public final class Operator {

    private static final long UPGRADE_POLL = 100 * MILLISECOND;

    private final Cluster cluster;
    private int underWay;
    private boolean hasAskedToRaise;
    private boolean isFinishingUpgrade;

    Operator(Cluster cluster) {
        this.cluster = cluster;
    }

    public boolean isIdle() {
        return underWay == 0;
    }

    /** The machine's node starts once the directory has given it an id. */
    public Machine join() {
        Machine machine = cluster.addMachine();
        Object[] details =
                Joining.arguments(cluster.setup().member(0, machine.index())).toArray();
        insist(muster -> muster.callAsync(Joining.TYPE, Joining.NAME, Joining.METHOD, details), result -> {
            Joining joining = Joining.fromResult(required(result).value());
            cluster.learn(joining.map());
            cluster.identity(machine, joining.node(), false);
        });
        return machine;
    }

    /** The directory may refuse, if too few nodes would be left. */
    public void drain(Machine machine) {
        insist(
                muster -> muster.callAsync(SystemTypes.CLUSTER, SystemTypes.CLUSTER_OBJECT, "drain", machine.id()),
                _ -> {});
    }

    /** Without the command's checks, which a fault can overtake. The directory may refuse. */
    public void setReplicas(int count, Consumer<ModelResult> then) {
        insist(
                muster -> muster.callAsync(SystemTypes.CLUSTER, SystemTypes.CLUSTER_OBJECT, Directory.REPLICAS, count),
                then);
    }

    public void setCordon(Machine machine, boolean isOn) {
        String method = isOn ? "cordon" : "cancel-cordon";
        insist(
                muster -> muster.callAsync(SystemTypes.CLUSTER, SystemTypes.CLUSTER_OBJECT, method, machine.id()),
                _ -> {});
    }

    /** Returns false if the command would refuse at once. */
    public boolean trustDisk(Machine machine) {
        ClusterHealth health = cluster.health();
        RunningNode running = machine.running();
        if (running == null
                || cluster.newestMap().hasRemoved(machine.id())
                || !machine.equals(cluster.machineOf(machine.id()))
                || health.whyNotTrustDisk(machine.id()) != null) {
            return false;
        }
        cluster.world().count(machine, "disk vouched for");
        running.execute(() -> running.node().trustDisk(Set.copyOf(health.absentWitnesses())));
        return true;
    }

    /** Takes the steps of {@code muster upgrade finish} until it is done, and does not give up when it is blocked. */
    public void finishUpgrade() {
        isFinishingUpgrade = true;
        switch (nextStepOfUpgrade()) {
            case UpgradeStep.Pin pin ->
                pin.members()
                        .forEach(member -> tell(member, node -> node.version().pin()));
            case UpgradeStep.Raise raise ->
                tell(raise.through(), node -> {
                    if (node.version().isPinned()) {
                        hasAskedToRaise = true;
                        node.raiseCluster(raise.roster());
                    }
                });
            case UpgradeStep.Blocked _ -> cluster.world().count("operator", "upgrade blocked");
            case UpgradeStep.Rewrite _ -> {}
            case UpgradeStep.Done _ -> {
                cluster.world().count("operator", "upgrade finished");
                isFinishingUpgrade = false;
                return;
            }
        }
        cluster.world().after(UPGRADE_POLL, this::finishUpgrade);
    }

    /** Whether {@code upgrade finish} is still running. */
    public boolean isFinishingUpgrade() {
        return isFinishingUpgrade;
    }

    public boolean isUpgradeFinished() {
        return nextStepOfUpgrade() instanceof UpgradeStep.Done;
    }

    boolean hasAskedToRaise() {
        return hasAskedToRaise;
    }

    private UpgradeStep nextStepOfUpgrade() {
        ClusterMap map = cluster.newestMap();
        Map<Integer, NodeStatus> statuses = new TreeMap<>();
        for (Member member : map.members()) {
            RunningNode running = runningAs(member);
            if (running != null) {
                statuses.put(member.id(), running.status());
            }
        }
        return UpgradeStep.next(map, statuses);
    }

    private @Nullable RunningNode runningAs(Member member) {
        Machine machine = cluster.findMachineAt(member.address());
        return machine == null || machine.id() != member.id() ? null : machine.running();
    }

    /** It takes a while to get there, and so may meet another process, disk or roster than was seen. */
    private void tell(Member member, Consumer<Node> order) {
        cluster.world().after(UPGRADE_POLL / 2, () -> {
            RunningNode running = runningAs(member);
            if (running != null) {
                running.execute(() -> order.accept(running.node()));
            }
        });
    }

    public void createNamespace(String name, Consumer<Namespace> then) {
        insist(
                muster -> muster.namespaces()
                        .findAsync(name)
                        .thenCompose(found -> found.map(CompletableFuture::completedFuture)
                                .orElseGet(() -> muster.namespaces().createAsync(name))),
                result -> {
                    if (result.value() instanceof Namespace namespace) {
                        then.accept(namespace);
                    } else {
                        createNamespace(name, then); // An attempt of unknown outcome got in first.
                    }
                });
    }

    public void dropNamespace(Namespace namespace, Runnable then) {
        cluster.history().dropAsked(namespace.generation());
        insist(muster -> muster.namespaces().dropAsync(namespace), result -> {
            required(result);
            cluster.history().dropConfirmed(namespace.generation());
            cluster.world().count("operator", "namespace dropped");
            then.run();
        });
    }

    /** Calls a {@code $range} method on each group of data in turn. */
    public void changeEveryGroup(String method, List<Object> arguments, Runnable then) {
        changeGroups(0, Slots.COUNT, method, _ -> arguments, then);
    }

    /** The same for the groups that own these slots, with arguments by each group's first slot. */
    public void changeGroups(
            long slot, long endSlot, String method, IntFunction<List<Object>> arguments, Runnable then) {
        if (slot >= endSlot) {
            then.run();
            return;
        }
        insist(
                muster -> muster.callAsync(
                                Operation.RANGE_TYPE,
                                Long.toString(slot),
                                method,
                                arguments.apply((int) slot).toArray())
                        .thenApply(fields -> ((Map<?, ?>) requireNonNull(fields)).get("end")),
                end -> changeGroups(required(end).number(), endSlot, method, arguments, then));
    }

    private void insist(Function<Muster, CompletableFuture<?>> call, Consumer<ModelResult> then) {
        underWay++;
        SimulatedClient client = cluster.connect("operator", null);
        client.follow(call.apply(client.muster())).then(result -> {
            client.kill();
            boolean again = result.status() == Status.EXPIRED || result.status() == Status.FULL;
            cluster.world().after(again ? 100 * MILLISECOND : 0, () -> {
                underWay--;
                if (again) {
                    insist(call, then);
                } else {
                    then.accept(result);
                }
            });
        });
    }

    private static ModelResult required(ModelResult result) {
        if (!result.isOk()) {
            throw new Violation("an operator's call was refused with " + result);
        }
        return result;
    }
}
