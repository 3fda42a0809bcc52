package io.muster.simulation.fault;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.RunningNode;
import io.muster.simulation.cluster.SimulatedNetwork;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.World;
import io.muster.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What operators do to folders and addresses, on purpose or by mistake. */
final class FolderSlips {
    private static final int MOST_MACHINES = 12;

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final DiskLosses losses;
    private final Injector injector;
    private int addressesMade;

    FolderSlips(Cluster cluster, Dice dice, DiskLosses losses, Injector injector) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = dice;
        this.losses = losses;
        this.injector = injector;
    }

    /** The old machine keeps the folder, and often the mark that vouches for it. */
    void move(Machine wanted) {
        Machine old = losses.claim(wanted);
        if (old != null && canBeCopied(old)) {
            world.count(old, "folder moved to another machine");
            if (dice.chance(0.2)) {
                old.cutPower();
            }
            old.abandon();
            injector.undoLater(copyToNewMachine(old)::start);
            if (dice.chance(0.5)) {
                losses.onceNoneIsHarmed(() -> {
                    losses.endReservation();
                    startLeftBehind(old);
                });
            }
        }
    }

    /** The copy is made while the node runs or is stopped, and then both run. */
    void copy(Machine wanted) {
        Machine original = losses.claim(wanted);
        if (original != null && canBeCopied(original)) {
            world.count(original, "folder started twice");
            if (dice.chance(0.6)) {
                original.crash();
            }
            List<Machine> both = List.of(original, copyToNewMachine(original));
            boolean together = dice.chance(0.5);
            both.forEach(machine ->
                    injector.undoAfter(dice.nextLong(together ? 5 * MILLISECOND : 2 * SECOND), machine::start));
            if (dice.chance(0.4)) {
                injector.cut(SimulatedNetwork.around(dice.pick(both), dice.pick(cluster.members())));
            }
        }
    }

    /** At its worst, the node's true folder is down and the old one is alone with a single peer. */
    void startOneLeftBehind(Machine wanted) {
        List<Machine> left = cluster.machines().stream()
                .filter(machine -> machine.id() >= 0
                        && !machine.isMember()
                        && cluster.machineOf(machine.id()).isMember())
                .toList();
        if (left.isEmpty()) {
            move(wanted);
            return;
        }
        startLeftBehind(dice.pick(left));
    }

    private void startLeftBehind(Machine old) {
        Machine current = losses.claim(old);
        if (current != null && current.id() == old.id() && !old.isMember()) {
            world.count(old, "folder that was left behind started");
            Machine companion = dice.pick(cluster.members());
            if (dice.chance(0.3)) {
                injector.takeDown(current, Machine::crash);
            }
            if (dice.chance(0.7) && !companion.equals(current)) {
                // For long enough that the companion takes the true process for gone.
                injector.undoAfter(
                        dice.nextLong(2 * SECOND, 4 * SECOND),
                        cluster.network().drop(SimulatedNetwork.around(old, companion))::heal);
            }
            old.comeOutOfRetirement();
        }
    }

    /**
     * Two nodes acknowledge calls that the rest miss, and then both disks are harmed. One is emptied, or goes back to
     * before a reboot that its peers know of. Only five replicas can be right if nothing gives either away.
     */
    void harmTwo(Machine first) {
        Machine second = dice.pick(cluster.members());
        if (first.isMember() && first.id() != second.id()) {
            losses.onceNoneIsHarmed(() -> {
                if (losses.replicaCounts.hasFiveEverywhere() && dice.chance(0.7)) {
                    forgetTogether(List.of(first, second));
                } else {
                    prepareToHarm(first, second);
                }
            });
        }
    }

    /** The two confirm calls with a third alone. They then go back to snapshots, or are cloned, while that one is silent. */
    private void forgetTogether(List<Machine> both) {
        Machine third = dice.pick(cluster.members().stream()
                .filter(other -> !both.contains(other))
                .toList());
        SimulatedNetwork.Cut cut = cluster.network().drop(SimulatedNetwork.around(both.get(0), both.get(1), third));
        Map<Machine, MemoryDisk.Copy> old = new LinkedHashMap<>();
        both.forEach(machine -> old.put(machine, machine.drive().disk().copy()));
        injector.undoAfter(dice.nextLong(2 * SECOND), () -> {
            losses.endReservation();
            long silence = dice.nextLong(2 * SECOND, 5 * SECOND);
            if (!both.stream().allMatch(this::canBeCopied)
                    || !losses.replicaCounts.hasFiveEverywhere()
                    || !losses.claimAll(both)) {
                cut.heal();
            } else if (dice.chance(0.3)) {
                world.count(both, "two disks of five cloned behind a cut");
                old.forEach((original, snapshot) -> {
                    Machine clone = cluster.copyToNewMachine(original);
                    clone.drive().disk().restoreSnapshot(snapshot);
                    clone.start();
                });
                injector.undoAfter(silence, cut::heal);
            } else {
                world.count(both, "two disks of five rolled back beside a late node");
                cut.heal();
                third.cutPower();
                injector.undoAfter(silence, third::start);
                old.forEach((machine, snapshot) -> {
                    machine.cutPower();
                    machine.drive().disk().restoreSnapshot(snapshot);
                    machine.start();
                });
            }
        });
    }

    private void prepareToHarm(Machine first, Machine second) {
        MemoryDisk.Copy beforeReboot = first.drive().disk().copy();
        boolean wipes = dice.chance(0.5);
        if (!wipes) {
            first.cutPower();
            first.start();
        }
        injector.undoAfter(wipes ? 0 : SECOND, () -> {
            boolean isGivenAway = wipes || losses.hasRecovered(first.id());
            SimulatedNetwork.Cut cut = cluster.network().drop(SimulatedNetwork.around(first, second));
            MemoryDisk.Copy beforeCut = second.drive().disk().copy();
            injector.undoAfter(dice.nextLong(SECOND), () -> {
                cut.heal();
                losses.endReservation();
                if (isGivenAway) {
                    harmBoth(first, wipes ? null : beforeReboot, second, beforeCut);
                }
            });
        });
    }

    private void harmBoth(
            Machine first, MemoryDisk.@Nullable Copy firstCopy, Machine second, MemoryDisk.Copy secondCopy) {
        List<Machine> both = List.of(first, second);
        if (!both.stream().allMatch(Machine::isMember) || !losses.claimAll(both)) {
            return;
        }
        world.count(both, "two disks harmed at once");
        both.forEach(machine -> injector.takeDown(machine, dice.chance(0.3) ? Machine::crash : Machine::cutPower));
        if (firstCopy == null) {
            first.drive().disk().wipe();
        } else {
            first.drive().disk().restore(firstCopy);
        }
        switch (dice.nextInt(5)) {
            case 0 -> second.drive().disk().wipe();
            case 1 -> second.drive().disk().flipRandomBit();
            case 2 -> losses.rollBack(second);
            default -> second.drive().disk().restore(secondCopy);
        }
    }

    /** As a pod does, it often comes back without its mark. And a copy of its folder may come back too, or first. */
    void restartBesideDeadNode(Machine machine) {
        Machine dead = dice.pick(cluster.members());
        RunningNode stopping = machine.running();
        if (stopping == null || dead.equals(machine)) {
            return;
        }
        dead.crash();
        machine.stopGracefully();
        long stopped = dice.nextLong(500 * MILLISECOND, 3 * SECOND);
        injector.undoAfter(stopped + dice.nextLong(3 * SECOND), dead::start);
        injector.undoAfter(stopped, () -> {
            if (stopping.process().isAlive()) {
                machine.crash();
            }
            if (dice.chance(0.5)) {
                machine.drive().disk().clearMark();
            }
            if (dice.chance(0.5) && canBeCopied(machine) && machine.equals(losses.claim(machine))) {
                world.count(machine, "folder of a cleanly stopped node started twice");
                Machine copy = copyToNewMachine(machine);
                injector.undoAfter(dice.nextLong(2 * SECOND), copy::start);
                injector.undoAfter(
                        dice.nextLong(3 * SECOND, 5 * SECOND),
                        cluster.network().drop(SimulatedNetwork.around(dice.pick(List.of(machine, copy)), dead))::heal);
                dead.start();
            }
            injector.undoAfter(dice.nextLong(500 * MILLISECOND), machine::start);
        });
    }

    /** The nodes come back on their folders at new addresses, or at one another's. */
    void readdress(List<Machine> machines) {
        if (machines.stream().anyMatch(machine -> machine.running() == null) || !cluster.haveFoundersMet()) {
            return;
        }
        List<String> addresses = new ArrayList<>();
        boolean swaps = dice.chance(0.5);
        for (Machine machine : machines) {
            addresses.add(swaps ? machine.address() : "moved-" + ++addressesMade + ":7400");
            injector.takeDown(machine, dice.chance(0.5) ? Machine::crash : Machine::cutPower);
        }
        Collections.rotate(addresses, 1);
        world.count(machines, swaps ? "addresses swapped" : "addresses changed");
        for (int i = 0; i < machines.size(); i++) {
            cluster.readdress(machines.get(i), addresses.get(i));
        }
    }

    private Machine copyToNewMachine(Machine original) {
        Machine copy = cluster.copyToNewMachine(original);
        if (losses.replicaCounts.hasFiveEverywhere() && dice.chance(0.5)) {
            world.count(original, "whole disk cloned");
            copy.drive().disk().restoreSnapshot(original.drive().disk().copy());
        }
        if (original.running() == null) { // Or some of that may not have reached its files.
            copy.drive().setLoggedAloneAt(original.drive().loggedAloneAt());
        }
        return copy;
    }

    private boolean canBeCopied(Machine machine) {
        return machine.isMember()
                && cluster.haveFoundersMet()
                && losses.isFounded()
                && cluster.machines().size() < MOST_MACHINES;
    }
}
