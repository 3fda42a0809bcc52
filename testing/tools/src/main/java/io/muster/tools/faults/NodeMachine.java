package io.muster.tools.faults;

import io.muster.cli.local.JvmFlags;
import io.muster.cli.local.NodeProcess;
import io.muster.faults.net.Proxy;
import io.muster.server.NodeLocation;
import io.muster.server.net.Address;
import io.muster.tools.faults.Releases.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One node of a {@link Rig} with its disk and its proxy, and the faults that can be done to its process. */
final class NodeMachine {
    /** Its own, its proxy's, and those for Redis and HTTP. */
    static final int PORTS = 4;

    private static final int MAX_CORES = 4;

    private final Rig rig;
    private final int index;
    private final NodeDisk disk;
    private int firstPort;
    private @Nullable Proxy proxy;
    private boolean meantToRun;

    /** In a mixed cluster: what it runs at its next start, and whether it changes to the other at each start. */
    private Release release;

    private boolean alternates;

    NodeMachine(Rig rig, int index, int firstPort) {
        this.rig = rig;
        this.index = index;
        this.firstPort = firstPort;
        disk = new NodeDisk(process().data());
        Releases releases = rig.releases();
        boolean isMixed = releases != null && releases.isMixedAtOnce();
        release = isMixed && index % 3 == 1 ? Release.CURRENT : Release.PREVIOUS;
        alternates = isMixed && index % 3 == 0;
    }

    /** Where clients and peers reach it. */
    String address() {
        return location().address().toString();
    }

    NodeLocation location() {
        return new NodeLocation(port(rig.hardware().proxied() ? 1 : 0), firstPort + 2, firstPort + 3, zone(), null);
    }

    @Nullable
    String zone() {
        int zones = rig.hardware().zones();
        return zones == 0 ? null : "zone-" + index % zones;
    }

    NodeProcess process() {
        return new NodeProcess(index, rig.folder(), port(0));
    }

    NodeDisk disk() {
        return disk;
    }

    boolean hasDiedByItself() {
        return meantToRun && !process().isRunning();
    }

    /** It may now exit by itself, as a drained node does. */
    void mayExit() {
        meantToRun = false;
    }

    /** It runs this release from its next start on. */
    void install(Release chosen) {
        release = chosen;
        alternates = false;
    }

    void start() throws IOException {
        Hardware hardware = rig.hardware();
        List<String> jvmFlags = new ArrayList<>(JvmFlags.forOneOf(hardware.nodes(), true));
        int cores = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, MAX_CORES);
        jvmFlags.addAll(List.of("-Xms128m", "-Xmx" + hardware.heapMib() + "m", "-XX:ActiveProcessorCount=" + cores));
        jvmFlags.addAll(rig.jvmFlags());
        Releases releases = rig.releases();
        if (releases != null) {
            jvmFlags.addAll(List.of(
                    "-cp", releases.classPathOfNode(release, process().data().resolveSibling("classes"))));
            rig.log(this + " runs the release " + release);
            release = alternates ? release.other() : release;
        }
        List<String> nodeFlags = new ArrayList<>(List.of(
                "--cluster-id=" + rig.clusterId(),
                "--advertise=" + address(),
                "--resp-port=" + location().resp(),
                "--http-port=" + location().http(),
                "--repair-after=" + hardware.repairAfterSeconds() + "s"));
        if (zone() != null) {
            nodeFlags.add("--zone=" + zone());
        }
        rig.othersThan(this).forEach(other -> nodeFlags.add("--join=" + other.address()));
        process().start(jvmFlags, nodeFlags);
        meantToRun = true;
        openProxy();
        rig.log(this + " started");
    }

    /** SIGKILL. */
    void kill() throws IOException {
        ending("killed");
        process().kill();
        closeProxy();
    }

    /** SIGTERM. */
    void stop() throws IOException {
        ending("told to stop");
        process().stop();
        closeProxy();
    }

    void pause() throws IOException {
        signal("STOP");
    }

    void resume() throws IOException {
        signal("CONT");
    }

    /** Breaks its connections, and loses whatever a cut had held back in them. */
    void resetConnections() throws IOException {
        closeProxy();
        openProxy();
    }

    /** While it is down. */
    void moveTo(int port) {
        firstPort = port;
    }

    /** The most memory that the process has held, by Linux's account. */
    long peakMemoryMib() throws IOException {
        return firstNumberOf("VmHWM") >> 10;
    }

    /** Stops the node for a full collection. */
    long liveHeapMib() throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        String histogram = Processes.run(List.of(jcmd, "" + process().pid(), "GC.class_histogram"))
                .output();
        if (!histogram.contains("\nTotal ")) {
            throw new IOException("could not count the heap of " + this + ": " + histogram);
        }
        return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1)) >> 20;
    }

    /** Confines the process to the first core that it may use. */
    void slowDown() throws IOException {
        Processes.confine(process().pid(), firstNumberOf("Cpus_allowed_list"));
    }

    @Override
    public String toString() {
        return "node " + index;
    }

    private long firstNumberOf(String statusField) throws IOException {
        String status = Files.readString(Path.of("/proc/" + process().pid() + "/status"));
        return Long.parseLong(status.replaceFirst("(?s).*\\n" + statusField + ":\\s*(\\d+).*", "$1"));
    }

    private void ending(String how) {
        if (hasDiedByItself()) {
            rig.noteDeath(this);
        }
        meantToRun = false;
        rig.log(this + " " + how);
    }

    private void signal(String name) throws IOException {
        Processes.Outcome outcome = Processes.signal(name, process().pid());
        if (outcome.status() != 0) {
            throw new IOException("could not signal " + this + ": " + outcome.output());
        }
        rig.log(this + " got SIG" + name);
    }

    private void openProxy() throws IOException {
        if (rig.hardware().proxied()) {
            proxy = new Proxy(port(1), port(0), rig.network());
        }
    }

    private void closeProxy() throws IOException {
        if (proxy != null) {
            proxy.close();
            proxy = null;
        }
    }

    private Address port(int offset) {
        return new Address("127.0.0.1", firstPort + offset);
    }
}
