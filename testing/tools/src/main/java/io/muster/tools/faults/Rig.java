package io.muster.tools.faults;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.Survey;
import io.muster.cli.local.LocalCluster;
import io.muster.client.Muster;
import io.muster.faults.net.Switchboard;
import io.muster.server.Founding;
import io.muster.tools.faults.Releases.Release;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOStream;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/** A cluster of real processes on this machine, made to be mistreated. */
final class Rig {
    static final int PORTS = LocalCluster.MAX_NODES;

    private final Hardware hardware;
    private final List<String> jvmFlags;
    private final @Nullable Releases releases;
    private final Path folder;
    private final int firstPort;
    private final Consumer<String> log;
    private final String clusterId = "faults-" + UUID.randomUUID();
    private final Switchboard network = new Switchboard();
    private final List<NodeMachine> machines = new CopyOnWriteArrayList<>();
    private final List<String> deaths = new CopyOnWriteArrayList<>();
    private int portsTaken;

    Rig(
            Hardware hardware,
            List<String> jvmFlags,
            @Nullable Releases releases,
            Path folder,
            int firstPort,
            Consumer<String> log) {
        this.releases = releases;
        this.hardware = hardware;
        this.jvmFlags = jvmFlags;
        this.folder = folder;
        this.firstPort = firstPort;
        this.log = log;
    }

    void found() throws IOException {
        for (int i = 0; i < hardware.nodes(); i++) {
            addMachine();
        }
        Founding founding = new Founding(
                clusterId, machines.stream().map(NodeMachine::location).toList());
        for (NodeMachine machine : machines) {
            if (hardware.diskMib() > 0) {
                machine.disk().mount(hardware.diskMib());
            }
            if (releases == null) {
                founding.write(machine.process().data(), machine.location().address());
            } else {
                initWithPrevious(releases, machine);
            }
        }
        start(machines);
    }

