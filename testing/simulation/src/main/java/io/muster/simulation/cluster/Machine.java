package io.muster.simulation.cluster;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static java.util.Objects.requireNonNull;

import io.muster.node.identity.Founder;
import io.muster.node.identity.NodeIdentity;
import io.muster.node.replica.FailedStarts;
import io.muster.node.replica.GroupReplica;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.placement.map.ReplicaReport;
import io.muster.protocol.Versions;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.SimulatedProcess;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.kernel.World;
import io.muster.state.api.GroupState;
import io.muster.storage.Store;
import io.muster.storage.StoreThreads;
import io.muster.storage.compat.FolderTrial;
import io.muster.storage.compat.FolderUpgrade;
import io.muster.storage.disk.Disk;
import io.muster.storage.log.LogStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A machine with one node's disk. Like a service manager, it restarts a node that stops of its own accord. */
public final class Machine {
    final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final int index;
    private final Drive drive;
    private String address;
    private ReplicaAudit audit;
    private boolean canRunCode = true;
    private int id = -1;
    private int lives;
    private boolean founding;
    private @Nullable ClusterMap staleMap;
    private @Nullable FirstStart firstStart;
    private byte @Nullable [] foundingStatement;
    private String clusterId = "";
    private @Nullable SimulatedProcess process;
    private @Nullable RunningNode running;
    private @Nullable RunningNode unmourned;
    private FailedStarts.Ending ending = FailedStarts.Ending.FAILED;
    private boolean hasPower = true;
    private boolean wanted;
    private boolean retired;
    private boolean copies;
    private boolean upgrading;
    private boolean runsEarlierRelease;
    private boolean hasBeenOnTrial;
    private FolderTrial trial = FolderTrial.NONE;
    private long hiddenFromClientsUntil;
    private long wallClockError;
    private long chunkCost;
    private long packetsSent;
    private long bytesSent;

