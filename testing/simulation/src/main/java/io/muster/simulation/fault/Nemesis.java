package io.muster.simulation.fault;

import static io.muster.simulation.kernel.Nanos.MICROSECOND;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which faults strike, when and where. As in swarm testing, each run uses only some kinds of fault, because
 * a run with all of them spends its time unable to make the progress that reaches rare states.
 */
public final class Nemesis {
    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final Injector injector;
    private final List<Fault> lots = new ArrayList<>();
    private final Map<Moment, Fault> ambushes = new EnumMap<>(Moment.class);
    private final long meanGap;
    private final double ambushShare;
    private final double persistence;
    private boolean stopped;

    /** It starts at once. */
    public Nemesis(Cluster cluster) {
        this(cluster, List.of());
    }

    /** The favoured faults strike as often as all the others together. */
    public Nemesis(Cluster cluster, List<Fault> favoured) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.newDice();
        this.injector = new Injector(cluster, dice.split());
        this.meanGap = dice.spread(100 * MILLISECOND, SECOND);
        this.ambushShare = dice.oneOf(0, 3, 6) / 10.0;
        this.persistence = dice.oneOf(0, 4, 7) / 10.0;
        double share = dice.nextDouble(0.1, 0.7);
        while (lots.isEmpty()) {
            for (Fault fault : Fault.values()) {
                if (dice.chance(share)) {
                    lots.addAll(Collections.nCopies(fault.weight, fault));
                }
            }
        }
        int copies = Math.ceilDiv(lots.size(), Math.max(1, favoured.size()));
        favoured.forEach(fault -> lots.addAll(Collections.nCopies(copies, fault)));
        world.note("nemesis", lots.stream().distinct().toList());
        cluster.onMoment(this::spring);
        scheduleNext();
    }

    /** Until the faults stop, an operator changes the count of replicas now and then. */
    public void alsoChangeReplicas(Dice ownDice) {
        injector.diskLosses.replicaCounts.keepChanging(ownDice, injector.diskLosses::areTwoOfFiveHarmed);
    }

    /** Undoes every fault that is still in force, and starts every node that is down. */
    public void stop() {
        stopped = true;
        injector.diskLosses.replicaCounts.stop();
        injector.undoAll();
    }

    /** From now on nobody keeps track of harmed disks, or vouches for sound ones. */
    public void dismissOperator() {
        injector.dismissOperator();
    }

    /** If so, the cluster may rightly refuse calls for good. */
    public boolean areTwoDisksHarmed() {
        return injector.diskLosses.areTwoHarmed();
    }

    /** If so, it may refuse calls until the operator has started that node's current folder. */
    public boolean isSoleVoterHarmed() {
        return injector.diskLosses.isSoleVoterHarmed();
    }

    /** From now on, it harms no more disks than the cluster must recover from. */
    public void keepRepairable() {
        injector.diskLosses.keepRepairable();
    }

    DiskLosses diskLosses() {
        return injector.diskLosses;
    }

    List<Integer> harmedNodes() {
        return injector.harmedNodes();
    }

    private void scheduleNext() {
        world.after(dice.nextLong(2 * meanGap), () -> {
            if (stopped) {
                return;
            }
            if (dice.chance(ambushShare)) {
                Moment moment = dice.chance(0.3) ? Moment.ENTRY_LOGGED : dice.pick(List.of(Moment.values()));
                ambushes.put(moment, dice.pick(lots));
            } else {
                injector.inject(dice.pick(lots), victim());
            }
            scheduleNext();
        });
    }

    /** Primaries get more than their share. */
    private Machine victim() {
        int primary = dice.chance(0.4) ? cluster.health().primaryOf(0) : -1;
        return primary >= 0 ? cluster.machineOf(primary) : dice.pick(cluster.members());
    }

    /** Strikes just after the moment, mostly at the node that reached it, and may lie in wait for what follows. */
    private void spring(Machine machine, Moment moment) {
        Fault fault = ambushes.remove(moment);
        if (fault != null) {
            world.after(dice.spread(MICROSECOND, 30 * MILLISECOND), () -> {
                if (!stopped) {
                    world.count("nemesis", "ambush at: " + moment.description());
                    injector.inject(fault, dice.chance(0.7) ? machine : dice.pick(cluster.members()));
                    if (dice.chance(persistence)) {
                        ambushes.put(dice.chance(0.5) ? moment : Moment.NEW_TERM_LOGGED, dice.pick(lots));
                    }
                }
            });
        }
    }
}
