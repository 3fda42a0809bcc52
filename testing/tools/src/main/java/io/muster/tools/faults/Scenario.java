package io.muster.tools.faults;

import static io.muster.tools.faults.Hardware.THREE_NODES;
import static io.muster.tools.faults.Hardware.THREE_PROXIED;
import static io.muster.tools.faults.Hardware.THREE_ZONES;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** Every scenario: its cluster, about how many cores it keeps busy, and its script. The longest come first. */
@SuppressWarnings("ImmutableEnumChecker") // Scripts have no state.
enum Scenario {
    SOAK(THREE_NODES, 8, Soak::playBriefly),
    BACKUPS_AGREE(THREE_PROXIED, 3, FastPaths::backupsAgree),
    GROW_AND_SHRINK(THREE_NODES, 10, trial -> MembershipChanges.growAndShrink(trial, false)),
    GROW_AND_SHRINK_WITH_KILLS(THREE_NODES, 10, trial -> MembershipChanges.growAndShrink(trial, true)),
    LIMPING(THREE_ZONES, 6, LimpingNodes::play),
    ZONES(THREE_ZONES, 6, ZoneFaults::play),
    REDIS_LIMITS(THREE_NODES.withHeapMib(512), 2, RedisLimits::play),
    DAMAGED_FILES(THREE_NODES, 2, DiskFaults::damagedFiles),
    OWN_TYPE(THREE_NODES, 4, UserTypeFaults::play),
    STARVED(THREE_NODES.withHeapMib(512), 2, Starvation::play),
    BACKUP(THREE_NODES, 3, BackupFaults::backUp),
    RESTORE(THREE_NODES, 2, BackupFaults::restore),
    WORKER_PROCESSES(THREE_NODES, 3, trial -> WorkerProcesses.play(trial, false)),
    CHAINED_PROCESSES(THREE_NODES, 3, trial -> WorkerProcesses.play(trial, true)),
    TASKS(THREE_NODES, 4, TaskFaults::play),
    FOLDS_AND_CHAINS(THREE_PROXIED, 4, FastPaths::foldsAndChains),
    HOT_COUNTER(THREE_NODES, 6, FullSize::hotCounter),
    TRIPLE_LOAD(THREE_NODES.withHeapMib(512), 6, Overload::threeTimesCapacity),
    DEAF_CLIENTS(THREE_NODES.withHeapMib(512), 6, Overload::deafClients),
    LARGEST_CALLS(THREE_NODES.withHeapMib(512), 6, Overload::largestCalls),
    CONNECTION_STORM(THREE_NODES, 6, Overload::connectionStorm),
    RANDOM(THREE_PROXIED.withNodes(5), 3, ProcessFaults::random),
    PERMITS(THREE_PROXIED, 3, ProcessFaults::permits),
    BARRIER_WAITING(THREE_NODES, 2, trial -> FullSize.primaryDiesUnderWaiters(trial, false)),
    BARRIER_SHARED_HOME(THREE_NODES, 2, trial -> FullSize.primaryDiesUnderWaiters(trial, true)),
    BARRIER_LAST_ARRIVAL(THREE_NODES, 2, FullSize::primaryDiesAtLastArrival),
    PARTITIONS(THREE_PROXIED, 2, NetworkFaults::partitions),
    WIPED_DISK(THREE_NODES, 2, DiskFaults::wiped),
    OLD_DISK(THREE_NODES, 2, DiskFaults::rolledBack),
    DAMAGED_DISK(THREE_NODES, 2, DiskFaults::damaged),
    FULL_DISK(THREE_NODES.withDiskMib(600), 2, DiskFaults::full),
    TWO_WIPED(THREE_NODES, 2, DiskFaults::twoWiped),
    FILL(THREE_NODES.withHeapMib(256), 4, Filling::play),
    SMALL_HEAP(THREE_NODES.withHeapMib(256), 2, Overload::fillUp),
    SMALL_DISK(THREE_NODES.withDiskMib(600), 2, Overload::fillUp),
    KILL(THREE_NODES, 2, ProcessFaults::kill),
    PAUSE(THREE_NODES, 2, ProcessFaults::pause),
    RESTART_ALL(THREE_NODES, 2, ProcessFaults::restartAll),
    RESTART_BESIDE_DEAD(THREE_NODES, 2, ProcessFaults::restartBesideDeadNode),
    ROLLING_RESTART(THREE_NODES, 2, ProcessFaults::rollingRestart),
    WORKERS(THREE_NODES, 2, ProcessFaults::workers),
    CUT_OFF_PRIMARY(THREE_PROXIED, 2, NetworkFaults::cutOffPrimary),
    LOST_REPLIES(THREE_PROXIED, 2, NetworkFaults::lostReplies),
    NEW_ADDRESS(THREE_NODES, 2, MembershipChanges::newAddress),
    REPAIR(THREE_NODES.withNodes(4).withRepairAfterSeconds(5), 2, MembershipChanges::repair);

    private final Hardware hardware;
    private final int cores;
    private final Script script;

    @FunctionalInterface
    interface Script {
        void play(Trial trial) throws Exception;
    }

    Scenario(Hardware hardware, int cores, Script script) {
        this.hardware = hardware;
        this.cores = cores;
        this.script = script;
    }

    /** One of each family of faults. */
    static Set<Scenario> shortForm() {
        return EnumSet.of(
                BARRIER_LAST_ARRIVAL,
                OLD_DISK,
                PAUSE,
                WORKERS,
                CUT_OFF_PRIMARY,
                LOST_REPLIES,
                FOLDS_AND_CHAINS,
                FILL,
                SOAK);
    }

    String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    Hardware hardware() {
        return hardware;
    }

    int cores() {
        return cores;
    }

    void play(Trial trial) throws Exception {
        script.play(trial);
    }

    @Override
    public String toString() {
        return label();
    }
}