    Machine(Cluster cluster, int index) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.newDice();
        this.index = index;
        this.address = addressOf(index);
        this.audit = cluster.audit();
        this.drive = new Drive(world, cluster.setup().diskLatency);
    }

    static String addressOf(int index) {
        return "machine-" + index + ":7400";
    }

    int index() {
        return index;
    }

    /** Its node's id, or -1 until it has joined. */
    public int id() {
        return id;
    }

    public String address() {
        return address;
    }

    void setAddress(String value) {
        address = value;
    }

    Member member() {
        return cluster.setup().member(id, index, address);
    }

    /** Of the node that runs here, or that ran here last. */
    public String clusterId() {
        return clusterId;
    }

    /** Whether the JVM for deployed code starts. */
    public void setCanRunCode(boolean value) {
        canRunCode = value;
    }

    boolean canRunCode() {
        return canRunCode;
    }

    GroupState.Factory statesForReading() {
        return cluster.statesForReading();
    }

    boolean keepsTwins() {
        return cluster.setup().keepsTwins;
    }

    WatchedAllreduces allreduces() {
        return cluster.setup().allreduces;
    }

    WriteOrder writeOrder() {
        return cluster.writeOrder();
    }

    ReplicaAudit audit() {
        return audit;
    }

    byte @Nullable [] foundingStatement() {
        return process == null || !process.isRunning()
                ? null
                : firstStart != null ? firstStart.statement() : foundingStatement;
    }

    public Drive drive() {
        return drive;
    }

    /** Null while the node is down. */
    public @Nullable RunningNode running() {
        return running;
    }

    boolean awaitsIdentity() {
        return firstStart != null;
    }

    /** While no node runs here. */
    void onDialed(Machine caller) {
        if (firstStart != null) {
            firstStart.onDialed(caller);
        }
    }

    boolean hasPower() {
        return hasPower;
    }

    /** Whether its node is in the cluster, as far as the node knows. */
    public boolean isMember() {
        return id >= 0 && !retired;
    }

    public List<ReplicaReport> replicas() {
        return running == null ? List.of() : running.status().replicas();
    }

    public boolean runsOnUnprovenCopy() {
        return replicas().stream().anyMatch(ReplicaReport::copied);
    }

    public Optional<ReplicaReport> replica(int group) {
        return running == null
                ? Optional.empty()
                : running.node().replicas().stream()
                        .filter(replica -> replica.id() == group)
                        .findAny()
                        .map(GroupReplica::report);
    }

    long wallClockMillis() {
        return (world.now() + wallClockError) / MILLISECOND;
    }

    /** In either direction, and for good. */
    public void stepWallClock(long by) {
        cluster.clockStepped();
        wallClockError += by;
    }

    void count(String what) {
        cluster.world().count(this, what);
    }

    public long packetsSent() {
        return packetsSent;
    }

    public long bytesSent() {
        return bytesSent;
    }

    void countSent(int bytes) {
        packetsSent++;
        bytesSent += bytes;
    }

    /** Stalls every client's connection to this machine, new ones too. */
    public void hideFromClients(long duration) {
        cluster.disturbances().reachAll(duration);
        hiddenFromClientsUntil = Math.max(hiddenFromClientsUntil, world.now() + duration);
    }

    long hiddenFromClientsUntil() {
        return hiddenFromClientsUntil;
    }

    /** Work takes no simulated time. With this, each chunk of a snapshot does by the node's clock, so the node paces it. */
    public void chargeForChunks(long cost) {
        chunkCost = cost;
    }

    void madeChunk() {
        if (process != null) {
            process.jumpClock(chunkCost);
        }
    }

    /** On a founder's blank disk, {@code init} is run before each start until the node has run. */
    void identity(int node, boolean founder) {
        id = node;
        founding = founder;
        start();
    }

    /** The machine must be down. Its disk is emptied, and the operator runs {@code init} on it, as on the first day. */
    public void wipeAndInit() {
        drive.disk().wipe();
        founding = true;
    }

    /** The machine must be down. Its disk is emptied, and it gets its number from a member that has this old map. */
    public void wipeAndJoinBy(ClusterMap map) {
        drive.disk().wipe();
        staleMap = map;
    }

    /** The machine must be down. Its next start finds the folder as version 0.1.0 leaves one: with no mark and no epochs. */
    public void upgrade() {
        drive.disk().clearMark();
        upgrading = true;
    }

    void foundAgain(ReplicaAudit fresh) {
        exit();
        wipeAndInit();
        audit = fresh;
        comeOutOfRetirement();
    }

    /** Gives this new machine the other's folder as it is now, with the node still down. */
    void copyFolderOf(Machine original) {
        id = original.id;
        copies = true;
        founding = original.founding;
        drive.disk().restore(original.drive.disk().copy());
        audit.onFolderCopied(original, this);
    }

    /** Does nothing if the node is up already, or has left the cluster. */
    public void start() {
        wanted = true;
        if (process != null || !isMember()) {
            return;
        }
        hasPower = true;
        mourn();
        double drift = cluster.setup().clockDrift * dice.nextDouble(-1, 1);
        SimulatedProcess life = new SimulatedProcess(world, this + "." + ++lives, drift);
        process = life;
        Executor writer = drive.writerFor(life);
        StoreThreads threads =
                new StoreThreads(writer, writer, writer, task -> onNodeThread(life, task), this::diskFailed);
        try {
            Store store = new LogStore(openFolder(), cluster.setup().store, threads, dice.split());
            FailedStarts.noteEnding(store.startNote(), ending);
            ending = FailedStarts.Ending.FAILED;
            boot(life, new WatchedStore(store, this, audit, life));
        } catch (UncheckedIOException e) {
            diskFailed(e.getCause());
        } catch (IOException e) {
            diskFailed(e);
        }
    }

    private Disk openFolder() throws IOException {
        trial = FolderTrial.NONE;
        if (runsEarlierRelease) {
            return drive.disk();
        }
        FolderUpgrade upgrade = new FolderUpgrade(drive.disk(), dice, this::diskFailed);
        trial = upgrade;
        hasBeenOnTrial |= upgrade.isOn();
        return upgrade.disk();
    }

    /** Comes before a group of that version applies an entry with this mark. */
    void checkMark(int group, int version, int mark) {
        if (mark < version && version > Versions.VERSION_6) {
            failSoon("the marks in group " + group + " on " + this + " fell to " + mark);
        } else if (mark == Versions.CURRENT && !mayBeRaised()) {
            failSoon(this + " applied an entry of version " + mark + " before its cluster was raised");
        } else if (running != null && mark > running.node().version().number()) {
            failSoon(this + " got an entry of version " + mark + " before it knew of the raise");
        }
    }

    /** Whoever next asked for a state that had thrown in the middle of an entry would wait for ever. */
    private void failSoon(String violation) {
        world.after(0, () -> {
            throw new Violation(violation);
        });
    }

    private boolean mayBeRaised() {
        return cluster.setup().firstVersion == Versions.CURRENT
                || cluster.operator().hasAskedToRaise()
                || cluster.machines().stream().anyMatch(machine -> machine.hasBeenOnTrial);
    }

    FolderTrial trial() {
        return trial;
    }

    /** From its next start, the node stands in for an earlier release: it knows nothing of trials. */
    public void runEarlierRelease(boolean value) {
        runsEarlierRelease = value;
    }

    private void boot(SimulatedProcess life, Store store) {
        Store.Contents contents = store.load();
        if (contents.damaged()) {
            world.count(this, "started on a damaged log");
        }
        if (upgrading) {
            upgrading = false;
            contents.records().headMap(Store.LAST_COPIED_KEY).clear();
        }
        NodeIdentity identity = NodeIdentity.load(contents);
        if (identity != null) {
            staleMap = null;
            founding = false;
            clusterId = identity.map().clusterId();
            foundingStatement = Founder.statementOf(identity, contents);
            cluster.learn(identity.map());
            running = new RunningNode(cluster, this, life, identity, store, contents);
            reached(Moment.STARTED);
            return;
        }
        FirstStart first = new FirstStart(cluster, this, life, store);
        firstStart = first;
        if (staleMap != null) {
            first.join(staleMap);
        } else if (cluster.newestMap().hasRemoved(id)) {
            retire(); // A real node with a blank disk would join under a new id.
        } else if (Founder.plannedName(contents) != null) {
            first.found(contents, dice.split());
        } else if (founding && !cluster.setup().foundersMeet) {
            first.foundAsAgreed();
        } else if (founding) {
            first.init();
        } else {
            first.join(cluster.newestMap());
        }
    }

    void restart() {
        end();
        start();
    }

    private void onNodeThread(SimulatedProcess life, Runnable task) {
        if (life.isAlive() && running != null) {
            running.execute(task);
        } else {
            life.after(0, task);
        }
    }

    private void diskFailed(@Nullable IOException failure) {
        if (process != null) {
            world.note(this, requireNonNull(failure));
            world.count(this, "node stopped by its disk");
            end();
            mourn();
            world.after(dice.spread(50 * MILLISECOND, SECOND), () -> {
                if (wanted) {
                    start();
                }
            });
        }
    }

    /** As SIGKILL: peers see its connections close, and what it wrote stays in the page cache. */
    public void crash() {
        world.note(this, "is killed");
        exit();
    }

    /** Unlike after {@link #crash}, its next start knows that it was killed. A real node cannot always tell. */
    public void killRecognisably() {
        ending = FailedStarts.Ending.KILLED;
        crash();
    }

    /** As the JVM when its heap runs out. */
    public void dieOfMemory() {
        ending = FailedStarts.Ending.OUT_OF_MEMORY;
        crash();
    }

    /** Peers hear nothing until the machine is back, and any part of what was not synced is lost. */
    public void cutPower() {
        world.note(this, "loses power");
        wanted = false;
        end();
        hasPower = false;
        drive.disk().losePower();
    }

    /** As SIGTERM. The node exits when it is ready. */
    public void stopGracefully() {
        if (running != null) {
            world.note(this, "is asked to stop");
            running.beginShutdown();
        }
    }

    /** As SIGSTOP, and SIGCONT when the returned task is run. */
    public Runnable pause() {
        SimulatedProcess life = process;
        if (life == null) {
            return () -> {};
        }
        world.note(this, "is paused");
        life.pause();
        return life::resume;
    }

    void exit() {
        wanted = false;
        end();
        if (hasPower) {
            mourn();
        }
    }

    void fenced() {
        world.count(this, "process fenced off by another");
        abandon();
    }

    /** Nobody means to start it again, though it keeps its disk. */
    public void abandon() {
        retired = true;
        exit();
    }

    void retire() {
        world.count(this, "node left the cluster");
        abandon();
    }

    /** Starts a node that has left the cluster, from whatever its disk holds. */
    public void comeOutOfRetirement() {
        retired = false;
        start();
    }

    private void end() {
        if (process != null) {
            cluster.disturbances().reachAll(0);
            process.kill();
            process = null;
            firstStart = null;
            unmourned = running;
            running = null;
            drive.interrupt();
        }
    }

    /** Lets the last life's peers and clients find out that it is over. */
    private void mourn() {
        if (unmourned != null) {
            unmourned.closeSockets();
            unmourned = null;
        }
    }

    void applyingAsPrimary(int group) {
        RunningNode node = running;
        if (node != null) {
            node.node().replicas().stream()
                    .filter(replica -> replica.id() == group && !node.hasHandedOver(replica))
                    .forEach(replica -> audit.applying(
                            replica.report(), replica.replica.log().membership().swapping()));
        }
    }

    void reached(Moment moment) {
        // Restoring its own snapshots and replaying its log is nothing new for a node.
        if (running != null) {
            cluster.reached(this, moment);
        }
    }

    @Override
    public String toString() {
        return id < 0 ? "newcomer" : "node" + id + (copies ? "@" + index : "");
    }
}
