package io.muster.simulation.fault;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.node.env.Lane;
import io.muster.placement.map.ClusterMap;
import io.muster.simulation.cluster.ClientSocket;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.RunningNode;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork;
import io.muster.simulation.cluster.SimulatedNetwork.Packet;
import io.muster.simulation.cluster.SimulatedNetwork.Weather;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.World;
import io.muster.storage.memory.MemoryDisk;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Carries out faults, and undoes each after a while. */
final class Injector {
    private static final int MOST_MACHINES = 8;
    private static final long ROOMY_DISK_BYTES = 1L << 40;

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    final DiskLosses diskLosses;
    private final FolderSlips slips;
    private final long longest;
    private final Set<Runnable> undos = new LinkedHashSet<>();
    private boolean hasRetiredOne;

    Injector(Cluster cluster, Dice dice) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = dice;
        this.diskLosses = new DiskLosses(cluster, dice.split());
        this.slips = new FolderSlips(cluster, dice.split(), diskLosses, this);
        this.longest = dice.oneOf(1, 2, 5) * SECOND;
        cluster.members().forEach(diskLosses::backUp);
    }

    void inject(Fault fault, Machine victim) {
        world.count(victim, fault.description());
        if (fault != Fault.CLIENT_CONNECTION_BREAK && fault != Fault.CLIENT_CONNECTION_STALL) {
            cluster.disturbances().reachAll(0);
        }
        if (dice.chance(0.5)) {
            diskLosses.backUp(dice.pick(cluster.machines()));
        }
        MemoryDisk disk = victim.drive().disk();
        switch (fault) {
            case CRASH -> takeDown(victim, Machine::crash);
            case CRASH_SEVERAL -> several(victim).forEach(machine -> takeDown(machine, Machine::crash));
            case POWER_LOSS -> takeDown(victim, Machine::cutPower);
            case POWER_LOSS_SEVERAL -> several(victim).forEach(machine -> takeDown(machine, Machine::cutPower));
            case GRACEFUL_STOP -> stopGracefully(victim);
            case LONG_DEATH -> {
                victim.cutPower();
                undoAfter(dice.nextLong(3 * SECOND, 15 * SECOND), victim::start);
            }
            case CORDON -> {
                cluster.operator().setCordon(victim, true);
                undoLater(() -> cluster.operator().setCordon(victim, false));
            }
            case LIMPING_LINK -> {
                long most = dice.spread(10 * MILLISECOND, 300 * MILLISECOND);
                cluster.network().delay(packet -> packet.from().equals(victim) ? dice.nextLong(most) : 0);
                undoLater(() -> cluster.network().delay(_ -> 0));
            }
            case PAUSE -> undoLater(victim.pause());
            case CLOCK_JUMP -> jumpClock(victim);
            case ISOLATION -> isolate(victim);
            case DEPOSED_PRIMARY -> depose(victim);
            case PARTITION -> cut(SimulatedNetwork.around(several(victim).toArray(Machine[]::new)));
            case ONE_WAY_PARTITION -> cut(oneWay(victim));
            case PARTIAL_PARTITION -> cut(SimulatedNetwork.between(victim, dice.pick(cluster.members())));
            case LANE_STALL -> {
                Lane lane = dice.pick(List.of(Lane.values()));
                cut(oneWay(victim).and(packet -> packet.lane() == lane));
            }
            case FOUL_WEATHER -> {
                cluster.network().setWeather(new Weather(rate(), rate() / 5, rate(), rate()));
                undoLater(() -> cluster.network().setWeather(Weather.FAIR));
            }
            case CLIENT_CONNECTION_BREAK -> someSockets().forEach(this::sever);
            case CLIENT_CONNECTION_STALL -> someSockets().forEach(this::stall);
            case STALLED_DISK -> {
                long duration = duration();
                cluster.disturbances().reachAll(duration);
                victim.drive().stall(duration);
            }
            case FAILED_WRITE -> disk.failNextWrite();
            case FAILED_SYNC -> disk.failNextSync();
            case FULL_DISK -> {
                disk.setCapacity(disk.usedBytes() + dice.spread(1, 256 << 20));
                undoLater(() -> disk.setCapacity(ROOMY_DISK_BYTES));
            }
            case FLIPPED_BITS -> loseDisk(diskLosses.claim(victim), this::flipBits);
            case OLD_DISK -> loseDisk(diskLosses.claim(victim), diskLosses::rollBack);
            case EMPTY_DISK ->
                loseDisk(
                        diskLosses.claim(victim),
                        machine -> machine.drive().disk().wipe());
            case INIT_RUN_AGAIN -> loseDisk(diskLosses.claim(victim), this::wipeAndInit);
            case MOVED_FOLDER -> slips.move(victim);
            case COPIED_FOLDER -> slips.copy(victim);
            case FOLDER_LEFT_BEHIND_STARTS -> slips.startOneLeftBehind(victim);
            case TWO_HARMED_DISKS -> slips.harmTwo(victim);
            case DISKS_VOUCHED_FOR -> diskLosses.vouchForSoundDisks();
            case NEW_ADDRESSES -> slips.readdress(several(victim));
            case CLEAN_RESTART_BESIDE_A_DEAD_NODE -> slips.restartBesideDeadNode(victim);
            case JOIN -> {
                if (cluster.machines().size() < MOST_MACHINES) {
                    cluster.operator().join();
                }
            }
            case DRAIN -> {
                if (cluster.members().size() > ClusterMap.FEWEST_REPLICAS) {
                    cluster.operator().drain(victim);
                }
            }
            case RETURN_OF_A_DRAINED_NODE -> retireAndBringBack(victim);
        }
    }

    List<Integer> harmedNodes() {
        return diskLosses.harmed();
    }

    void dismissOperator() {
        diskLosses.stopWatching();
    }

    void undoAll() {
        diskLosses.onceNoneIsHarmed(null);
        while (!undos.isEmpty()) {
            undo(undos.iterator().next());
        }
    }

    void takeDown(Machine machine, Consumer<Machine> how) {
        how.accept(machine);
        undoLater(machine::start);
    }

    /** A service manager kills a node that takes too long to stop. */
    private void stopGracefully(Machine machine) {
        RunningNode stopping = machine.running();
        machine.stopGracefully();
        undoLater(() -> {
            if (stopping != null && stopping.process().isAlive()) {
                machine.crash();
            }
            machine.start();
        });
    }

    private void loseDisk(@Nullable Machine machine, Consumer<Machine> loss) {
        if (machine != null) {
            world.count(machine, "disk lost, rolled back or damaged");
            takeDown(machine, dice.chance(0.5) ? Machine::crash : Machine::cutPower);
            diskLosses.loseData(machine, () -> loss.accept(machine));
        }
    }

    /** On the only founder, that is the way to make a new cluster. */
    private void wipeAndInit(Machine machine) {
        if (cluster.isFounderInPlace(machine) && !diskLosses.isSoleVoterHarmed()) {
            machine.wipeAndInit();
        }
    }

    private void flipBits(Machine machine) {
        for (int flips = dice.between(1, 3); flips > 0; flips--) {
            machine.drive().disk().flipRandomBit();
        }
    }

    /** A drain may outlast the other faults, and the node then returns while the work is being finished. */
    private void retireAndBringBack(Machine machine) {
        bringBackDrainedNodes();
        if (!hasRetiredOne && machine.isMember() && cluster.members().size() > ClusterMap.FEWEST_REPLICAS) {
            hasRetiredOne = true;
            diskLosses.backUp(machine);
            cluster.operator().drain(machine);
            bringBackOnceGone(machine);
        }
    }

    private void bringBackOnceGone(Machine machine) {
        if (cluster.newestMap().hasRemoved(machine.id()) && machine.replicas().isEmpty()) {
            machine.abandon(); // It would stay for longer than most runs last.
        }
        world.after(
                100 * MILLISECOND, machine.isMember() ? () -> bringBackOnceGone(machine) : this::bringBackDrainedNodes);
    }

    private void bringBackDrainedNodes() {
        for (Machine machine : cluster.machines()) {
            if (machine.id() >= 0 && !machine.isMember() && cluster.newestMap().hasRemoved(machine.id())) {
                if (dice.chance(0.3)) {
                    world.count(machine, "drained node came back on a blank disk");
                    machine.wipeAndJoinBy(cluster.lastMapWith(machine.id()));
                } else {
                    world.count(machine, "drained node came back on an old disk");
                    diskLosses.rollBack(machine);
                }
                machine.comeOutOfRetirement();
            }
        }
    }

    private void jumpClock(Machine machine) {
        RunningNode node = machine.running();
        long jump = dice.spread(10 * MILLISECOND, 600 * MINUTE);
        machine.stepWallClock(dice.oneOf(-1, 0, 1) * jump);
        if (node != null) {
            node.process().jumpClock(jump);
        }
    }

    /** Its clients mostly still reach it, which is when a stale answer could be given. */
    private void isolate(Machine machine) {
        cut(SimulatedNetwork.around(machine));
        if (dice.chance(0.3)) {
            machine.hideFromClients(duration());
        }
    }

    /** It sleeps through an election, and wakes with one companion, which may have forgotten that election. */
    private void depose(Machine sleeper) {
        Machine companion = dice.pick(cluster.members());
        MemoryDisk.Copy beforeElection = companion.drive().disk().copy();
        boolean wasFounded = diskLosses.isFounded();
        SimulatedNetwork.Cut alone = cluster.network().drop(SimulatedNetwork.around(sleeper));
        Runnable resume = sleeper.pause();
        undoAfter(dice.nextLong(500 * MILLISECOND, 1500 * MILLISECOND), () -> {
            alone.heal();
            resume.run();
            cut(SimulatedNetwork.around(sleeper, companion));
            if (dice.chance(0.5) && wasFounded && companion.equals(diskLosses.claim(companion))) {
                companion.crash();
                diskLosses.loseData(companion, () -> companion.drive().disk().restore(beforeElection));
                companion.start();
            }
        });
    }

    private Predicate<Packet> oneWay(Machine machine) {
        return switch (dice.nextInt(3)) {
            case 0 -> packet -> packet.from().equals(machine);
            case 1 -> packet -> packet.to().equals(machine);
            default -> SimulatedNetwork.oneWay(machine, dice.pick(cluster.members()));
        };
    }

    void cut(Predicate<Packet> stops) {
        SimulatedNetwork.Cut cut = dice.chance(0.5)
                ? cluster.network().hold(stops)
                : cluster.network().drop(stops);
        undoLater(cut::heal);
    }

    /** Stalling the replies first makes it likely that a call has happened and its caller has not heard. */
    private void sever(ClientSocket socket) {
        long unheard = dice.nextLong(150 * MILLISECOND);
        socket.stallReplies(unheard + 1);
        world.after(unheard, socket::sever);
    }

    private void stall(ClientSocket socket) {
        if (dice.chance(0.5)) {
            socket.stallCalls(2 * duration());
        } else {
            socket.stallReplies(duration());
        }
    }

    private List<ClientSocket> someSockets() {
        return cluster.liveClients().stream()
                .map(SimulatedClient::socket)
                .filter(Objects::nonNull)
                .filter(_ -> dice.chance(0.4))
                .toList();
    }

    private List<Machine> several(Machine first) {
        double share = dice.chance(0.4) ? 1 : 0.4;
        return cluster.members().stream()
                .filter(machine -> machine.equals(first) || dice.chance(share))
                .toList();
    }

    private double rate() {
        return dice.chance(0.4) ? 0 : dice.nextDouble(0.25);
    }

    private long duration() {
        return dice.chance(0.5) ? dice.spread(MILLISECOND, longest) : dice.nextLong(longest);
    }

    void undoLater(Runnable undo) {
        undoAfter(duration(), undo);
    }

    void undoAfter(long delay, Runnable undo) {
        if (undos.add(undo)) {
            cluster.disturbances().begin();
        }
        world.after(delay, () -> undo(undo));
    }

    private void undo(Runnable undo) {
        if (undos.remove(undo)) {
            cluster.disturbances().end();
            undo.run();
        }
    }
}