    private void initWithPrevious(Releases both, NodeMachine founder) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                "init",
                "--cluster-id=" + clusterId,
                "--data=" + founder.process().data(),
                "--address=" + founder.address()));
        machines.forEach(
                each -> arguments.add("--members=" + each.address() + (each.zone() == null ? "" : "@" + each.zone())));
        Processes.Outcome outcome = Processes.run(both.previousCommand(Processes.BRIEF_JVM, arguments));
        if (outcome.status() != 0) {
            throw new IOException("the previous release could not prepare " + founder + ": " + outcome.output());
        }
    }

    /** Puts an empty cluster in this one's place, with its id and its founders' addresses. */
    void foundAnew() throws IOException {
        dismantle();
        portsTaken = 0;
        found();
    }

    /** A cluster of one node beside this one, yet to be founded. */
    Rig another(Path otherFolder) {
        Rig other = new Rig(hardware.withNodes(1), jvmFlags, null, otherFolder, takePorts(), log);
        Runtime.getRuntime().addShutdownHook(new Thread(other::dismantle));
        return other;
    }

    /** A blank one, which joins when it is started. */
    NodeMachine addMachine() {
        machines.add(new NodeMachine(this, machines.size(), takePorts()));
        return machines.getLast();
    }

    /** The first of the ports that one machine needs. */
    int takePorts() {
        portsTaken += NodeMachine.PORTS;
        return firstPort + portsTaken - NodeMachine.PORTS;
    }

    /** Side by side. */
    void start(List<NodeMachine> stopped) throws IOException {
        IOStream.adapt(stopped.parallelStream()).forEach(NodeMachine::start);
    }

    List<NodeMachine> machines() {
        return List.copyOf(machines);
    }

    List<NodeMachine> othersThan(NodeMachine machine) {
        return machines.stream().filter(other -> !other.equals(machine)).toList();
    }

    Optional<NodeMachine> machineAt(String address) {
        return machines.stream()
                .filter(machine -> machine.address().equals(address))
                .findFirst();
    }

    List<String> addresses() {
        return machines.stream().map(NodeMachine::address).toList();
    }

    /** Given the founders' addresses alone, as workers that were deployed before the cluster grew. */
    Muster.Builder client() {
        return Muster.builder().addresses(addresses().subList(0, hardware.nodes()));
    }

    Optional<ClusterView> view() {
        return new Survey(addresses(), Muster::builder, Duration.ofSeconds(2)).tryTake();
    }

    /** Runs a {@code muster} command on the cluster, as its operator would. */
    Processes.Outcome operate(String... arguments) throws IOException {
        return outcomeOf(begin(arguments));
    }

    /** The same with a heap that has room for a few of the largest values. */
    Processes.Outcome operateOnLargeValues(String... arguments) throws IOException {
        return outcomeOf(begin(List.of("-XX:+UseSerialGC", "-Xmx256m"), arguments));
    }

    Process begin(String... arguments) throws IOException {
        return begin(Processes.BRIEF_JVM, arguments);
    }

    Process begin(List<String> jvm, String... arguments) throws IOException {
        return begin(Release.CURRENT, jvm, arguments);
    }

    Process begin(Release release, List<String> jvm, String... arguments) throws IOException {
        List<String> all = new ArrayList<>(List.of(arguments));
        all.add("--cluster=" + String.join(",", addresses()));
        log("muster " + String.join(" ", arguments));
        return Processes.start(
                release == Release.CURRENT
                        ? Processes.muster(jvm, all)
                        : Objects.requireNonNull(releases).previousCommand(jvm, all));
    }

    Processes.Outcome outcomeOf(Process command) throws IOException {
        Processes.Outcome outcome = Processes.outcomeOf(command);
        log("exit status " + outcome.status() + "\n" + outcome.output());
        return outcome;
    }

    void cut(NodeMachine from, NodeMachine to) {
        network.cut(from.address(), to.address());
        log("cut from " + from + " to " + to);
    }

    /** From its peers, both ways. Clients can still reach it. */
    void isolate(NodeMachine machine) {
        isolate(List.of(machine));
    }

    void isolate(List<NodeMachine> side) {
        for (NodeMachine other : machines) {
            if (!side.contains(other)) {
                side.forEach(machine -> cut(machine, other));
                side.forEach(machine -> cut(other, machine));
            }
        }
    }

    List<NodeMachine> zoneOf(NodeMachine machine) {
        return machines.stream()
                .filter(other -> Objects.equals(other.zone(), machine.zone()))
                .toList();
    }

    void heal() {
        network.heal();
        log("healed");
    }

    /** The nodes that have exited though nobody meant them to. */
    List<String> deaths() {
        machines.stream().filter(NodeMachine::hasDiedByItself).forEach(this::noteDeath);
        return deaths.stream().distinct().toList();
    }

    void noteDeath(NodeMachine machine) {
        deaths.add(machine + " exited; see " + machine.process().log());
    }

    /** What nodes have logged of replicas that differed. Unlike their counts of that, it outlasts a restart. */
    List<String> loggedDifferences() throws IOException {
        List<String> found = new ArrayList<>();
        for (NodeMachine machine : machines) {
            if (Files.exists(machine.process().log())) {
                Files.readAllLines(machine.process().log(), StandardCharsets.ISO_8859_1).stream()
                        .filter(line -> line.contains("ERROR DigestAudit"))
                        .forEach(line -> found.add(machine + ": " + line));
            }
        }
        return found;
    }

    /** Kills the nodes and frees their disks. Their logs stay. */
    synchronized void dismantle() {
        for (NodeMachine machine : machines) {
            Uncheck.run(machine::kill);
            Uncheck.run(machine.disk()::discard);
        }
        machines.clear();
    }

    Hardware hardware() {
        return hardware;
    }

    List<String> jvmFlags() {
        return jvmFlags;
    }

    /** Null unless the cluster is one of the previous release, in which some nodes may run this one. */
    @Nullable
    Releases releases() {
        return releases;
    }

    Path folder() {
        return folder;
    }

    String clusterId() {
        return clusterId;
    }

    Switchboard network() {
        return network;
    }

    void log(String event) {
        log.accept(event);
    }
}
